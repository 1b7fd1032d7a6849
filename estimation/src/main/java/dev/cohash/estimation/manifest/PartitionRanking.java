package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.estimation.manifest.Statistic.Kind;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The order statistics of some partitions. They bound the n-th largest value of an expression with
 * one evaluation, instead of one per partition. Thread-safe.
 */
public final class PartitionRanking {
  private final Function<Statistic, RankedValues> statistics;
  private final BitSet partitions;
  private final Map<Statistic, double[]> descendingValues = new ConcurrentHashMap<>();

  PartitionRanking(Function<Statistic, RankedValues> statistics, BitSet partitions) {
    this.statistics = statistics;
    this.partitions = (BitSet) partitions.clone();
  }

  public int getPartitionCount() {
    return partitions.cardinality();
  }

  /**
   * Returns a synthetic partition that has the {@code rank}-th most extreme value of each
   * statistic, counting from 1. A rank beyond the partition count gets the least extreme value.
   */
  public PartitionSummary getSummary(int rank) {
    return new PartitionSummary() {
      @Override
      public long getRowCount(int tableId, Extent extent) {
        return (long) findRanked(Statistic.forRowCount(tableId, extent), rank);
      }

      @Override
      public ColumnStatistics getColumn(int tableId, int columnIndex) {
        double min = -findRanked(new Statistic(Kind.NEGATED_MIN, tableId, columnIndex), rank);
        double max = findRanked(new Statistic(Kind.MAX, tableId, columnIndex), rank);
        // The two ends come from different partitions, so they may have crossed.
        boolean isCrossed = Double.isFinite(min - max) && min > max;
        return new ColumnStatistics(
            0,
            isCrossed ? max : min,
            isCrossed ? min : max,
            findRanked(new Statistic(Kind.SUM, tableId, columnIndex), rank),
            findRanked(new Statistic(Kind.MAX_FAMILY_ABSOLUTE_SUM, tableId, columnIndex), rank));
      }

      @Override
      public double getSumError(int tableId, int columnIndex) {
        return findRanked(new Statistic(Kind.SUM_ERROR, tableId, columnIndex), rank);
      }
    };
  }

  private double findRanked(Statistic statistic, int rank) {
    double[] values =
        descendingValues.computeIfAbsent(
            statistic, key -> statistics.apply(key).sortDescending(partitions));
    return values.length == 0
        ? statistic.readValue(TableStatistics.EMPTY)
        : values[Math.min(rank, values.length) - 1];
  }
}
