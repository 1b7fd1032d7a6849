package dev.cohash.estimation.manifest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import com.google.common.math.Quantiles;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.estimation.bounds.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The distribution of a manifest's statistics over the partitions, computed once per manifest. */
public final class ManifestProfile {
  /** A partition is an outlier if a family or a value in it is this many times the typical one. */
  public static final double OUTLIER_FACTOR = 20;

  /** The typical largest family is at most this many median deviations of the partition size. */
  private static final double FAMILY_DEVIATIONS = 2;

  /** A partition is oversized if it exceeds the median size by this many deviations. */
  private static final double OVERSIZE_DEVIATIONS = 6;

  /** Converts a median absolute deviation to the standard deviation of a normal distribution. */
  private static final double NORMAL_DEVIATION_FACTOR = 1.4826;

  /**
   * A size that more partitions than this share and this count have is part of the usual spread.
   */
  private static final double MAX_OVERSIZED_SHARE = 0.01;

  private static final int MIN_OVERSIZED_LIMIT = 5;

  private static final int LARGE_FAMILY_COUNT = 8;

  /** A product of three values is an outlier only if one is this many times the typical largest. */
  private static final double EXTREME_FACTOR = Math.cbrt(OUTLIER_FACTOR);

  /** Bounds the time that a query spends on evaluating its expressions over the manifest. */
  private static final int MAX_EXTREME_COUNT = 32;

  // Weak keys compare by identity. A value must not refer to its key, so the partitions are copied.
  private static final LoadingCache<Manifest, ManifestProfile> CACHE =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ManifestProfile::new));

  /**
   * The values of one covariate.
   *
   * @param outliers the partitions that no sample of the others represents
   * @param largeFamilies the other partitions that have the largest families
   */
  public record Distribution(
      double[] values,
      double typicalValue,
      boolean isNonNegative,
      BitSet outliers,
      BitSet largeFamilies) {}

  private final List<PartitionEntry> partitions;
  private final Map<Integer, TableStatistics[]> tables = new ConcurrentHashMap<>();
  private final PartitionSummary overallSummary;
  private final Map<Covariate, Distribution> distributions = new ConcurrentHashMap<>();
  private final Map<Integer, TableStatistics> typicalTables = new ConcurrentHashMap<>();
  private final Map<Integer, BitSet> oversizedPartitions = new ConcurrentHashMap<>();
  private final Map<Covariate, BitSet> largeValues = new ConcurrentHashMap<>();
  private final Map<Covariate, BitSet> smallValues = new ConcurrentHashMap<>();
  private final Map<Integer, Double> familyInflations = new ConcurrentHashMap<>();

  private ManifestProfile(Manifest manifest) {
    partitions = List.copyOf(manifest.partitions());
    BitSet all = new BitSet();
    all.set(0, partitions.size());
    overallSummary = summarizePartitions(all);
  }

  public static ManifestProfile getProfile(Manifest manifest) {
    return CACHE.getUnchecked(manifest);
  }

  /** Returns the combined statistics of the partitions in {@code indexes}. */
  public PartitionSummary summarizePartitions(BitSet indexes) {
    return new CombinedSummary(this::getTables, indexes);
  }

  public PartitionSummary getSummary(int partitionIndex) {
    return PartitionSummary.describePartition(
        partitions.get(partitionIndex).statistics()::getTable);
  }

  public PartitionSummary getOverallSummary() {
    return overallSummary;
  }

  /** Returns an imaginary partition that has the median of each statistic. */
  public PartitionSummary getTypicalSummary() {
    return PartitionSummary.describePartition(
        tableId -> typicalTables.computeIfAbsent(tableId, this::computeTypicalTable));
  }

  /**
   * Returns by what factor the family statistics of a table typically overstate the largest family.
   * They add up over batches, whereas the spread of the partition sizes does not depend on batches,
   * and under a random hash it is at least about the size of the largest family.
   */
  public double getFamilyInflation(int tableId) {
    return familyInflations.computeIfAbsent(tableId, this::computeFamilyInflation);
  }

  private double computeFamilyInflation(int tableId) {
    double deviation =
        computeMedianDeviation(getDistribution(Covariate.createRowCount(tableId)).values());
    return deviation == 0
        ? 1
        : Math.max(
            1,
            (double) getTypicalSummary().getRowCount(tableId, Extent.FAMILY)
                / (FAMILY_DEVIATIONS * deviation));
  }

  public Distribution getDistribution(Covariate covariate) {
    return distributions.computeIfAbsent(covariate, this::computeDistribution);
  }

  private Distribution computeDistribution(Covariate covariate) {
    int tableId = covariate.tableId();
    int index = covariate.columnIndex();
    BitSet outliers = new BitSet();
    double[] values;
    double[] families;
    if (index == Covariate.ROW_COUNT) {
      values = collectValues(tableId, table -> (double) table.rowCount());
      families = collectValues(tableId, table -> (double) table.maxFamilyRowCount());
    } else {
      values = collectValues(tableId, table -> table.getColumn(index).sum());
      families = collectValues(tableId, table -> table.getColumn(index).maxFamilyAbsoluteSum());
      markOutliers(collectMagnitudes(covariate), outliers);
    }
    markOutliers(families, outliers);
    boolean isNonNegative =
        IntStream.range(0, values.length)
            .allMatch(
                partition ->
                    outliers.get(partition)
                        || (values[partition] >= 0 && Double.isFinite(values[partition])));
    return new Distribution(
        values,
        computePositiveMedian(values),
        isNonNegative,
        outliers,
        findLargest(families, partition -> !outliers.get(partition), LARGE_FAMILY_COUNT));
  }

  /**
   * Returns the partitions whose values of a column are large enough, or small enough as a divisor,
   * to make an expression enormous together with those of other columns.
   */
  BitSet getExtremePartitions(Covariate column, boolean isDivisor) {
    return (isDivisor ? smallValues : largeValues)
        .computeIfAbsent(
            column,
            _ -> {
              double[] magnitudes =
                  isDivisor
                      ? collectValues(
                          column.tableId(),
                          table -> 1 / table.getColumn(column.columnIndex()).min())
                      : collectMagnitudes(column);
              double threshold = EXTREME_FACTOR * computePositiveMedian(magnitudes);
              return findLargest(
                  magnitudes,
                  partition ->
                      magnitudes[partition] > threshold && Double.isFinite(magnitudes[partition]),
                  MAX_EXTREME_COUNT);
            });
  }

  private double[] collectMagnitudes(Covariate column) {
    return collectValues(
        column.tableId(),
        table -> {
          ColumnStatistics statistics = table.getColumn(column.columnIndex());
          return new Range(statistics.min(), statistics.max()).getMagnitude();
        });
  }

  /**
   * Returns the partitions that are far larger than the others. Unlike the family statistics, sizes
   * do not depend on the number of batches.
   */
  BitSet getOversizedPartitions(int tableId) {
    return oversizedPartitions.computeIfAbsent(tableId, this::findOversizedPartitions);
  }

  private BitSet findOversizedPartitions(int tableId) {
    double[] rowCounts = getDistribution(Covariate.createRowCount(tableId)).values();
    double median = Quantiles.median().compute(rowCounts);
    double deviation =
        Math.max(NORMAL_DEVIATION_FACTOR * computeMedianDeviation(rowCounts), Math.sqrt(median));
    int maxCount = Math.max(MIN_OVERSIZED_LIMIT, (int) (MAX_OVERSIZED_SHARE * rowCounts.length));
    double threshold = median + OVERSIZE_DEVIATIONS * deviation;
    return findLargest(
        rowCounts, partition -> median > 0 && rowCounts[partition] > threshold, maxCount);
  }

  /** Returns the indexes of the {@code maxCount} largest values that are candidates. */
  private static BitSet findLargest(double[] values, IntPredicate isCandidate, int maxCount) {
    BitSet largest = new BitSet();
    IntStream.range(0, values.length)
        .filter(isCandidate)
        .boxed()
        .collect(Comparators.greatest(maxCount, Comparator.comparingDouble(index -> values[index])))
        .forEach(largest::set);
    return largest;
  }

  private static double computeMedianDeviation(double[] values) {
    double median = Quantiles.median().compute(values);
    return Quantiles.median()
        .computeInPlace(Arrays.stream(values).map(value -> Math.abs(value - median)).toArray());
  }

  private static void markOutliers(double[] magnitudes, BitSet outliers) {
    double threshold = OUTLIER_FACTOR * computePositiveMedian(magnitudes);
    for (int partition = 0; partition < magnitudes.length; partition++) {
      if (magnitudes[partition] > threshold) {
        outliers.set(partition);
      }
    }
  }

  private TableStatistics computeTypicalTable(int tableId) {
    List<ColumnStatistics> columns = new ArrayList<>();
    int columnCount =
        Arrays.stream(getTables(tableId)).mapToInt(table -> table.columns().size()).max().orElse(0);
    for (int index = 0; index < columnCount; index++) {
      int columnIndex = index;
      double[] minima = collectValues(tableId, table -> table.getColumn(columnIndex).min());
      double[] maxima = collectValues(tableId, table -> table.getColumn(columnIndex).max());
      // A column that is zero in most partitions is described by those in which it is not.
      double[] families =
          collectValues(tableId, table -> table.getColumn(columnIndex).maxFamilyAbsoluteSum());
      boolean hasMagnitude = computePositiveMedian(families) > 0;
      IntPredicate hasValues =
          partition ->
              minima[partition] <= maxima[partition] && (!hasMagnitude || families[partition] > 0);
      columns.add(
          new ColumnStatistics(
              0,
              computeMedian(minima, hasValues, Double.POSITIVE_INFINITY),
              computeMedian(maxima, hasValues, Double.NEGATIVE_INFINITY),
              computeMedian(
                  collectValues(tableId, table -> table.getColumn(columnIndex).sum()),
                  hasValues,
                  0),
              computePositiveMedian(families)));
    }
    return new TableStatistics(
        Math.round(
            computePositiveMedian(collectValues(tableId, table -> (double) table.rowCount()))),
        Math.round(
            computePositiveMedian(
                collectValues(tableId, table -> (double) table.maxFamilyRowCount()))),
        columns);
  }

  private double[] collectValues(int tableId, ToDoubleFunction<TableStatistics> statistic) {
    return Arrays.stream(getTables(tableId)).mapToDouble(statistic).toArray();
  }

  /** Returns the statistics of a table by partition index. */
  private TableStatistics[] getTables(int tableId) {
    return tables.computeIfAbsent(
        tableId,
        _ ->
            partitions.stream()
                .map(entry -> entry.statistics().getTable(tableId))
                .toArray(TableStatistics[]::new));
  }

  private static double computePositiveMedian(double[] values) {
    return computeMedian(values, partition -> values[partition] > 0, 0);
  }

  private static double computeMedian(double[] values, IntPredicate isCounted, double valueIfNone) {
    double[] counted =
        IntStream.range(0, values.length)
            .filter(isCounted)
            .mapToDouble(index -> values[index])
            .toArray();
    return counted.length == 0 ? valueIfNone : Quantiles.median().computeInPlace(counted);
  }
}
