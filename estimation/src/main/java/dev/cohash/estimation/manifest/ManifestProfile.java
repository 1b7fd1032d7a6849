package dev.cohash.estimation.manifest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import com.google.common.math.Quantiles;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.manifest.UnverifiedFamilies;
import dev.cohash.estimation.bounds.value.Range;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.ToDoubleFunction;

/** The distribution of a manifest's statistics over the partitions, computed once per manifest. */
public final class ManifestProfile {
  /**
   * A partition is an outlier if its largest root key or value is this many times the median one.
   * The factor affects only the width of intervals, since they cover on either side of it.
   */
  private static final double OUTLIER_FACTOR = 20;

  /**
   * Sums whose error may exceed this share of them serve only as bounds. The limit affects only the
   * width of intervals, since every bound allows for the error.
   */
  private static final double MAX_RELATIVE_SUM_ERROR = 1e-3;

  /** Queries can combine the columns in any number of ways. */
  private static final int MAX_FAMILY_RANKING_COUNT = 128;

  // Weak keys compare by identity. A value must not refer to its key, so the partitions are copied.
  private static final ConcurrentMap<Manifest, ManifestProfile> CACHE =
      new MapMaker().weakKeys().makeMap();

  /**
   * The values of one covariate, by partition index.
   *
   * @param outliers the partitions that no sample of the others represents
   * @param outlierCounts for each outlier partition, its excess over the median partition in units
   *     of its largest family, since it may hold several outlying ones
   * @param familySizes the largest family of each partition, relative to the mean of those
   */
  public record Distribution(
      double[] values, BitSet outliers, double[] outlierCounts, double[] familySizes) {}

  private final List<PartitionEntry> partitions;
  private final UnverifiedFamilies unverified;
  private final Map<Integer, TableStatistics[]> tables = new ConcurrentHashMap<>();
  private final Map<Statistic, RankedValues> statistics = new ConcurrentHashMap<>();
  private final LoadingCache<Set<Covariate>, RankedValues> familyRankings =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_FAMILY_RANKING_COUNT)
          .build(CacheLoader.from(this::measureFamilies));
  private final PartitionSummary overallSummary;
  private final PartitionRanking overallRanking;
  private final Map<Covariate, Distribution> distributions = new ConcurrentHashMap<>();

  private ManifestProfile(Manifest manifest, Catalog catalog) {
    unverified = new UnverifiedFamilies(catalog, manifest);
    partitions = List.copyOf(manifest.partitions());
    BitSet all = new BitSet();
    all.set(0, partitions.size());
    overallSummary = summarizePartitions(all);
    overallRanking = rankPartitions(all);
  }

  public static ManifestProfile getProfile(Manifest manifest, Catalog catalog) {
    return CACHE.computeIfAbsent(manifest, _ -> new ManifestProfile(manifest, catalog));
  }

  /** Returns the combined statistics of the partitions in {@code indexes}. */
  public PartitionSummary summarizePartitions(BitSet indexes) {
    return new CombinedSummary(this::getValues, indexes);
  }

  public PartitionRanking rankPartitions(BitSet indexes) {
    return new PartitionRanking(this::getValues, indexes);
  }

  public PartitionSummary getSummary(int partitionIndex) {
    return PartitionSummary.describePartition(tableId -> getTables(tableId)[partitionIndex]);
  }

  public PartitionSummary getOverallSummary() {
    return overallSummary;
  }

  /** See {@link PartitionRanking#getSummary}; the ranking is that of all partitions. */
  public PartitionSummary getRankedSummary(int rank) {
    return overallRanking.getSummary(rank);
  }

  /** Returns the median statistics of the partitions in which {@code covariate} is positive. */
  public PartitionSummary getTypicalSummary(Covariate covariate) {
    long positiveCount =
        Arrays.stream(getDistribution(covariate).values()).filter(value -> value > 0).count();
    return overallRanking.getSummary((int) (positiveCount / 2 + 1));
  }

  public Distribution getDistribution(Covariate covariate) {
    return distributions.computeIfAbsent(covariate, this::computeDistribution);
  }

  /** Ranks the partitions by their largest relative family size in any of {@code covariates}. */
  RankedValues rankFamilies(Set<Covariate> covariates) {
    return familyRankings.getUnchecked(covariates);
  }

  private RankedValues measureFamilies(Set<Covariate> covariates) {
    double[] sizes = new double[partitions.size()];
    for (Covariate covariate : covariates) {
      double[] familySizes = getDistribution(covariate).familySizes();
      Arrays.setAll(sizes, partition -> Math.max(sizes[partition], familySizes[partition]));
    }
    return new RankedValues(sizes);
  }

  private RankedValues getValues(Statistic statistic) {
    return statistics.computeIfAbsent(
        statistic, _ -> new RankedValues(collectValues(statistic.tableId(), statistic::readValue)));
  }

  /** Returns whether the partitions' sums of a column are precise enough for an estimate. */
  boolean hasPreciseSums(int tableId, int columnIndex) {
    double[] sums = getDistribution(new Covariate.ColumnSum(tableId, columnIndex)).values();
    double error = overallSummary.getSumError(tableId, columnIndex);
    return Double.isFinite(error)
        && error <= MAX_RELATIVE_SUM_ERROR * Arrays.stream(sums).map(Math::abs).sum();
  }

  private Distribution computeDistribution(Covariate covariate) {
    BitSet outliers = new BitSet();
    double[] values = new double[partitions.size()];
    double[] outlierCounts = new double[values.length];
    double[] familySizes = new double[values.length];
    switch (covariate) {
      case Covariate.BucketCount _ -> Arrays.fill(values, Buckets.COUNT);
      case Covariate.RowCount(List<Integer> tableIds) -> {
        for (int tableId : tableIds) {
          double[] rowCounts = collectValues(tableId, table -> (double) table.rowCount());
          Arrays.setAll(values, partition -> values[partition] + rowCounts[partition]);
          double[] families = collectValues(tableId, table -> (double) table.maxFamilyRowCount());
          BitSet tableOutliers = new BitSet();
          markOutliers(families, tableOutliers);
          countOutliers(tableOutliers, rowCounts, families, outlierCounts);
          outliers.or(tableOutliers);
          raiseSizes(familySizes, families);
        }
      }
      case Covariate.ColumnSum(int tableId, int index) -> {
        Arrays.setAll(values, partition -> getTables(tableId)[partition].getColumn(index).sum());
        double[] families =
            collectValues(tableId, table -> table.getColumn(index).maxFamilyAbsoluteSum());
        markOutliers(families, outliers);
        raiseSizes(familySizes, families);
        markOutliers(
            collectValues(tableId, table -> getMagnitude(table.getColumn(index))), outliers);
        countOutliers(
            outliers,
            collectValues(tableId, table -> table.getColumn(index).sum()),
            families,
            outlierCounts);
      }
    }
    return new Distribution(values, outliers, outlierCounts, familySizes);
  }

  private static void raiseSizes(double[] relativeSizes, double[] families) {
    double mean = Arrays.stream(families).average().orElse(0);
    if (mean > 0 && Double.isFinite(mean)) {
      Arrays.setAll(
          relativeSizes,
          partition -> Math.max(relativeSizes[partition], families[partition] / mean));
    }
  }

  private static void countOutliers(
      BitSet outliers, double[] totals, double[] families, double[] counts) {
    double median = Quantiles.median().compute(totals);
    outliers.stream()
        .forEach(
            partition -> {
              double count = Math.abs(totals[partition] - median) / families[partition];
              counts[partition] = count > counts[partition] ? count : counts[partition];
            });
  }

  private static double getMagnitude(ColumnStatistics column) {
    return new Range(column.min(), column.max()).getMagnitude();
  }

  private static void markOutliers(double[] magnitudes, BitSet outliers) {
    double[] positive = Arrays.stream(magnitudes).filter(magnitude -> magnitude > 0).toArray();
    double threshold =
        positive.length == 0 ? 0 : OUTLIER_FACTOR * Quantiles.median().computeInPlace(positive);
    for (int partition = 0; partition < magnitudes.length; partition++) {
      if (magnitudes[partition] > threshold) {
        outliers.set(partition);
      }
    }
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
                .map(entry -> unverified.widenBounds(tableId, entry.statistics().getTable(tableId)))
                .toArray(TableStatistics[]::new));
  }
}
