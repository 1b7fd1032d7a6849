package dev.cohash.common.manifest;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reduces statistics to what every role can read: row counts, and the catalog. */
public final class PublicStatistics {
  private record TableTemplate(List<ColumnStatistics> columns, boolean hasSingleRowFamilies) {
    TableStatistics describeRows(long rowCount) {
      return rowCount == 0
          ? TableStatistics.EMPTY
          : new TableStatistics(
              rowCount, hasSingleRowFamilies ? 1 : rowCount, columns, 0, false, true);
    }
  }

  private PublicStatistics() {}

  /**
   * Returns {@code manifest} with statistics of the partitioned tables that hold for any rows of
   * the recorded counts. Its split keys and the replicated tables are unchanged.
   */
  public static Manifest retainRowCounts(Manifest manifest, Catalog catalog) {
    Map<Integer, TableTemplate> templates = new HashMap<>();
    catalog.tables().forEach(table -> templates.put(table.id(), createTemplate(table)));
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    for (int index = 0; index < manifest.partitions().size(); index++) {
      PartitionEntry entry = manifest.getEntry(index);
      PartitionStatistics statistics = entry.statistics();
      Map<Integer, TableStatistics> tables = new HashMap<>();
      templates.forEach(
          (tableId, template) ->
              tables.put(tableId, template.describeRows(statistics.getTable(tableId).rowCount())));
      entries.put(
          index,
          new PartitionEntry(entry.contentId(), new PartitionStatistics(Map.copyOf(tables))));
    }
    return manifest.replaceEntries(entries);
  }

  private static TableTemplate createTemplate(Table table) {
    return new TableTemplate(
        table.getColumnTypes().stream().map(PublicStatistics::describeAnyValues).toList(),
        table.distribution() instanceof Distribution.Hashed(List<Integer> hashKey)
            && !table.primaryKey().isEmpty()
            && hashKey.containsAll(table.primaryKey()));
  }

  private static ColumnStatistics describeAnyValues(DataType type) {
    return new ColumnStatistics(
        ColumnStatistics.UNKNOWN_NULL_COUNT,
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY,
        type.kind().isFloatingPoint() ? Double.NaN : 0,
        Double.POSITIVE_INFINITY);
  }
}
