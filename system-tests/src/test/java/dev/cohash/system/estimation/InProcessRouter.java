package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to partitions as a load does, without its key checks. Only a table that declares a
 * {@code split_threshold} gets split keys.
 */
final class InProcessRouter {
  private final int partitionCount;

  /** By table id and primary key, for the tables that may have children. */
  private final Map<Integer, Map<List<@Nullable Object>, Integer>> partitionsByKey =
      new HashMap<>();

  /** By table id and primary key, for the tables that may have split keys. */
  private final Map<Integer, Map<List<@Nullable Object>, List<@Nullable Object>>> rootRows =
      new HashMap<>();

  /** By the id of a child table. */
  private final Map<Integer, Multiset<List<@Nullable Object>>> childCounts = new HashMap<>();

  private final SetMultimap<Integer, List<@Nullable Object>> splitKeys =
      LinkedHashMultimap.create();

  InProcessRouter(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the rows of one batch, by partition and table id. */
  Map<Integer, Map<Integer, BatchBuilder>> routeBatch(
      Catalog catalog, Map<Integer, List<List<@Nullable Object>>> rowsByTable) {
    Map<Integer, Map<Integer, BatchBuilder>> routed = new HashMap<>();
    for (Table table : catalog.tables()) {
      // A script may create the children of a table with a simple key after loading it.
      boolean isParent =
          table.primaryKey().size() == 1
              || catalog.tables().stream()
                  .anyMatch(
                      child ->
                          child.distribution() instanceof Distribution.Colocated(ForeignKey key)
                              && key.referencedTableId() == table.id());
      for (List<@Nullable Object> row : rowsByTable.getOrDefault(table.id(), List.of())) {
        if (table.distribution() instanceof Distribution.Colocated(ForeignKey parent)) {
          Table root = catalog.getTable(parent.referencedTableId());
          List<@Nullable Object> key = selectValues(row, parent.columnIndexes());
          if (countChild(table, root, key)) {
            List<@Nullable Object> rootRow =
                requireNonNull(requireNonNull(rootRows.get(root.id())).get(key));
            int homePartition = hashColumns(root, rootRow, root.primaryKey());
            IntStream.range(0, partitionCount)
                .filter(partition -> partition != homePartition)
                .forEach(partition -> appendRow(routed, partition, root, rootRow));
          }
        }
        appendRow(routed, routeRow(table, isParent, row), table, row);
      }
    }
    return routed;
  }

  /** Returns the root rows of the split keys, by table id. */
  Map<Integer, Batch> getSplitRows(Catalog catalog) {
    Map<Integer, Batch> splitRows = new HashMap<>();
    for (int tableId : splitKeys.keySet()) {
      splitRows.put(
          tableId,
          Batch.fromRows(
              catalog.getTable(tableId).getColumnTypes(),
              splitKeys.get(tableId).stream()
                  .map(requireNonNull(rootRows.get(tableId))::get)
                  .toList()));
    }
    return splitRows;
  }

  /** Returns whether this row of {@code child} makes {@code key} a split key. */
  private boolean countChild(Table child, Table parent, List<@Nullable Object> key) {
    return maySplit(parent)
        && !key.contains(null)
        && childCounts.computeIfAbsent(child.id(), _ -> HashMultiset.create()).add(key, 1) + 1
            >= requireNonNull(parent.splitThreshold())
        && splitKeys.put(parent.id(), key);
  }

  private int routeRow(Table table, boolean isParent, List<@Nullable Object> row) {
    int partition =
        switch (table.distribution()) {
          case Distribution.Replicated _ -> PartitionEntry.REPLICATED_PARTITION_INDEX;
          case Distribution.Hashed hashed -> hashColumns(table, row, hashed.columnIndexes());
          case Distribution.Colocated(ForeignKey parent) -> {
            List<@Nullable Object> key = selectValues(row, parent.columnIndexes());
            if (key.contains(null) || splitKeys.containsEntry(parent.referencedTableId(), key)) {
              yield hashColumns(
                  table,
                  row,
                  table.primaryKey().isEmpty()
                      ? IntStream.range(0, row.size()).boxed().toList()
                      : table.primaryKey());
            }
            yield requireNonNull(
                requireNonNull(partitionsByKey.get(parent.referencedTableId())).get(key));
          }
        };
    List<@Nullable Object> key = selectValues(row, table.primaryKey());
    if (isParent) {
      partitionsByKey.computeIfAbsent(table.id(), _ -> new HashMap<>()).put(key, partition);
    }
    if (maySplit(table)) {
      rootRows.computeIfAbsent(table.id(), _ -> new HashMap<>()).put(key, row);
    }
    return partition;
  }

  private static boolean maySplit(Table table) {
    return table.splitThreshold() != null && SplitKeys.supportsSplitting(table);
  }

  private static void appendRow(
      Map<Integer, Map<Integer, BatchBuilder>> routed,
      int partition,
      Table table,
      List<@Nullable Object> row) {
    routed
        .computeIfAbsent(partition, _ -> new HashMap<>())
        .computeIfAbsent(table.id(), _ -> new BatchBuilder(table.getColumnTypes()))
        .appendValues(row);
  }

  private int hashColumns(Table table, List<@Nullable Object> row, List<Integer> columnIndexes) {
    return PartitionHash.computePartition(
        columnIndexes.stream().map(index -> table.columns().get(index).type()).toList(),
        selectValues(row, columnIndexes),
        partitionCount);
  }

  private static List<@Nullable Object> selectValues(
      List<@Nullable Object> row, List<Integer> columnIndexes) {
    return columnIndexes.stream().<@Nullable Object>map(row::get).toList();
  }
}
