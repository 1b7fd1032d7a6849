package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.Range;
import java.util.List;

/**
 * Estimates a smooth function of several totals by linearization: its error is that of the total of
 * one combined value per partition, whose weights are the function's derivatives. Not thread-safe.
 */
final class SmoothEstimator {
  /** The standard errors by which a group may be smaller than its estimate. */
  private static final double SIZE_DEVIATIONS = 3;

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

  /**
   * Returns the value at the estimated totals. They are neither rounded nor clamped, because the
   * margins assume that their errors move together.
   */
  double computeEstimate(int group) {
    for (int index = 0; index < point.length; index++) {
      point[index] = totals.get(index).getUnclampedEstimate(group);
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
    Range margins =
        interval.computeMargins(
            weights.ratio(),
            new ScoreInterval.Evidence(
                residualSquares, degrees, contributorCount, jumps, typicalStep));
    if (totals.stream().anyMatch(input -> input.lacksLargeFamily(interval))) {
      margins =
          interval.allowForEvent(
              margins, getFamilyEffect(group, step, minEffectiveCount), weights.getMissingShare());
    }
    return margins.addRange(allowance);
  }

  /**
   * Returns how far {@code step} moves if the group gains any one of the large missing families.
   * That is little for an average, unless the values of the family are unusual.
   */
  private Range getFamilyEffect(int group, int step, double effectiveCount) {
    // A family moves a quotient further if the rest of the group is smaller than its estimate.
    double leverage =
        1
            + SIZE_DEVIATIONS
                * Math.sqrt(totals.getFirst().getWeights().getMissingShare() / effectiveCount);
    double value = function.getValue(step);
    Range effect = Range.ZERO;
    double[] lowPoint = new double[point.length];
    double[] highPoint = new double[point.length];
    for (int family = 0; family < getLargeFamilies(0).size(); family++) {
      double part = 1;
      for (int index = 0; index < point.length; index++) {
        part =
            Math.min(
                part, totals.get(index).getFamilyPart(group, getLargeFamilies(index).get(family)));
      }
      for (int index = 0; index < point.length; index++) {
        Range added = getLargeFamilies(index).get(family).scaleRange(leverage * part);
        // A total of one sign, such as the count, has only one end that differs from zero.
        lowPoint[index] = point[index] + (added.low() < 0 ? added.low() : added.high());
        highPoint[index] = point[index] + (added.high() > 0 ? added.high() : added.low());
      }
      for (double[] moved : List.of(lowPoint, highPoint)) {
        function.evaluateAt(moved);
        double shift = function.getValue(step) - value;
        effect = Double.isFinite(shift) ? effect.spanRange(new Range(shift, shift)) : effect;
      }
    }
    function.evaluateAt(point);
    return effect;
  }

  private List<Range> getLargeFamilies(int inputIndex) {
    return totals.get(inputIndex).getProfile().largeFamilies();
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
