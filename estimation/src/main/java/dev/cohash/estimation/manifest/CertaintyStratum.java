package dev.cohash.estimation.manifest;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the partitions with the largest families or the most extreme values, which a planned
 * sample includes in place of random ones. The allowance for unseen rows then depends only on the
 * others.
 *
 * @param sampleSize the partition count of the sample, including the stratum
 */
public record CertaintyStratum(RowSource source, int sampleSize) {
  /**
   * Unless further outliers are added, the random part keeps three quarters of the sample, so its
   * margins grow by at most a sixth.
   */
  private static final double MAX_SAMPLE_SHARE = 0.25;

  /** Returns the stratum for {@code calls}, none of which needs every value. */
  public BitSet selectPartitions(List<AggregateCall> calls) {
    // The counted partitions of the stratum and the counted outliers together estimate the missing
    // outliers. Any stratum that omits an outlier would therefore bias totals.
    BitSet outliers = findOutliers(calls);
    if (sampleSize >= getPartitionCount() || outliers.cardinality() > getMaxCount()) {
      return new BitSet();
    }
    BitSet selected =
        selectLargestFamilies(source.getProfile().rankFamilies(findCovariates(calls)));
    List<AggregateCall> extremes =
        calls.stream()
            .filter(
                call ->
                    ExtremeCalls.isExtreme(call)
                        && source.getFacts().inlineProjections(call.arguments().getFirst())
                            instanceof Variable)
            .toList();
    int spareCount = getMaxCount() - selected.cardinality();
    extremes.forEach(call -> selected.or(selectExtremes(call, spareCount / extremes.size())));
    if (!selected.isEmpty()) {
      selected.or(outliers);
    }
    return selected;
  }

  /** Returns the outlier partitions of the totals among {@code calls}. */
  private BitSet findOutliers(List<AggregateCall> calls) {
    if (calls.stream().allMatch(ExtremeCalls::isExtreme)) {
      return new BitSet();
    }
    return source.findOutliers(
        calls.stream()
            .filter(call -> call.function() == AggregateFunction.SUM)
            .map(call -> call.arguments().getFirst())
            .toList());
  }

  private int getPartitionCount() {
    return source.getManifest().partitions().size();
  }

  private int getMaxCount() {
    return (int) (MAX_SAMPLE_SHARE * sampleSize);
  }

  /** Returns the sizes of anything that {@code calls} add up. */
  private Set<Covariate> findCovariates(List<AggregateCall> calls) {
    return calls.stream()
        .flatMap(
            call ->
                switch (call.function()) {
                  case SUM -> source.findCovariates(call.arguments().getFirst()).stream();
                  case COUNT -> source.findCovariates(DoubleExpressions.ONE).stream();
                  default -> Stream.<Covariate>empty();
                })
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns up to {@code maxCount} partitions whose values are more extreme than those of all
   * others.
   */
  private BitSet selectExtremes(AggregateCall call, int maxCount) {
    double sign = call.function() == AggregateFunction.MAX ? 1 : -1;
    double[] limits = new double[getPartitionCount()];
    Arrays.setAll(
        limits,
        partition ->
            source
                .getRange(call.arguments().getFirst(), source.getProfile().getSummary(partition))
                .scaleRange(sign)
                .high());
    RankedValues ranking = new RankedValues(limits);
    BitSet selected = new BitSet();
    IntStream.range(0, maxCount)
        .map(ranking::getPartition)
        .filter(partition -> limits[partition] > limits[ranking.getPartition(maxCount)])
        .forEach(selected::set);
    return selected;
  }

  /** Returns no partition unless the allowance shrinks by more than the random part may. */
  private BitSet selectLargestFamilies(RankedValues familySizes) {
    double[] sortedSizes = new double[getPartitionCount()];
    Arrays.setAll(
        sortedSizes, position -> familySizes.getValues()[familySizes.getPartition(position)]);
    int bestCount = 0;
    double bestAllowance = (1 - MAX_SAMPLE_SHARE) * predictAllowance(sortedSizes, 0);
    for (int count = (int) (MAX_SAMPLE_SHARE * sampleSize); count > 0; count /= 2) {
      double allowance = predictAllowance(sortedSizes, count);
      if (allowance < bestAllowance) {
        bestAllowance = allowance;
        bestCount = count;
      }
    }
    BitSet selected = new BitSet();
    IntStream.range(0, bestCount).map(familySizes::getPartition).forEach(selected::set);
    return selected;
  }

  /**
   * Sums the largest families outside a stratum of {@code count} that are too often all missing.
   */
  private double predictAllowance(double[] sortedSizes, int count) {
    double missingShare = (double) (sortedSizes.length - sampleSize) / (sortedSizes.length - count);
    double allowance = 0;
    int familyCount = ScoreInterval.countJointlyMissing(missingShare, BoundingContext.ERROR_RATE);
    for (int index = 0;
        index < familyCount && count + index / missingShare < sortedSizes.length;
        index++) {
      allowance += sortedSizes[count + (int) (index / missingShare)];
    }
    return allowance;
  }
}
