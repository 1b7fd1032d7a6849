package dev.cohash.estimation.manifest;

import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;

/**
 * The order statistics of some partitions. They bound the n-th largest value of an expression with
 * one evaluation, instead of one per partition. Thread-safe.
 */
public final class PartitionRanking {
  private final IntFunction<TableStatistics[]> tables;
  private final int[] partitions;
  private final Map<List<Object>, double[]> sortedValues = new ConcurrentHashMap<>();

  /** {@code tables} returns the statistics of a table id, by partition index. */
  PartitionRanking(IntFunction<TableStatistics[]> tables, BitSet partitions) {
    this.tables = tables;
    this.partitions = partitions.stream().toArray();
  }

  public int getPartitionCount() {
    return partitions.length;
  }

  /**
   * Returns a synthetic partition that has the {@code rank}-th most extreme value of each
   * statistic, counting from 1. A rank beyond the partition count gets the least extreme value.
   */
  public PartitionSummary getSummary(int rank) {
    return new PartitionSummary() {
      @Override
      public long getRowCount(int tableId, Extent extent) {
        return (long)
            findRanked(
                List.of(tableId, extent == Extent.TOTAL),
                tableId,
                table ->
                    (double)
                        (extent == Extent.TOTAL ? table.rowCount() : table.maxFamilyRowCount()),
                rank);
      }

      @Override
      public ColumnStatistics getColumn(int tableId, int columnIndex) {
        ColumnReference column = new ColumnReference(tableId, columnIndex);
        double min = -findRanked(column, "min", statistics -> -statistics.min(), rank);
        double max = findRanked(column, "max", ColumnStatistics::max, rank);
        // The two ends come from different partitions, so they may have crossed.
        boolean isCrossed = Double.isFinite(min - max) && min > max;
        return new ColumnStatistics(
            0,
            isCrossed ? max : min,
            isCrossed ? min : max,
            findRanked(column, "sum", ColumnStatistics::sum, rank),
            findRanked(column, "root key sum", ColumnStatistics::maxFamilyAbsoluteSum, rank));
      }

      @Override
      public double getSumError(int tableId, int columnIndex) {
        return findRanked(
            List.of(new ColumnReference(tableId, columnIndex), "sum error"),
            tableId,
            table -> table.getSumError(columnIndex),
            rank);
      }
    };
  }

  private double findRanked(
      ColumnReference column, String name, ToDoubleFunction<ColumnStatistics> statistic, int rank) {
    return findRanked(
        List.of(column, name),
        column.tableId(),
        table -> statistic.applyAsDouble(table.getColumn(column.columnIndex())),
        rank);
  }

  private double findRanked(
      List<Object> cacheKey, int tableId, ToDoubleFunction<TableStatistics> statistic, int rank) {
    double[] values =
        sortedValues.computeIfAbsent(
            cacheKey,
            _ -> {
              TableStatistics[] statistics = tables.apply(tableId);
              return Arrays.stream(partitions)
                  .mapToDouble(partition -> statistic.applyAsDouble(statistics[partition]))
                  .sorted()
                  .toArray();
            });
    return values.length == 0
        ? statistic.applyAsDouble(TableStatistics.EMPTY)
        : values[Math.max(0, values.length - rank)];
  }
}
