package dev.cohash.load;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.metadata.ClusterState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the partitions of stored rows by primary key, at one load version. It asks only the
 * partitions whose key range in the manifest admits a key, so new ascending keys cost no request.
 * Each method returns a partition index per key, or {@link KeyIndex#ABSENT}. Thread-safe.
 */
final class KeyLocator {
  private final LoadContext context;
  private final ClusterState state;

  KeyLocator(LoadContext context, ClusterState state) {
    this.context = context;
    this.state = state;
  }

  /** Searches wherever a row with each of {@code keys} could be. */
  int[] locateKeys(Table table, Batch keys) {
    int partitionCount = state.catalog().partitionCount();
    if (table.distribution() instanceof Distribution.Hashed(List<Integer> columnIndexes)
        && table.primaryKey().containsAll(columnIndexes)) {
      Batch hashKeys =
          keys.selectColumns(columnIndexes.stream().map(table.primaryKey()::indexOf).toList());
      return locateKeysInPartitions(
          table, keys, PartitionHash.computePartitions(hashKeys, partitionCount));
    }
    KeySearch search = new KeySearch(context, state, table, keys);
    int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
    double[] sortedValues = getSortedValues(keys, keyIndexes);
    (table.isReplicated()
            ? IntStream.of(REPLICATED_PARTITION_INDEX)
            : IntStream.range(0, partitionCount))
        .filter(partitionIndex -> mayContainKeys(table, partitionIndex, sortedValues))
        .forEach(partitionIndex -> search.addPartition(partitionIndex, keyIndexes));
    return search.findPartitions();
  }

  /** Searches for each key only in its entry of {@code partitions}, and not if that is ABSENT. */
  int[] locateKeysInPartitions(Table table, Batch keys, int[] partitions) {
    KeySearch search = new KeySearch(context, state, table, keys);
    RowGroups groups = RowGroups.groupRows(partitions, state.catalog().partitionCount());
    for (int partitionIndex = 0;
        partitionIndex < state.catalog().partitionCount();
        partitionIndex++) {
      if (!groups.isGroupEmpty(partitionIndex)) {
        int[] keyIndexes = groups.getGroup(partitionIndex);
        if (mayContainKeys(table, partitionIndex, getSortedValues(keys, keyIndexes))) {
          search.addPartition(partitionIndex, keyIndexes);
        }
      }
    }
    return search.findPartitions();
  }

  /** Returns the first key column in the manifest's units; empty if it has no comparable range. */
  private static double[] getSortedValues(Batch keys, int[] keyIndexes) {
    TypeKind kind = keys.types().getFirst().kind();
    return (kind.isInteger() || kind.isTemporal())
            && keys.columns().getFirst() instanceof LongVector column
        ? Arrays.stream(keyIndexes)
            .mapToDouble(keyIndex -> (double) column.values()[keyIndex])
            .sorted()
            .toArray()
        : new double[0];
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
