package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Derives the {@link BoundedValue#support} of totals from the units that contribute to them. */
record ContributorCounts(PartitionSample sample) {
  /**
   * Returns the support of one total in each group. A threshold selects the lucky ones of the
   * groups near it, so the higher one applies only if many groups fail the lower one.
   *
   * @param unitCounts by group, the counted units that contribute to the total
   * @param provenCounts by group, the fewest contributors with which the manifest allows the seen
   *     total
   */
  double[] computeSupports(double[] unitCounts, IntToDoubleFunction provenCounts) {
    SupportThresholds thresholds = new SupportThresholds(sample.getRowWeights().getMissingShare());
    double minCount = thresholds.getMinContributorCount();
    if (!(minCount > 1)) {
      return Arrays.stream(unitCounts).map(_ -> 1).toArray();
    }
    // The expected contributors until all units are occupied. Only the manifest can show more.
    double occupyingCount =
        sample.getUnitCount()
            * IntStream.rangeClosed(1, sample.getUnitCount())
                .mapToDouble(count -> 1.0 / count)
                .sum();
    double[] counts =
        IntStream.range(0, unitCounts.length)
            .mapToDouble(
                group ->
                    unitCounts[group] < sample.getUnitCount()
                        ? estimateContributors(unitCounts[group])
                        : Math.max(occupyingCount, provenCounts.applyAsDouble(group)))
            .toArray();
    long seenCount = Arrays.stream(counts).filter(count -> count > 0).count();
    long smallCount = Arrays.stream(counts).filter(count -> count > 0 && count < minCount).count();
    double threshold =
        smallCount > GroupSupportEstimator.MAX_UNSEEN_SHARE * (double) seenCount
            ? thresholds.getMinSelectedCount()
            : minCount;
    return Arrays.stream(counts).map(count -> Math.min(1, count / threshold)).toArray();
  }

  /** Inverts the occupancy of the units. */
  private double estimateContributors(double unitCount) {
    return -sample.getUnitCount() * Math.log1p(-unitCount / sample.getUnitCount());
  }
}
