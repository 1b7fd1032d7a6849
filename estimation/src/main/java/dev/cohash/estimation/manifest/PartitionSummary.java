package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.TableStatistics;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The statistics of each table in some set of partitions. */
@FunctionalInterface
public interface PartitionSummary {
  TableStatistics getTable(int tableId);

  /** Returns the combined statistics of {@code partitions}, which are computed on demand. */
  static PartitionSummary summarizePartitions(Manifest manifest, BitSet partitions) {
    Map<Integer, TableStatistics> cache = new ConcurrentHashMap<>();
    return tableId ->
        cache.computeIfAbsent(tableId, _ -> combineStatistics(manifest, partitions, tableId));
  }

  private static TableStatistics combineStatistics(
      Manifest manifest, BitSet partitions, int tableId) {
    List<TableStatistics> tables =
        partitions.stream()
            .mapToObj(index -> manifest.getEntry(index).statistics().getTable(tableId))
            .filter(table -> table.rowCount() > 0)
            .toList();
    long rowCount = 0;
    long maxFamilyRowCount = 0;
    int columnCount = 0;
    for (TableStatistics table : tables) {
      rowCount += table.rowCount();
      maxFamilyRowCount = Math.max(maxFamilyRowCount, table.maxFamilyRowCount());
      columnCount = Math.max(columnCount, table.columns().size());
    }
    return new TableStatistics(
        rowCount,
        maxFamilyRowCount,
        IntStream.range(0, columnCount).mapToObj(index -> combineColumn(tables, index)).toList());
  }

  private static ColumnStatistics combineColumn(List<TableStatistics> tables, int columnIndex) {
    long nullCount = 0;
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double sum = 0;
    double maxFamilyAbsoluteSum = 0;
    for (TableStatistics table : tables) {
      ColumnStatistics column = table.getColumn(columnIndex);
      nullCount += column.nullCount();
      min = Math.min(min, column.min());
      max = Math.max(max, column.max());
      sum += column.sum();
      maxFamilyAbsoluteSum = Math.max(maxFamilyAbsoluteSum, column.maxFamilyAbsoluteSum());
    }
    return new ColumnStatistics(nullCount, min, max, sum, maxFamilyAbsoluteSum);
  }
}
