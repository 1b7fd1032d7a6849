package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.Arrays;

/** Derives the {@link BoundedValue#support} of totals from the units that contribute to them. */
record ContributorCounts(PartitionSample sample) {
  /**
   * Returns the support of one total in each group. A threshold selects the lucky ones of the
   * groups near it, so the higher one applies only if many groups fail the lower one.
   *
   * @param unitCounts by group, the counted units that contribute to the total
   */
  double[] computeSupports(double[] unitCounts) {
    SupportThresholds thresholds = new SupportThresholds(sample.getRowWeights().getMissingShare());
    double minCount = thresholds.getMinContributorCount();
    if (!(minCount > 1)) {
      return Arrays.stream(unitCounts).map(_ -> 1).toArray();
    }
    double[] counts = Arrays.stream(unitCounts).map(this::estimateContributors).toArray();
    long seenCount = Arrays.stream(counts).filter(count -> count > 0).count();
    long smallCount = Arrays.stream(counts).filter(count -> count > 0 && count < minCount).count();
    double threshold =
        smallCount > GroupSupportEstimator.MAX_UNSEEN_SHARE * (double) seenCount
            ? thresholds.getMinSelectedCount()
            : minCount;
    return Arrays.stream(counts).map(count -> Math.min(1, count / threshold)).toArray();
  }

  /** Inverts the occupancy of the units. A total to which all contribute has no limit. */
  private double estimateContributors(double unitCount) {
    return -sample.getUnitCount() * Math.log1p(-Math.min(1, unitCount / sample.getUnitCount()));
  }
}
