package dev.cohash.estimation.manifest;

import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Combines the statistics of some partitions, each when it is first read. Thread-safe. */
final class CombinedSummary implements PartitionSummary {
  private record RowCounts(long total, long maxPerRootKey) {}

  private final IntFunction<TableStatistics[]> tables;
  private final int[] partitions;
  private final Map<Integer, RowCounts> rowCounts = new ConcurrentHashMap<>();
  private final Map<ColumnReference, ColumnStatistics> columns = new ConcurrentHashMap<>();
  private final Map<ColumnReference, Double> sumErrors = new ConcurrentHashMap<>();

  /** {@code tables} returns the statistics of a table id, by partition index. */
  CombinedSummary(IntFunction<TableStatistics[]> tables, BitSet partitions) {
    this.tables = tables;
    this.partitions = partitions.stream().toArray();
  }

  @Override
  public long getRowCount(int tableId, Extent extent) {
    RowCounts counts = rowCounts.computeIfAbsent(tableId, this::combineRowCounts);
    return extent == Extent.TOTAL ? counts.total() : counts.maxPerRootKey();
  }

  @Override
  public ColumnStatistics getColumn(int tableId, int columnIndex) {
    return columns.computeIfAbsent(new ColumnReference(tableId, columnIndex), this::combineColumn);
  }

  @Override
  public double getSumError(int tableId, int columnIndex) {
    return sumErrors.computeIfAbsent(
        new ColumnReference(tableId, columnIndex),
        _ -> {
          TableStatistics[] statistics = tables.apply(tableId);
          return Arrays.stream(partitions)
              .mapToDouble(partition -> statistics[partition].getSumError(columnIndex))
              .sum();
        });
  }

  private RowCounts combineRowCounts(int tableId) {
    TableStatistics[] statistics = tables.apply(tableId);
    long total = 0;
    long maxPerRootKey = 0;
    for (int partition : partitions) {
      TableStatistics table = statistics[partition];
      if (table.rowCount() > 0) {
        total += table.rowCount();
        maxPerRootKey = Math.max(maxPerRootKey, table.maxFamilyRowCount());
      }
    }
    return new RowCounts(total, maxPerRootKey);
  }

  private ColumnStatistics combineColumn(ColumnReference reference) {
    TableStatistics[] statistics = tables.apply(reference.tableId());
    long nullCount = 0;
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double sum = 0;
    double maxFamilyAbsoluteSum = 0;
    for (int partition : partitions) {
      if (statistics[partition].rowCount() > 0) {
        ColumnStatistics column = statistics[partition].getColumn(reference.columnIndex());
        nullCount += column.nullCount();
        min = Math.min(min, column.min());
        max = Math.max(max, column.max());
        sum += column.sum();
        maxFamilyAbsoluteSum = Math.max(maxFamilyAbsoluteSum, column.maxFamilyAbsoluteSum());
      }
    }
    return new ColumnStatistics(nullCount, min, max, sum, maxFamilyAbsoluteSum);
  }
}
