package dev.cohash.common.manifest;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the statistics that may understate a family, because they lack {@link
 * TableStatistics#hasVerifiedFamilies}. That affects the rows that are hashed on all their values:
 * those of a colocated table without a primary key whose parent key is NULL or split.
 */
public final class UnverifiedFamilies {
  private record ParentKey(List<Integer> columnIndexes, boolean hasSplitValues) {}

  private final Map<Integer, ParentKey> parentKeysByTableId = new HashMap<>();

  public UnverifiedFamilies(Catalog catalog, Manifest manifest) {
    for (Table table : catalog.tables()) {
      ForeignKey key = table.findParentKey().orElse(null);
      if (key != null && table.primaryKey().isEmpty()) {
        parentKeysByTableId.put(
            table.id(),
            new ParentKey(
                key.columnIndexes(),
                manifest.findSplitKeys(catalog.getTable(key.referencedTableId())).isPresent()));
      }
    }
  }

  /** Returns the most rows that may be in families that {@code table} does not describe. */
  public long countRows(int tableId, TableStatistics table) {
    ParentKey key = parentKeysByTableId.get(tableId);
    if (key == null || table.hasVerifiedFamilies()) {
      return 0;
    }
    return key.hasSplitValues()
        ? table.rowCount()
        : key.columnIndexes().stream().mapToLong(index -> table.getColumn(index).nullCount()).sum();
  }

  public boolean affectsPartition(PartitionStatistics partition) {
    return parentKeysByTableId.keySet().stream()
        .anyMatch(tableId -> countRows(tableId, partition.getTable(tableId)) > 0);
  }

  /** Returns {@code table} with bounds that hold even if all such rows are one family. */
  public TableStatistics widenBounds(int tableId, TableStatistics table) {
    long rowCount = Math.min(table.rowCount(), countRows(tableId, table));
    return rowCount == 0
        ? table
        : table.raiseFamilyBounds(
            Math.max(0, rowCount - table.maxFamilyRowCount()),
            table.columns().stream()
                .mapToDouble(column -> computeSumDeficit(column, rowCount))
                .toArray());
  }

  private static double computeSumDeficit(ColumnStatistics column, long rowCount) {
    // A column without a sum, such as one of text, has no such bound.
    return column.maxFamilyAbsoluteSum() == 0
        ? 0
        : (double) rowCount * Math.max(-column.min(), column.max()) - column.maxFamilyAbsoluteSum();
  }
}
