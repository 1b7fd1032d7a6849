package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.estimation.manifest.Statistic.Kind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Combines the statistics of some partitions, each when it is first read. Thread-safe. */
final class CombinedSummary implements PartitionSummary {
  private final Function<Statistic, RankedValues> statistics;
  private final int[] partitions;
  private final Map<Statistic, Double> combinedValues = new ConcurrentHashMap<>();

  CombinedSummary(Function<Statistic, RankedValues> statistics, BitSet partitions) {
    this.statistics = statistics;
    this.partitions = partitions.stream().toArray();
  }

  @Override
  public long getRowCount(int tableId, Extent extent) {
    return (long) getValue(Statistic.forRowCount(tableId, extent));
  }

  @Override
  public ColumnStatistics getColumn(int tableId, int columnIndex) {
    return new ColumnStatistics(
        (long) getValue(new Statistic(Kind.NULL_COUNT, tableId, columnIndex)),
        -getValue(new Statistic(Kind.NEGATED_MIN, tableId, columnIndex)),
        getValue(new Statistic(Kind.MAX, tableId, columnIndex)),
        getValue(new Statistic(Kind.SUM, tableId, columnIndex)),
        getValue(new Statistic(Kind.MAX_FAMILY_ABSOLUTE_SUM, tableId, columnIndex)));
  }

  @Override
  public double getSumError(int tableId, int columnIndex) {
    return getValue(new Statistic(Kind.SUM_ERROR, tableId, columnIndex));
  }

  private double getValue(Statistic statistic) {
    return combinedValues.computeIfAbsent(statistic, this::combineValues);
  }

  private double combineValues(Statistic statistic) {
    double[] values = statistics.apply(statistic).getValues();
    Kind kind = statistic.kind();
    if (kind == Kind.SUM_ERROR) {
      return Arrays.stream(partitions).mapToDouble(partition -> values[partition]).sum();
    }
    // The bounds of an empty partition may still contain its removed rows.
    double[] rowCounts =
        statistics.apply(Statistic.forRowCount(statistic.tableId(), Extent.TOTAL)).getValues();
    boolean isAdditive = kind == Kind.ROW_COUNT || kind == Kind.NULL_COUNT || kind == Kind.SUM;
    double result = kind == Kind.NEGATED_MIN || kind == Kind.MAX ? Double.NEGATIVE_INFINITY : 0;
    for (int partition : partitions) {
      if (rowCounts[partition] > 0) {
        result = isAdditive ? result + values[partition] : Math.max(result, values[partition]);
      }
    }
    return result;
  }
}
