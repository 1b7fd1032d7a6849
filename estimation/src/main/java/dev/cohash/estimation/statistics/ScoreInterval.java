package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.Range;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.jspecify.annotations.Nullable;

/**
 * The margins of an estimated total. If the truth is higher than the estimate by h, the missing
 * partitions hold more contributions than the sample shows, and so more variance. Each margin
 * therefore solves {@code h² = t²(V + r·w·h)}, where V is the observed variance, r the missing
 * share per included share, and w the size of one unseen contribution on that side.
 */
final class ScoreInterval {
  /** The expected number of missing contributions at which half of the extra step remains. */
  private static final double FEW_HITS = 2;

  /** Student's distribution hardly changes beyond this many degrees of freedom. */
  private static final int MAX_DEGREES = 200;

  private static final NormalDistribution NORMAL = NormalDistribution.of(0, 1);

  /**
   * What the included partitions show about one group.
   *
   * @param squares the sum of squared residuals
   * @param contributorCount roughly how many partitions contribute to the group
   * @param jumps the size of one unseen contribution on each side; {@code low} is not positive
   * @param step the size of a typical contribution, since a total changes in whole contributions
   */
  record Evidence(
      double squares, double degrees, double contributorCount, Range jumps, double step) {}

  private final double errorRate;
  private final boolean ignoresRareHits;
  private final double[] quantiles = new double[MAX_DEGREES + 1];

  private ScoreInterval(double errorRate, boolean ignoresRareHits) {
    this.ignoresRareHits = ignoresRareHits;
    this.errorRate = errorRate;
  }

  /** Returns intervals at the error rate of {@code context}, or null if it requires hard bounds. */
  static @Nullable ScoreInterval createInterval(BoundingContext context) {
    return context.requiresHardBounds() ? null : new ScoreInterval(context.getErrorRate(), true);
  }

  /**
   * Returns intervals that may be added up: what is rare in each group is not rare in their sum.
   */
  ScoreInterval allowForRareHits() {
    return new ScoreInterval(errorRate, false);
  }

  /** Returns whether an event is too rare for the interval to have to allow for it. */
  boolean isRare(double probability) {
    return probability < BoundingContext.RARE_EVENT_SHARE * errorRate;
  }

  /**
   * Widens {@code margins} for an event of {@code probability} that shifts the error by {@code
   * shift}. The rarer the event, the less of the ordinary margin has to be added to that shift.
   */
  Range allowForEvent(Range margins, Range shift, double probability) {
    double tail = Math.min(0.5, errorRate / 2 / probability);
    double share = NORMAL.inverseSurvivalProbability(tail) / getLargeSampleQuantile();
    return margins.spanRange(shift.addRange(margins.scaleRange(share)));
  }

  double getQuantile(double degrees) {
    int index = (int) Math.clamp(degrees, 1, MAX_DEGREES);
    if (quantiles[index] == 0) {
      quantiles[index] = TDistribution.of(index).inverseSurvivalProbability(errorRate / 2);
    }
    return quantiles[index];
  }

  double getLargeSampleQuantile() {
    return getQuantile(MAX_DEGREES);
  }

  /** Returns the range of the true total minus its estimate. */
  Range computeMargins(double ratio, Evidence evidence) {
    double hitProbability = (evidence.contributorCount() + 1) * ratio;
    // If no missing partition is likely to contribute, any interval around the seen total covers.
    double scale =
        ignoresRareHits && isRare(hitProbability)
            ? Math.pow(hitProbability / (BoundingContext.RARE_EVENT_SHARE * errorRate), 2)
            : 1;
    return new Range(
            -computeMargin(ratio, evidence, -evidence.jumps().low()),
            computeMargin(ratio, evidence, evidence.jumps().high()))
        .scaleRange(scale);
  }

  /** Returns an upper limit of the count in the missing partitions, given {@code seenCount}. */
  double computeCountLimit(double seenCount, double ratio, double clusterSize) {
    if (isRare((seenCount + 1) * ratio)) {
      return 0;
    }
    Evidence evidence =
        new Evidence(
            seenCount * clusterSize,
            MAX_DEGREES,
            seenCount,
            new Range(0, clusterSize),
            clusterSize);
    return seenCount * ratio + computeMargins(ratio, evidence).high();
  }

  private double computeMargin(double ratio, Evidence evidence, double jump) {
    double quantileSquared = Math.pow(getQuantile(evidence.degrees()), 2);
    double shift = quantileSquared * ratio * jump / 2;
    double variance = ratio * (1 + ratio) * evidence.squares();
    // The fewer contributions are missing, the more their total is as skewed as a single one.
    double stepShare = 0.5 + 0.5 / (1 + evidence.contributorCount() * ratio / FEW_HITS);
    return shift
        + Math.sqrt(shift * shift + quantileSquared * variance)
        + stepShare * evidence.step() / (1 + ratio);
  }
}
