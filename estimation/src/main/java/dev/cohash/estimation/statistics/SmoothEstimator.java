package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.Range;
import java.util.List;

/**
 * Estimates a smooth function of several totals by linearization: its error is that of the total of
 * one combined value per partition, whose weights are the function's derivatives. Not thread-safe.
 */
final class SmoothEstimator {
  private final SmoothFunction function;
  private final List<TotalEstimator> totals;
  private final double[][][] products;
  private final PartitionSample sample;
  private final double[] point;
  private final double[] gradient;
  private final boolean hasSignedInput;

  /**
   * @param totals one per input of {@code function}, all with the same covariate
   * @param products for inputs i &lt; j, at [j][i], the sums of the products of their values
   */
  SmoothEstimator(
      SmoothFunction function,
      List<TotalEstimator> totals,
      double[][][] products,
      PartitionSample sample) {
    this.function = function;
    this.totals = totals;
    this.products = products;
    this.sample = sample;
    point = new double[totals.size()];
    gradient = new double[totals.size()];
    hasSignedInput =
        totals.stream()
            .map(total -> total.getProfile().typicalFamily())
            .anyMatch(family -> family.low() < 0 && family.high() > 0);
  }

  /** Returns the value at the estimated totals, which are not rounded to their types. */
  double computeEstimate(int group) {
    for (int index = 0; index < point.length; index++) {
      point[index] = totals.get(index).getEstimate(group);
    }
    function.evaluateAt(point);
    return function.getValue(function.getResultStep());
  }

  /** Returns the interval, or an unbounded one where the function is far from linear. */
  Range computeInterval(int group, ScoreInterval interval) {
    double estimate = computeEstimate(group);
    if (!sample.isRepresentative()) {
      return Range.UNBOUNDED;
    }
    for (int divisor : function.getDivisorSteps()) {
      if (hasSignedInput || function.containsDifference(divisor)) {
        Range range =
            computeMargins(group, divisor, interval).addOffset(function.getValue(divisor));
        if (range.low() <= 0 && range.high() >= 0) {
          return Range.UNBOUNDED;
        }
      }
    }
    double resolution = Math.max(Math.abs(estimate), 1e-3) * 1e-11;
    return computeMargins(group, function.getResultStep(), interval)
        .spanRange(new Range(-resolution, resolution))
        .addOffset(estimate);
  }

  private Range computeMargins(int group, int step, ScoreInterval interval) {
    function.computeGradient(step, gradient);
    PartitionSample.Weights weights = totals.getFirst().getWeights();
    double total = 0;
    double squares = 0;
    double absoluteSquares = 0;
    double covariateProducts = 0;
    double maxEffectiveCount = 1;
    double minEffectiveCount = Double.POSITIVE_INFINITY;
    double contributorCount = 0;
    Range allowance = Range.ZERO;
    for (int index = 0; index < gradient.length; index++) {
      TotalEstimator input = totals.get(index);
      double slope = gradient[index];
      total += slope * input.getScaledTotal(group);
      covariateProducts += slope * input.getCovariateProducts(group);
      absoluteSquares += slope * slope * input.getSquares(group);
      for (int other = 0; other < index; other++) {
        squares += 2 * slope * gradient[other] * products[index][other][group];
      }
      maxEffectiveCount = Math.max(maxEffectiveCount, input.getEffectiveCount(group));
      minEffectiveCount = Math.min(minEffectiveCount, Math.max(1, input.getEffectiveCount(group)));
      contributorCount = Math.max(contributorCount, input.getContributorCount(group));
      allowance = allowance.addRange(input.getAllowance(group).scaleRange(slope));
    }
    squares = Math.max(squares + absoluteSquares, absoluteSquares * 1e-15);
    // Fitting the function to the same partitions costs a degree of freedom.
    double degrees =
        Math.max(
            1,
            Math.min(Math.max(maxEffectiveCount, contributorCount / 2), weights.partitionCount())
                - 1);
    double residualSquares =
        TotalEstimator.computeResidualSquares(weights, total, squares, covariateProducts)
            * (degrees + 1)
            / degrees;
    double typicalResidual = Math.sqrt(residualSquares / maxEffectiveCount);
    Range jumps =
        getPrior(group, maxEffectiveCount, minEffectiveCount)
            .spanRange(new Range(-typicalResidual, typicalResidual));
    double typicalStep = Math.sqrt(residualSquares / minEffectiveCount);
    return interval
        .computeMargins(
            weights.ratio(),
            new ScoreInterval.Evidence(
                residualSquares, degrees, contributorCount, jumps, typicalStep))
        .addRange(allowance);
  }

  /** Returns the effect of one unseen contribution of typical size but with extreme values. */
  private Range getPrior(int group, double maxEffectiveCount, double minEffectiveCount) {
    double rowCount = 1;
    Range rowEffect = Range.ZERO;
    for (int index = 0; index < gradient.length; index++) {
      TotalEstimator input = totals.get(index);
      Range rowRange = input.getProfile().rowRange();
      if (!Double.isFinite(rowRange.getMagnitude())) {
        double largest = 10 * Math.sqrt(input.getSquares(group) / maxEffectiveCount);
        rowRange = largest == 0 ? rowRange : rowRange.intersectRange(new Range(-largest, largest));
      } else if (rowRange.getMagnitude() > 0) {
        rowCount =
            Math.max(
                rowCount,
                Math.abs(input.getScaledTotal(group))
                    / maxEffectiveCount
                    / rowRange.getMagnitude());
      }
      rowEffect = rowEffect.addRange(rowRange.scaleRange(gradient[index]));
    }
    return rowEffect.spanRange(Range.ZERO).scaleRange(rowCount / minEffectiveCount);
  }
}
