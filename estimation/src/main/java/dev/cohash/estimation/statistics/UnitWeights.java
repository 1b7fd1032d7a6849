package dev.cohash.estimation.statistics;

/**
 * The sums of one covariate x over the sampling units.
 *
 * @param unitCount with {@code sum} and {@code squares}, of the counted units outside outlier
 *     partitions
 * @param ratio the sum over everything that is missing, divided by {@code sum}
 * @param cutOffRatio the part of {@code ratio} that is due to partitions that were cut off
 * @param missingBucketShare the share of all buckets that were not counted
 */
record UnitWeights(
    int unitCount,
    double sum,
    double squares,
    double ratio,
    double cutOffRatio,
    double missingBucketShare) {

  /**
   * Returns an upper limit of the probability that a given root key is missing. The hash makes that
   * the share of the buckets, which is far above that of x if a few large keys were all counted.
   */
  double getMissingShare() {
    return Math.max(missingBucketShare, getMissingSizeShare());
  }

  /** Returns the missing share of x. */
  double getMissingSizeShare() {
    return ratio / (1 + ratio);
  }

  /**
   * Returns the degrees of freedom of the residuals: Kish's effective unit count, less one. There
   * are none if the squares overflow or underflow.
   */
  double getDegrees() {
    double effectiveCount = sum * sum / squares;
    return sum > 0 && Double.isFinite(effectiveCount) ? effectiveCount - 1 + 1e-9 : 0;
  }

  /** Returns whether there are enough units to estimate both a slope and its residuals. */
  boolean hasResiduals() {
    return getDegrees() >= 1;
  }

  /** Returns the factor that makes a sum of squared residuals unbiased. */
  double getBiasCorrection() {
    return 1 + 1 / getDegrees();
  }

  /** Returns the sum of the squared residuals of y around its ratio to x, from Σy, Σy² and Σxy. */
  double computeResidualSquares(double total, double totalSquares, double covariateProducts) {
    if (!hasResiduals()) {
      return totalSquares;
    }
    double slope = total / sum;
    double residualSquares = totalSquares - 2 * slope * covariateProducts + slope * slope * squares;
    return Math.max(residualSquares, Math.ulp(totalSquares)) * getBiasCorrection();
  }
}
