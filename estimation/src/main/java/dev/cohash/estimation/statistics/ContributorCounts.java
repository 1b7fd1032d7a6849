package dev.cohash.estimation.statistics;

import com.google.common.math.Quantiles;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Derives the {@link BoundedValue#support} of totals from the units that contribute to them. */
record ContributorCounts(PartitionSample sample) {
  /**
   * Returns the support of one total in each group. A threshold selects the lucky ones of the
   * groups near it, so it is high unless the other groups show that few are near a lower one.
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
    double[] seenCounts = Arrays.stream(counts).filter(count -> count > 0).toArray();
    boolean hasManySmallGroups =
        Arrays.stream(seenCounts).filter(count -> count < minCount).count()
            > GroupSupportEstimator.MAX_UNSEEN_SHARE * seenCounts.length;
    double maxCount = thresholds.getMinSelectedCount();
    // A group of over half of the median size owes it to luck only if the other groups do too.
    double threshold =
        hasManySmallGroups
            ? maxCount
            : seenCounts.length < 2
                ? Math.max(minCount, thresholds.getMinRowCount())
                : Math.clamp(Quantiles.median().compute(seenCounts) / 2, minCount, maxCount);
    // The count of a total that is in every unit is only a lower limit.
    return IntStream.range(0, counts.length)
        .mapToDouble(
            group ->
                counts[group]
                    / (hasManySmallGroups || unitCounts[group] < sample.getUnitCount()
                        ? threshold
                        : minCount))
        .map(support -> Math.min(1, support))
        .toArray();
  }

  /** Inverts the occupancy of the units. */
  private double estimateContributors(double unitCount) {
    return -sample.getUnitCount() * Math.log1p(-unitCount / sample.getUnitCount());
  }
}
