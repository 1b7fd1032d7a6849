package dev.cohash.load.routing;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyIndex;
import dev.cohash.load.request.KeySearch;
import dev.cohash.load.spool.RowGroups;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions of stored rows by primary key, at one load version; a row that the batch
 * deletes counts as absent. It asks only for keys in the ranges that batches have written, and only
 * the partitions whose range in the manifest admits them, so a new run of keys costs no request.
 * Thread-safe.
 */
final class KeyLocator {
  /** Receives the stored values of some columns of the rows that one partition holds. */
  interface RowInspector {
    /** Row {@code rowIndex} of {@code storedValues} has the key at {@code keyIndex}. */
    void inspectRow(int keyIndex, Batch storedValues, int rowIndex);
  }

  private final LoadContext context;
  private final ClusterState state;
  private final DeletedKeys deletedKeys;

  KeyLocator(LoadContext context, ClusterState state, DeletedKeys deletedKeys) {
    this.context = context;
    this.state = state;
    this.deletedKeys = deletedKeys;
  }

  /** Returns a partition index per key, or {@link KeyIndex#ABSENT}. */
  int[] locateKeys(Table table, Batch keys) {
    return locateKeys(table, keys, null, List.of(), (_, _, _) -> {});
  }

  /**
   * Returns a partition index per key, or {@link KeyIndex#ABSENT}, and passes the {@code
   * inspectedColumns} of each row found, if there are any, to {@code inspector}.
   *
   * @param candidates the only partition in which each key can be, or ABSENT for none; null to
   *     search wherever a row with that key could be
   */
  int[] locateKeys(
      Table table,
      Batch keys,
      int @Nullable [] candidates,
      List<Integer> inspectedColumns,
      RowInspector inspector) {
    return findKeys(
        table, keys, candidates, DeletedKeys.createOutput(table, inspectedColumns), inspector);
  }

  /**
   * Like {@link #locateKeys(Table, Batch)}, but fails with 55000 if it needs a disputed replica.
   */
  int[] locateKeysForRepair(Table table, Batch keys) {
    return findKeys(
        table,
        keys,
        null,
        DeletedKeys.createOutput(table, List.of()).markForRepair(),
        (_, _, _) -> {});
  }

  /** Passes the whole rows that have {@code keys} to {@code inspector}, which may store them. */
  void readRows(Table table, Batch keys, RowInspector inspector) {
    int[] _ = findKeys(table, keys, null, DeletedKeys.createCopiedOutput(table), inspector);
  }

  private int[] findKeys(
      Table table,
      Batch keys,
      int @Nullable [] candidates,
      FindKeys.Output inspectedOutput,
      RowInspector inspector) {
    List<FindKeys.Output> outputs = new ArrayList<>();
    outputs.add(inspectedOutput);
    if (deletedKeys.affectsTable(table)) {
      outputs.addAll(deletedKeys.listKeyOutputs(table));
    }
    int[] locations = new int[keys.rowCount()];
    Arrays.fill(locations, KeyIndex.ABSENT);
    if (deletedKeys.isTruncated(table)) {
      return locations;
    }
    int[] remainingCount = {locations.length};
    KeySearch search =
        new KeySearch(
            context,
            state,
            new KeySearch.Query(table, table.primaryKey(), keys, outputs),
            result -> {
              int[] keyIndexes = result.keyIndexes();
              boolean[] isDeleted =
                  outputs.size() == 1
                      ? new boolean[keyIndexes.length]
                      : deletedKeys.markRemovedRows(
                          table, result.outputs().subList(1, outputs.size()));
              for (int rowIndex = 0; rowIndex < keyIndexes.length; rowIndex++) {
                if (!isDeleted[rowIndex]) {
                  locations[keyIndexes[rowIndex]] = result.partitionIndex();
                  inspector.inspectRow(keyIndexes[rowIndex], result.outputs().getFirst(), rowIndex);
                }
              }
              // A partition without a live replica need not answer once every key is found.
              remainingCount[0] -= keyIndexes.length;
              return remainingCount[0] > 0;
            });
    addPartitions(search, table, keys, candidates == null ? hashKeys(table, keys) : candidates);
    search.searchPartitions();
    return locations;
  }

  /** Returns the indexes of those of {@code keys} that any batch may have written. */
  int[] selectWrittenKeys(Table table, Batch keys) {
    KeyRanges writtenKeys = context.getWrittenKeys(table.id());
    long[] values = KeyRanges.getRangeValues(keys);
    int[] keyIndexes = new int[values.length];
    int selectedCount = 0;
    for (int keyIndex = 0; keyIndex < values.length; keyIndex++) {
      if (writtenKeys.containsValue(values[keyIndex])) {
        keyIndexes[selectedCount++] = keyIndex;
      }
    }
    return Arrays.copyOf(keyIndexes, selectedCount);
  }

  /** Returns the partition of each key, if the key determines it. */
  private int @Nullable [] hashKeys(Table table, Batch keys) {
    if (table.distribution() instanceof Distribution.Hashed(List<Integer> columnIndexes)
        && table.primaryKey().containsAll(columnIndexes)) {
      Batch hashKeys =
          keys.selectColumns(columnIndexes.stream().map(table.primaryKey()::indexOf).toList());
      return PartitionHash.computePartitions(hashKeys, state.catalog().partitionCount());
    }
    return null;
  }

  private void addPartitions(
      KeySearch search, Table table, Batch keys, int @Nullable [] candidates) {
    int partitionCount = state.catalog().partitionCount();
    if (candidates == null) {
      int[] keyIndexes = selectWrittenKeys(table, keys);
      double[] sortedValues = getSortedValues(keys, keyIndexes);
      IntStream.range(REPLICATED_PARTITION_INDEX, table.isReplicated() ? 0 : partitionCount)
          .filter(
              partitionIndex ->
                  keyIndexes.length > 0 && mayContainKeys(table, partitionIndex, sortedValues))
          .forEach(partitionIndex -> search.addPartition(partitionIndex, keyIndexes));
      return;
    }
    RowGroups groups = RowGroups.groupRows(candidates, partitionCount);
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      if (!groups.isGroupEmpty(partitionIndex)) {
        int[] keyIndexes = groups.getGroup(partitionIndex);
        if (mayContainKeys(table, partitionIndex, getSortedValues(keys, keyIndexes))) {
          search.addPartition(partitionIndex, keyIndexes);
        }
      }
    }
  }

  /** Returns the first key column in the manifest's units; empty if it has no comparable range. */
  private static double[] getSortedValues(Batch keys, int[] keyIndexes) {
    TypeKind kind = keys.types().getFirst().kind();
    if (!(kind.isInteger() || kind.isTemporal())
        || !(keys.columns().getFirst() instanceof LongVector column)) {
      return new double[0];
    }
    double[] values = new double[keyIndexes.length];
    Arrays.setAll(values, position -> (double) column.values()[keyIndexes[position]]);
    Arrays.sort(values);
    return values;
  }

  private boolean mayContainKeys(Table table, int partitionIndex, double[] sortedValues) {
    TableStatistics statistics =
        state.manifest().getEntry(partitionIndex).statistics().getTable(table.id());
    if (statistics.rowCount() == 0 || sortedValues.length == 0) {
      return statistics.rowCount() > 0;
    }
    ColumnStatistics range = statistics.getColumn(table.primaryKey().getFirst());
    int position = Arrays.binarySearch(sortedValues, range.min() + 0.0);
    return position >= 0
        || (~position < sortedValues.length && sortedValues[~position] <= range.max());
  }
}
