package dev.cohash.estimation.bounds.relation;

import dev.cohash.estimation.bounds.value.Range;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.jspecify.annotations.Nullable;

/**
 * The margins of an estimated total at one error rate; docs/internals/estimation.md derives each
 * term.
 */
public final class ScoreInterval {
  /**
   * The part of the error rate that unseen contributions may add on one side. At 5% that is 1.6%,
   * which keeps the least favorable data above the promised coverage of 93%.
   */
  private static final double UNSEEN_SHARE = 0.32;

  /** Student's distribution hardly changes beyond this many degrees of freedom. */
  private static final int MAX_DEGREES = 200;

  private static final NormalDistribution NORMAL = NormalDistribution.of(0, 1);

  private final double errorRate;
  private final double samplingErrorRate;
  private final double unseenErrorRate;
  private final int rareEventCount;
  private final long maxSharingCount;
  private final double normalQuantile;
  private final double[] quantiles = new double[MAX_DEGREES + 1];

  /** By level, for weights up to that of the next level. */
  private final List<MixtureMargin> mixtures;

  public ScoreInterval(double errorRate) {
    this(errorRate, errorRate, errorRate, 1, Long.MAX_VALUE);
  }

  private ScoreInterval(
      double errorRate,
      double samplingErrorRate,
      double unseenErrorRate,
      int rareEventCount,
      long maxSharingCount) {
    this.unseenErrorRate = unseenErrorRate;
    this.maxSharingCount = maxSharingCount;
    this.rareEventCount = rareEventCount;
    this.errorRate = errorRate;
    this.samplingErrorRate = samplingErrorRate;
    normalQuantile = NORMAL.inverseSurvivalProbability(samplingErrorRate / 2);
    mixtures =
        IntStream.iterate(0, level -> getLevelWeight(level) < 1, level -> level + 1)
            .mapToObj(
                level ->
                    new MixtureMargin(
                        Math.min(1, getLevelWeight(level + 1)),
                        samplingErrorRate / 2,
                        samplingErrorRate / 2 + getLevelWeight(0)))
            .toList();
  }

  /** Returns intervals at the error rate of {@code context}, or null if it requires hard bounds. */
  public static @Nullable ScoreInterval createInterval(BoundingContext context) {
    return context.requiresHardBounds()
        ? null
        : new ScoreInterval(
            context.getErrorRate(),
            context.getSamplingErrorRate(),
            context.getUnseenErrorRate(),
            context.countRareEvents(),
            context.getMaxSharingCount());
  }

  /** Returns intervals of which only one has to hold, at the whole error rate. */
  public ScoreInterval createIndividualInterval() {
    return new ScoreInterval(errorRate, errorRate, errorRate, 1, maxSharingCount);
  }

  /**
   * Returns intervals for the groups that a selection among {@code groupCount} truly includes.
   * Those are a fixed set, so they get the error rate from before the selection lowered it.
   */
  public ScoreInterval createUnselectedInterval(int groupCount) {
    double rate = BoundingContext.ERROR_RATE;
    long selectedCount = Math.clamp(Math.round(groupCount * errorRate / rate), 1, maxSharingCount);
    return new ScoreInterval(rate, rate, rate, rareEventCount, selectedCount);
  }

  /**
   * Returns among how many of {@code groupCount} groups the risk of an unseen root key is divided;
   * see {@link BoundingContext#getMaxSharingCount}.
   */
  public int countSharingGroups(int groupCount) {
    return (int) Math.min(groupCount, maxSharingCount);
  }

  /** Returns whether the intervals of many groups must all hold together. */
  public boolean isSimultaneous() {
    return samplingErrorRate < errorRate;
  }

  /** Returns whether an event is too rare for the interval to have to allow for it. */
  public boolean isRare(double probability) {
    return getRareEventWeight(probability) < 1;
  }

  /**
   * Returns the share of the effect of a rare event that each term of a sum must allow for. By
   * Markov's inequality, it is then rare that all the events together exceed the allowance.
   */
  public double getRareEventWeight(double probability) {
    return Math.min(
        1, rareEventCount * probability / (BoundingContext.RARE_EVENT_SHARE * samplingErrorRate));
  }

  public double getQuantile(double degrees) {
    int index = (int) Math.clamp(degrees, 1, MAX_DEGREES);
    if (quantiles[index] == 0) {
      quantiles[index] = TDistribution.of(index).inverseSurvivalProbability(samplingErrorRate / 2);
    }
    return quantiles[index];
  }

  public int getLevelCount() {
    return mixtures.size();
  }

  /** Returns a weight for an unseen amount. One below that of level 0 is ignored. */
  public double getLevelWeight(int level) {
    return UNSEEN_SHARE * unseenErrorRate * Math.pow(2, level / 2.0);
  }

  /** Returns the most given root keys that are all missing too often for {@code errorRate}. */
  public static int countJointlyMissing(double missingShare, double errorRate) {
    return missingShare < 1
        ? (int) (Math.log(UNSEEN_SHARE * errorRate) / Math.log(missingShare))
        : Integer.MAX_VALUE;
  }

  /** As the static overload, at the error rate of this interval's unseen amounts. */
  public int countJointlyMissing(double missingShare) {
    return countJointlyMissing(missingShare, unseenErrorRate);
  }

  /**
   * Returns one margin for the sampling error. If the truth is higher than the estimate by h, more
   * contributions are missing than the sample suggests, and so more variance: {@code h² = t²V +
   * z²·r·w·h}. Half a step is added, since a total of few contributions is not continuous. Further
   * in the tail, several such contributions are missing together: (z² − 1)/6 of them
   * (Cornish-Fisher).
   *
   * @param ratio r, the missing size per counted size
   * @param squares the sum of the squared residuals of the counted units
   * @param skewSize w, the size of the contributions that skew the error to this side
   * @param stepSize the size of the largest contribution on this side
   */
  public double computeMargin(
      double ratio, double squares, double degrees, double skewSize, double stepSize) {
    double variance = ratio * (1 + ratio) * squares;
    double shift = normalQuantile * normalQuantile * ratio * skewSize / 2;
    double quantile = getQuantile(degrees);
    // By Chebyshev's inequality, a larger step is rarer than the error rate.
    double step = Math.min(stepSize, Math.sqrt(Math.min(squares, variance / samplingErrorRate)));
    double stepCount = Math.max(0.5, (normalQuantile * normalQuantile - 1) / 6);
    return shift
        + Math.sqrt(shift * shift + quantile * quantile * variance)
        + stepCount * step / (1 + ratio);
  }

  /** Widens sampling {@code margins} for the unseen amount of each level. */
  public Range allowForUnseen(Range margins, IntFunction<Range> amounts) {
    Range widened = margins;
    for (int level = 0; level < mixtures.size(); level++) {
      Range amount = amounts.apply(level);
      // The later amounts are no larger, so none matters if this one does not at the last weight.
      if (widened.spanRange(mixtures.getLast().computeMargins(margins, amount)).equals(widened)) {
        break;
      }
      widened = widened.spanRange(mixtures.get(level).computeMargins(margins, amount));
    }
    return widened;
  }

  /**
   * Returns an upper limit of the count in the missing partitions, given {@code seenCount}. A seen
   * count of 0 does not show that the variance is 0.
   */
  public double computeCountLimit(double seenCount, double ratio, double clusterSize) {
    return isRare((seenCount + 1) * ratio)
        ? 0
        : Math.max(
            1,
            seenCount * ratio
                + computeMargin(
                    ratio,
                    Math.max(1, seenCount) * clusterSize,
                    MAX_DEGREES,
                    clusterSize,
                    clusterSize)
                + 0.5 / (1 + ratio));
  }
}
