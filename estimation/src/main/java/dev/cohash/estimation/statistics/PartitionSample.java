package dev.cohash.estimation.statistics;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.ManifestProfile;
import dev.cohash.estimation.manifest.PartitionRanking;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RowType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Describes what one round counted and what it lacks. A partly read partition is missing for every
 * proof, because nothing tells which of its buckets were counted. Not thread-safe.
 */
public final class PartitionSample {
  /** With more cut-off partitions per counted one, the counted ones say nothing about them. */
  private static final double MAX_CUT_OFF_SHARE = 0.02;

  private final RowSource source;
  private final List<SamplingUnit> units;
  private final int[] bucketCounts;
  private final int[] abandonedBucketCounts;
  private final BitSet outliers;
  private final BitSet stratum;
  private final BitSet missing = new BitSet();
  private final BitSet cutOff;
  private final boolean representsCutOffPartitions;
  private final int cutOffStepCount;
  private final double cutOffWeight;
  private final int @Nullable [] namedKeyCounts;
  private final PartitionSummary missingSummary;
  private final PartitionSummary includedSummary;
  private final PartitionSummary cutOffSummary;
  private final PartitionSummary ordinaryMissingSummary;
  private final PartitionRanking ordinaryMissingRanking;
  private final Map<Covariate, UnitWeights> weights = new HashMap<>();
  private final Map<Object, TotalBounds> bounds = new HashMap<>();
  private final UnitWeights rowWeights;

  /** For a sample without a {@link MomentDesign#stratum}. */
  public PartitionSample(RowSource source, FragmentResult result, BitSet outliers) {
    this(source, result, outliers, new BitSet());
  }

  /**
   * @param outliers the partitions whose rows are counted, but do not represent the missing ones
   * @param stratum see {@link MomentDesign#stratum}
   */
  public PartitionSample(RowSource source, FragmentResult result, BitSet outliers, BitSet stratum) {
    this.source = source;
    this.outliers = outliers;
    this.stratum = stratum;
    units = result.units();
    bucketCounts = result.getBucketCounts(source.getManifest().partitions().size());
    abandonedBucketCounts = new int[bucketCounts.length];
    units.forEach(
        unit -> abandonedBucketCounts[unit.partitionIndex()] += unit.abandonedBucketCount());
    namedKeyCounts = source.countNamedKeys().orElse(null);
    for (int partition = 0; partition < bucketCounts.length; partition++) {
      boolean isRelevant = namedKeyCounts == null || namedKeyCounts[partition] > 0;
      missing.set(partition, isRelevant && bucketCounts[partition] < Buckets.COUNT);
    }
    BitSet included = result.includedPartitions();
    cutOff =
        (BitSet)
            result.missingPartitions().getOrDefault(MissingReason.CUT_OFF, new BitSet()).clone();
    cutOff.and(missing);
    cutOffStepCount = cutOff.stream().map(this::countCutOffSteps).sum();
    // A partition that is large enough to be divided into units is nearly like any other.
    representsCutOffPartitions =
        cutOff.stream().mapToLong(this::countCutOffBuckets).sum()
                <= MAX_CUT_OFF_SHARE * units.size() * Buckets.COUNT
            || (!units.isEmpty()
                && units.stream().allMatch(unit -> unit.bucketCount() < Buckets.COUNT));
    cutOffWeight = limitCutOffWeight(included);
    ManifestProfile profile = source.getProfile();
    missingSummary = profile.summarizePartitions(missing);
    includedSummary = profile.summarizePartitions(included);
    cutOffSummary = profile.summarizePartitions(cutOff);
    BitSet ordinaryMissing = subtractSets(missing, outliers);
    ordinaryMissingSummary = profile.summarizePartitions(ordinaryMissing);
    ordinaryMissingRanking = profile.rankPartitions(ordinaryMissing);
    rowWeights = getWeights(source.getRowCovariate());
  }

  /**
   * The steps that never started are as often costly as those that did. A step is a whole
   * partition, or one bucket of a partly read one.
   */
  private double limitCutOffWeight(BitSet included) {
    int cutOffCount = getCutOffCount();
    if (cutOffCount == 0) {
      return 1;
    }
    BitSet unread = subtractSets(missing, included);
    int abandonedBucketCount =
        subtractSets(cutOff, unread).stream().map(this::countCutOffSteps).sum();
    int unreadCutOffCount = cutOffCount - abandonedBucketCount;
    double costlyCount =
        limitCostlyCount(unreadCutOffCount, included.cardinality(), unread.cardinality())
            + limitCostlyCount(
                abandonedBucketCount,
                Arrays.stream(bucketCounts).sum(),
                countMissingBuckets(missing));
    return 1 + costlyCount / cutOffCount;
  }

  /** Returns an upper limit of the costly steps among the missing ones that never started. */
  private static double limitCostlyCount(int cutOffCount, int includedCount, long missingCount) {
    if (cutOffCount == 0) {
      return 0;
    }
    double unstartedCount = (double) (missingCount - cutOffCount);
    double ratio = unstartedCount / (includedCount + cutOffCount);
    return Math.min(
        unstartedCount,
        new ScoreInterval(BoundingContext.ERROR_RATE).computeCountLimit(cutOffCount, ratio, 1));
  }

  /** Of a partly read partition, only the abandoned buckets are missing because of their rows. */
  private int countCutOffBuckets(int partition) {
    return bucketCounts[partition] == 0 ? Buckets.COUNT : countCutOffSteps(partition);
  }

  private int countCutOffSteps(int partition) {
    return Math.max(1, abandonedBucketCounts[partition]);
  }

  private long countMissingBuckets(BitSet partitions) {
    return partitions.stream().mapToLong(index -> Buckets.COUNT - bucketCounts[index]).sum();
  }

  public RowSource getSource() {
    return source;
  }

  /** Returns whether the manifest proves that the missing partitions hold no row of the plan. */
  public boolean isComplete() {
    return missing.isEmpty() || source.getMaxRowCount(missingSummary, Extent.TOTAL) == 0;
  }

  /** Returns whether the counted units say anything about the missing ones. */
  boolean isRepresentative() {
    return namedKeyCounts == null && rowWeights.sum() > 0;
  }

  /** Returns the type of the rows of the counted units. */
  public RowType getRowType() {
    return isRepresentative() ? RowType.SAMPLE : RowType.BOUNDED;
  }

  int getUnitCount() {
    return units.size();
  }

  /** Returns whether the manifest has the true size of each counted unit. */
  boolean hasWholeUnits() {
    return units.stream().allMatch(unit -> unit.bucketCount() == Buckets.COUNT);
  }

  /** Returns a value that equals that of another sample only if both have the same units. */
  Object getIdentity() {
    return hasWholeUnits() ? Ints.asList(bucketCounts) : this;
  }

  /**
   * Returns the share of each of the {@link UnitBlocks} in the counted sum of {@code covariate}.
   */
  double[] computeBlockShares(Covariate covariate) {
    double[] values = source.getProfile().getDistribution(covariate).values();
    double sum = getWeights(covariate).sum();
    double[] shares = new double[UnitBlocks.COUNT];
    for (SamplingUnit unit : units) {
      int partition = unit.partitionIndex();
      if (!outliers.get(partition) && sum > 0) {
        shares[partition % shares.length] +=
            values[partition] * unit.bucketCount() / Buckets.COUNT / sum;
      }
    }
    return shares;
  }

  /** Returns the number of steps that started and are missing. */
  int getCutOffCount() {
    return cutOffStepCount;
  }

  /** Returns an upper limit of the missing steps that each cut-off one stands for. */
  double getCutOffWeight() {
    return cutOffWeight;
  }

  /** Returns whether the cut-off partitions, if any, resemble the largest counted ones. */
  boolean representsCutOffPartitions() {
    return representsCutOffPartitions;
  }

  /** Returns what one missing row may add to {@code total}, a SUM or COUNT. */
  Range getMissingRowAmount(AggregateCall total) {
    return total.function() == AggregateFunction.COUNT
        ? new Range(0, 1)
        : source.getRange(total.arguments().getFirst(), missingSummary);
  }

  PartitionSummary getMissingSummary() {
    return missingSummary;
  }

  /** Summarizes the partitions with at least one counted bucket. */
  PartitionSummary getIncludedSummary() {
    return includedSummary;
  }

  PartitionSummary getCutOffSummary() {
    return cutOffSummary;
  }

  /** Returns the sum of a quantity over the largest families of the cut-off steps, by weight. */
  Range sumCutOffFamilies(BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    return cutOff.stream()
        .mapToObj(
            partition ->
                rangeOfRows
                    .apply(source.getProfile().getSummary(partition), Extent.ROOT_KEY)
                    .scaleRange(countCutOffSteps(partition)))
        .reduce(Range.ZERO, Range::addRange)
        .scaleRange(cutOffWeight);
  }

  PartitionSummary getTypicalSummary() {
    return source.getProfile().getTypicalSummary(source.getRowCovariate());
  }

  /** Returns the statistics of {@code rank} among the missing partitions that are not outliers. */
  PartitionSummary getRankedMissingSummary(int rank) {
    // The first rank is the only one that most answers need, and it needs no sorting.
    return rank == 1 ? ordinaryMissingSummary : ordinaryMissingRanking.getSummary(rank);
  }

  /** Returns the highest rank of {@link #getRankedMissingSummary}. */
  int countRankedPartitions() {
    return ordinaryMissingRanking.getPartitionCount();
  }

  /** Returns the statistics of each outlier partition with a missing bucket. */
  List<PartitionSummary> getMissingOutliers() {
    return outliers.stream()
        .filter(missing::get)
        .mapToObj(source.getProfile()::getSummary)
        .toList();
  }

  /** Returns the sum of a quantity over the outlying families of the missing outlier partitions. */
  Range sumMissingOutliers(
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows, Set<Covariate> sizes) {
    return listMissingFamilies(subtractSets(outliers, stratum), rangeOfRows, sizes).stream()
        .reduce(Range.ZERO, Range::addRange);
  }

  /**
   * Returns a quantity in the largest family of each missing outlier of one of {@code sizes},
   * unless so many outliers are about as large that the counted ones estimate it.
   */
  List<Range> listMissingLoneOutliers(
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows, Set<Covariate> sizes) {
    ManifestProfile profile = source.getProfile();
    Map<Integer, Range> amounts = new HashMap<>();
    for (Covariate size : sizes) {
      profile.getDistribution(size).outliers().stream()
          .filter(outliers::get)
          .forEach(
              partition ->
                  amounts.put(
                      partition,
                      rangeOfRows.apply(profile.getSummary(partition), Extent.ROOT_KEY)));
    }
    double[] magnitudes = amounts.values().stream().mapToDouble(Range::getMagnitude).toArray();
    return Maps.filterKeys(amounts, missing::get).values().stream()
        .filter(
            amount ->
                countPeers(amount.getMagnitude(), magnitudes)
                    < GroupSupportEstimator.MIN_DENSE_SUPPORT)
        .toList();
  }

  /** Each of {@code magnitudes} counts with its share of {@code magnitude}, and at most once. */
  private static double countPeers(double magnitude, double[] magnitudes) {
    return Arrays.stream(magnitudes).map(other -> other >= magnitude ? 1 : other / magnitude).sum();
  }

  /** Returns a quantity in the largest families of each missing partition of the stratum. */
  List<Range> listMissingStratum(
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows, Set<Covariate> sizes) {
    return listMissingFamilies(stratum, rangeOfRows, sizes);
  }

  /** Returns the share of the stratum's partitions that lack a bucket. */
  double getMissingStratumShare() {
    return (double) stratum.stream().filter(missing::get).count()
        / Math.max(1, stratum.cardinality());
  }

  private List<Range> listMissingFamilies(
      BitSet partitions,
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows,
      Set<Covariate> sizes) {
    ManifestProfile profile = source.getProfile();
    List<Range> amounts = new ArrayList<>();
    for (int partition : partitions.stream().filter(missing::get).toArray()) {
      double familyCount =
          sizes.stream()
              .mapToDouble(size -> profile.getDistribution(size).outlierCounts()[partition])
              .reduce(1, Math::max);
      amounts.add(
          rangeOfRows
              .apply(profile.getSummary(partition), Extent.ROOT_KEY)
              .scaleRange(familyCount));
    }
    return amounts;
  }

  /** Returns the most rows of missing families that are unlike the counted ones. */
  double countUnrepresentedRows(ScoreInterval interval) {
    TotalBounds rows =
        getBounds(
            source,
            source.findCovariates(DoubleExpressions.ONE),
            (summary, extent) -> new Range(0, source.getMaxRowCount(summary, extent)));
    return new UnseenAllowance(rows, rowWeights, 1, new double[0], interval)
        .getLargestAmount()
        .addRange(rows.getMissingStratumRange())
        .high();
  }

  UnitWeights getRowWeights() {
    return rowWeights;
  }

  /** Returns the missing rows per counted row, for a caller that scales those of outliers too. */
  double getPooledRatio() {
    double countedSum = rowWeights.sum() + computeOutlierWeights(source.getRowCovariate()).sum();
    return rowWeights.ratio() * rowWeights.sum() / countedSum;
  }

  UnitWeights getWeights(Covariate covariate) {
    return weights.computeIfAbsent(covariate, _ -> computeWeights(covariate, false, missing));
  }

  /** Returns the weights of the outlier partitions as a stratum of their own. */
  UnitWeights computeOutlierWeights(Covariate covariate) {
    return computeWeights(covariate, true, subtractSets(missing, subtractSets(missing, outliers)));
  }

  /** Returns the bounds of the quantity {@code key}, given its range in any rows. */
  TotalBounds getBounds(
      Object key, Set<Covariate> sizes, BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    return bounds.computeIfAbsent(key, _ -> new TotalBounds(this, sizes, rangeOfRows));
  }

  /**
   * Returns the hard range of a quantity in the missing partitions, given its range in any rows.
   */
  Range getHardRange(BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    Range total = rangeOfRows.apply(missingSummary, Extent.TOTAL);
    if (namedKeyCounts == null) {
      return total;
    }
    int keyCount = missing.stream().map(partition -> namedKeyCounts[partition]).sum();
    return total.intersectRange(
        rangeOfRows.apply(missingSummary, Extent.ROOT_KEY).scaleRange(keyCount));
  }

  /** Weights the outlier units, or else the others, to stand for {@code represented}. */
  private UnitWeights computeWeights(
      Covariate covariate, boolean selectsOutliers, BitSet represented) {
    double[] values = source.getProfile().getDistribution(covariate).values();
    int unitCount = 0;
    double sum = 0;
    double squares = 0;
    for (SamplingUnit unit : units) {
      if (outliers.get(unit.partitionIndex()) == selectsOutliers) {
        double value = values[unit.partitionIndex()] * unit.bucketCount() / Buckets.COUNT;
        unitCount++;
        sum += value;
        squares += value * value;
      }
    }
    if (sum <= 0 || namedKeyCounts != null) {
      return new UnitWeights(unitCount, sum, squares, 0, 0, 0);
    }
    return new UnitWeights(
        unitCount,
        sum,
        squares,
        sumMissing(values, represented) / sum,
        sumCutOff(values) / sum,
        (double) countMissingBuckets(represented) / Buckets.COUNT / bucketCounts.length);
  }

  /** Hard bounds replace the estimate of all that a cut-off partition lacks. */
  private double sumCutOff(double[] values) {
    return representsCutOffPartitions
        ? cutOff.stream()
            .mapToDouble(index -> values[index] * countCutOffBuckets(index) / Buckets.COUNT)
            .sum()
        : sumMissing(values, cutOff);
  }

  private double sumMissing(double[] values, BitSet partitions) {
    return partitions.stream()
        .mapToDouble(index -> values[index] * (Buckets.COUNT - bucketCounts[index]) / Buckets.COUNT)
        .sum();
  }

  private static BitSet subtractSets(BitSet set, BitSet removed) {
    BitSet difference = (BitSet) set.clone();
    difference.andNot(removed);
    return difference;
  }
}
