package dev.cohash.estimation.bounds.value;

/**
 * The fewest seen contributors with which an estimate is nearly unbiased.
 *
 * @param missingShare the probability that a given contributor is missing
 */
public record SupportThresholds(double missingShare) {
  /** The largest relative bias of an estimate that is shown. */
  public static final double MAX_RELATIVE_BIAS = 0.05;

  /** The same for one that is so near its threshold that only half of the samples show it. */
  public static final double MAX_SELECTION_BIAS = 2 * MAX_RELATIVE_BIAS;

  /**
   * The largest relative standard error of such an estimate. One that only the upper half of its
   * samples shows is too high by √(2/π) times that error.
   */
  public static final double MAX_RELATIVE_ERROR = MAX_SELECTION_BIAS / Math.sqrt(2 / Math.PI);

  /**
   * The largest variance of the logarithm of an exponential or a high power that is shown. Such a
   * value is too high by half of that variance.
   */
  public static final double MAX_LOG_VARIANCE = 2 * MAX_RELATIVE_BIAS;

  /** Outside this range of exponents, a power is more convex than a square or a reciprocal. */
  public static final Range LOW_EXPONENTS = new Range(-1, 2);

  /** {@code ratio} is the missing size per counted size. */
  public static SupportThresholds fromRatio(double ratio) {
    return new SupportThresholds(1 - 1 / (1 + ratio));
  }

  /**
   * Returns the least share of (Σx)² at which n·Σx² − (Σx)² is not biased by rounding in doubles.
   * Each of its four factors adds {@code termCount} terms, whose rounding errors are independent.
   */
  public static double computeMinVarianceShare(double termCount) {
    return 4 * Math.sqrt(termCount) * (Math.ulp(1.0) / 2) / MAX_RELATIVE_BIAS;
  }

  /** A spread or quantile of n seen rows has a relative bias near the missing share over n. */
  public double getMinRowCount() {
    return missingShare / MAX_RELATIVE_BIAS;
  }

  /**
   * A total of N contributors is unseen with probability qᴺ, for the missing share q, and where it
   * is seen it is that much too high. n seen contributors stand for N = n / (1 − q).
   */
  public double getMinContributorCount() {
    return Math.log(MAX_RELATIVE_BIAS) * (1 - missingShare) / Math.log(missingShare);
  }

  /** Returns the threshold for groups of all sizes; n contributors have the error √(q/n). */
  public double getMinSelectedCount() {
    return missingShare / (MAX_RELATIVE_ERROR * MAX_RELATIVE_ERROR);
  }

  /**
   * The same in a sample of {@code sampledCount} keys. A count that nearly all of them make up
   * hardly varies.
   */
  public double getMinSelectedCount(double sampledCount) {
    return Math.max(getMinContributorCount(), 1 / (1 / getMinSelectedCount() + 1 / sampledCount));
  }
}
