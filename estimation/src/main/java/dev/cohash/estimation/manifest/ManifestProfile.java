package dev.cohash.estimation.manifest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.math.Quantiles;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.estimation.bounds.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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

  // Weak keys compare by identity. A value must not refer to its key, so the partitions are copied.
  private static final LoadingCache<Manifest, ManifestProfile> CACHE =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ManifestProfile::new));

  /**
   * The values of one covariate.
   *
   * @param outliers the partitions that no sample of the others represents
   */
  public record Distribution(
      double[] values, double typicalValue, boolean isNonNegative, BitSet outliers) {}

  private final List<PartitionEntry> partitions;
  private final PartitionSummary overallSummary;
  private final Map<Covariate, Distribution> distributions = new ConcurrentHashMap<>();
  private final Map<Integer, TableStatistics> typicalTables = new ConcurrentHashMap<>();
  private final Map<Integer, Double> familyInflations = new ConcurrentHashMap<>();

  private ManifestProfile(Manifest manifest) {
    partitions = List.copyOf(manifest.partitions());
    BitSet all = new BitSet();
    all.set(0, partitions.size());
    overallSummary =
        PartitionSummary.summarizePartitions(
            new Manifest(manifest.loadVersion(), partitions, manifest.replicated()), all);
  }

  public static ManifestProfile getProfile(Manifest manifest) {
    return CACHE.getUnchecked(manifest);
  }

  public PartitionSummary getOverallSummary() {
    return overallSummary;
  }

  /** Returns an imaginary partition that has the median of each statistic. */
  public PartitionSummary getTypicalSummary() {
    return tableId -> typicalTables.computeIfAbsent(tableId, this::computeTypicalTable);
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
    double[] rowCounts = getDistribution(Covariate.createRowCount(tableId)).values();
    double median = Quantiles.median().compute(rowCounts);
    double deviation =
        Quantiles.median()
            .computeInPlace(
                Arrays.stream(rowCounts).map(count -> Math.abs(count - median)).toArray());
    return deviation == 0
        ? 1
        : Math.max(
            1,
            (double) getTypicalSummary().getTable(tableId).maxFamilyRowCount()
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
    if (index == Covariate.ROW_COUNT) {
      values = collectValues(tableId, table -> (double) table.rowCount());
      markOutliers(collectValues(tableId, table -> (double) table.maxFamilyRowCount()), outliers);
    } else {
      values = collectValues(tableId, table -> table.getColumn(index).sum());
      markOutliers(
          collectValues(tableId, table -> table.getColumn(index).maxFamilyAbsoluteSum()), outliers);
      markOutliers(
          collectValues(
              tableId,
              table ->
                  new Range(table.getColumn(index).min(), table.getColumn(index).max())
                      .getMagnitude()),
          outliers);
    }
    boolean isNonNegative =
        IntStream.range(0, values.length)
            .allMatch(
                partition ->
                    outliers.get(partition)
                        || (values[partition] >= 0 && Double.isFinite(values[partition])));
    return new Distribution(values, computePositiveMedian(values), isNonNegative, outliers);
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
    for (int index = 0; index < overallSummary.getTable(tableId).columns().size(); index++) {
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
    return partitions.stream()
        .map(entry -> entry.statistics().getTable(tableId))
        .mapToDouble(statistic)
        .toArray();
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
