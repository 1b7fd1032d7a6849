package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * What the manifest says about one total in the missing partitions. A <em>contribution</em> is the
 * part of a total that is due to the rows under one root key. Not thread-safe.
 */
final class TotalBounds {
  private final PartitionSample sample;
  private final BiFunction<PartitionSummary, Extent, Range> rangeOfRows;
  private final Range hardRange;
  private final Range cutOffRange;
  private final Supplier<Double> maxSeenContribution;
  private final Range unrepresentedRange;

  /** In descending order of magnitude. */
  private final List<Range> missingStratum;

  /** In descending order of magnitude. */
  private final Supplier<List<Range>> missingOutliers;

  private final Map<Integer, Range> contributionsByRank = new HashMap<>();

  /** {@code sizes} are the statistics that show how many outlying families a partition has. */
  TotalBounds(
      PartitionSample sample,
      Set<Covariate> sizes,
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    this.sample = sample;
    this.rangeOfRows = rangeOfRows;
    hardRange = sample.getHardRange(rangeOfRows);
    maxSeenContribution =
        Suppliers.memoize(
            () -> rangeOfRows.apply(sample.getIncludedSummary(), Extent.ROOT_KEY).getMagnitude());
    cutOffRange =
        sample.getCutOffCount() > 0
            ? rangeOfRows.apply(sample.getCutOffSummary(), Extent.TOTAL)
            : Range.ZERO;
    Range cutOffContributions =
        sample.representsCutOffPartitions() ? sample.sumCutOffFamilies(rangeOfRows) : Range.ZERO;
    unrepresentedRange =
        sample.sumMissingOutliers(rangeOfRows, sizes).addRange(cutOffContributions);
    missingStratum = sortDescending(sample.listMissingStratum(rangeOfRows, sizes));
    missingOutliers =
        Suppliers.memoize(() -> sortDescending(sample.listMissingLoneOutliers(rangeOfRows, sizes)));
  }

  private static List<Range> sortDescending(List<Range> amounts) {
    return amounts.stream()
        .sorted(Comparator.comparingDouble(Range::getMagnitude).reversed())
        .toList();
  }

  /** Returns the bounds of a SUM or COUNT over the plan of {@code sample}. */
  static TotalBounds getBounds(AggregateCall call, PartitionSample sample) {
    RowSource source = sample.getSource();
    boolean isCount = call.function() == AggregateFunction.COUNT;
    Expression filter = call.filter();
    if (filter != null && source.getRange(filter, sample.getMissingSummary()).high() < 1) {
      return sample.getBounds(call, Set.of(), (_, _) -> Range.ZERO);
    }
    return sample.getBounds(
        call,
        source.findCovariates(isCount ? ONE : call.arguments().getFirst()),
        (summary, extent) ->
            isCount && call.distinct()
                ? new Range(
                    0, source.getMaxDistinctCount(call.arguments().getFirst(), summary, extent))
                : source.getSumRange(isCount ? ONE : call.arguments().getFirst(), summary, extent));
  }

  static TotalBounds getBounds(Covariate covariate, PartitionSample sample) {
    return sample.getBounds(covariate, Set.of(covariate), covariate::getRange);
  }

  /** Returns what everything that is missing may add. */
  Range getHardRange() {
    return hardRange;
  }

  /** Returns what any one missing root key, also an outlier, may add. */
  Range getRootKeyRange() {
    return rangeOfRows.apply(sample.getMissingSummary(), Extent.ROOT_KEY);
  }

  /** Returns the fewest counted root keys whose contributions can add up to {@code seenTotal}. */
  double computeMinContributorCount(double seenTotal) {
    double count = Math.abs(seenTotal) / maxSeenContribution.get();
    return Double.isFinite(count) ? count : 0;
  }

  /** Returns what the cut-off partitions may add. */
  Range getCutOffRange() {
    return cutOffRange;
  }

  /**
   * Returns the sum of the contributions that are known to be missing and that no sample
   * represents: the largest of each outlier partition and of each cut-off one. The counted part of
   * the stratum represents its missing part, except for as many of the largest as are too often all
   * missing.
   */
  Range getUnrepresentedRange(ScoreInterval interval) {
    return missingStratum.stream()
        .limit(interval.countJointlyMissing(sample.getMissingStratumShare()))
        .reduce(unrepresentedRange, Range::addRange);
  }

  /** Returns the contribution of the largest missing lone outlier, or zero. */
  Range getLargestMissingOutlier() {
    List<Range> amounts = missingOutliers.get();
    return amounts.isEmpty() ? Range.ZERO : amounts.getFirst();
  }

  /** Returns the sum of the largest contributions of all missing partitions of the stratum. */
  Range getMissingStratumRange() {
    return missingStratum.stream().reduce(Range.ZERO, Range::addRange);
  }

  /**
   * Returns the sum of the {@code count} largest other missing contributions. The manifest has only
   * the largest of each partition, which also stands for those that it may hide.
   */
  Range sumLargestContributions(int count) {
    Range sum = Range.ZERO;
    int summedCount = 0;
    // The contributions change slowly with the rank, so one rank stands for the next few.
    for (int rank = 1; summedCount < count; rank += 1 + rank / 4) {
      int lastCount =
          Math.min(count, countLargerFamilies(rank + 1 + rank / 4, sample.countRankedPartitions()));
      Range contribution =
          contributionsByRank.computeIfAbsent(
              rank, key -> rangeOfRows.apply(sample.getRankedMissingSummary(key), Extent.ROOT_KEY));
      sum = sum.addRange(contribution.scaleRange(lastCount - summedCount));
      summedCount = lastCount;
    }
    return sum.intersectRange(hardRange);
  }

  /**
   * Returns an upper confidence limit of the number of families that exceed the largest one of the
   * partition with {@code rank}. Hashing the families in descending order until that many
   * partitions are occupied takes a sum of geometric counts (the coupon collector's problem).
   */
  private static int countLargerFamilies(int rank, int partitionCount) {
    if (rank > partitionCount) {
      return Integer.MAX_VALUE;
    }
    double mean = 0;
    double variance = 0;
    for (int occupiedCount = 0; occupiedCount < rank; occupiedCount++) {
      double expectedCount = (double) partitionCount / (partitionCount - occupiedCount);
      mean += expectedCount;
      variance += expectedCount * (expectedCount - 1);
    }
    return (int) Math.round(mean + BoundingContext.NORMAL_QUANTILE * Math.sqrt(variance)) - 1;
  }
}
