package dev.cohash.estimation.bounds.relation;

import dev.cohash.estimation.bounds.value.Range;
import org.apache.commons.statistics.distribution.NormalDistribution;

/**
 * One side of an interval whose error is normal with deviation σ, and in the share w of the
 * intervals also has an unseen amount A. A margin h then misses at the rate {@code (1 − w)·Q(h/σ) +
 * w·Q((h − A)/σ)}, where Q is the normal tail. What a wider margin saves of the first term may be
 * spent on the second.
 */
final class MixtureMargin {
  /** The first term is tried at its nominal rate, and at rates that are each √2 times lower. */
  private static final int DIVISION_COUNT = 8;

  private static final NormalDistribution NORMAL = NormalDistribution.of(0, 1);

  /** By division of the miss rate, the least h and h − A, in sampling margins. */
  private final double[] ordinaryFactors = new double[DIVISION_COUNT];

  private final double[] affectedFactors = new double[DIVISION_COUNT];

  /**
   * @param weight w
   * @param samplingRate the miss rate of the sampling margin without an unseen amount
   * @param maxRate the limit of the combined miss rate
   */
  MixtureMargin(double weight, double samplingRate, double maxRate) {
    double quantile = NORMAL.inverseSurvivalProbability(samplingRate);
    for (int index = 0; index < DIVISION_COUNT; index++) {
      double ordinaryRate = samplingRate * Math.pow(2, -index / 2.0);
      double affectedRate = Math.min(1, (maxRate - (1 - weight) * ordinaryRate) / weight);
      ordinaryFactors[index] = NORMAL.inverseSurvivalProbability(ordinaryRate) / quantile;
      affectedFactors[index] = NORMAL.inverseSurvivalProbability(affectedRate) / quantile;
    }
  }

  /** Returns {@link #computeMargin} for both sides. */
  Range computeMargins(Range samplingMargins, Range amount) {
    return new Range(
        -computeMargin(-samplingMargins.low(), -amount.low()),
        computeMargin(samplingMargins.high(), amount.high()));
  }

  /** Returns h for a sampling margin and an unseen amount, neither of which is negative. */
  double computeMargin(double samplingMargin, double amount) {
    if (samplingMargin == 0 || Double.isInfinite(samplingMargin)) {
      return samplingMargin + amount;
    }
    double margin = Double.POSITIVE_INFINITY;
    for (int index = 0; index < DIVISION_COUNT; index++) {
      double affected =
          Double.isFinite(affectedFactors[index])
              ? amount + affectedFactors[index] * samplingMargin
              : 0;
      margin = Math.min(margin, Math.max(ordinaryFactors[index] * samplingMargin, affected));
    }
    return margin;
  }
}
