package dev.cohash.estimation.statistics;

/**
 * The distinct values, or the groups, that only the missing units of {@code sample} have.
 *
 * @param singletonCount the values that were seen in one unit
 * @param doubletonCount the values that were seen in two units
 */
record UnseenValues(double singletonCount, double doubletonCount, PartitionSample sample) {
  /** The largest relative bias of a distinct count that is shown. */
  private static final double MAX_BIAS = 0.08;

  /** Chao and Lin's estimator for sampling without replacement, which on average is too low. */
  double estimateCount() {
    double ratio = sample.getRowWeights().ratio();
    return singletonCount == 0 || ratio == 0
        ? 0
        : singletonCount * singletonCount / (2 * doubletonCount + singletonCount / ratio);
  }

  /**
   * The first term of Good and Toulmin's estimator, which on average is too high. If there are rare
   * values at all, it allows for a singleton that chance has left out.
   */
  double estimateMaxCount() {
    return sample.getRowWeights().ratio()
        * (singletonCount + Math.min(1, singletonCount + doubletonCount));
  }

  /**
   * Returns whether the two estimators nearly agree on the count of all values, as they do if most
   * values were seen, or if few repeat. One unit does not show whether they repeat.
   */
  boolean hasSmallBias(double seenCount, double maxUnseenCount) {
    double unitCount = sample.getUnitCount();
    double lowCount =
        new UnseenValues(singletonCount, (doubletonCount + 1) * unitCount / (unitCount - 1), sample)
            .estimateCount();
    // The count is shown as an integer.
    return seenCount + Math.min(lowCount, Math.rint(estimateCount()))
        >= (1 - MAX_BIAS) * (seenCount + Math.min(maxUnseenCount, estimateMaxCount()));
  }
}
