package dev.cohash.estimation.statistics;

import com.google.common.collect.Iterables;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Estimates a smooth function of totals, or one total. The error of the estimate is that of a
 * linear combination: of the totals, weighted by the function's derivatives, and of the covariate,
 * weighted by minus the slope of their sum. Not thread-safe.
 */
final class FunctionEstimator {
  /** The standard deviations by which a cut-off partition may exceed the mean. */
  private static final double CUT_OFF_DEVIATIONS = 4;

  /** The relative error that evaluating the function in doubles may cause. */
  private static final double ROUNDING_ERROR = 1e-11;

  /** The first-order margins of one step of the function, at the estimated totals of a group. */
  private interface StepMargins {
    Range computeMargins(int group, int step);
  }

  private final SmoothFunction function;
  private final List<SampledTotal> totals;
  private final double[][][] products;
  private final PartitionSample sample;
  private final UnitWeights weights;
  private final double[] point;

  /** One per total, and then one for the covariate. */
  private final double[] coefficients;

  /** The sum of the scaled totals, and of the squared residuals, under {@link #coefficients}. */
  private double combinedTotal;

  private double residualSquares;

  /**
   * @param totals one per input of {@code function}, all with the same covariate
   * @param products for inputs i &lt; j, at [j][i], the sums of the products of their values
   */
  FunctionEstimator(
      SmoothFunction function,
      List<SampledTotal> totals,
      double[][][] products,
      PartitionSample sample) {
    this.function = function;
    this.totals = totals;
    this.products = products;
    this.sample = sample;
    weights = sample.getWeights(totals.getFirst().getCovariate());
    point = new double[totals.size()];
    coefficients = new double[totals.size() + 1];
  }

  /** Returns the value at the estimated totals, which are neither rounded nor clamped. */
  double computeEstimate(int group) {
    return evaluateTotals(total -> total.getEstimate(group));
  }

  /** Returns the value that an answer shows; see {@link SampledTotal#getStratifiedEstimate}. */
  double computeStratifiedEstimate(int group) {
    return evaluateTotals(total -> total.getStratifiedEstimate(group));
  }

  /** Returns the standard error of the last result of {@link #computeEstimate}. */
  double computeStandardError(int group) {
    linearizeStep(group, function.getResultStep());
    return Math.sqrt(weights.ratio() * (1 + weights.ratio()) * residualSquares);
  }

  /**
   * Returns how many times as much as its linearization the last result of {@link #computeEstimate}
   * may change without one unit: 1 / (1 − w) for the largest share w that a unit has of a divisor.
   */
  double computeDivisorCurvature(int group) {
    double curvature = 1;
    for (int divisor : function.getDivisorSteps()) {
      function.computeGradient(divisor, coefficients);
      for (int index = 0; index < point.length; index++) {
        double share = totals.get(index).getLargestShare(group);
        // Without its only unit a divisor is empty, which replicates draw separately.
        if (coefficients[index] != 0 && share < 1 - ROUNDING_ERROR) {
          curvature = Math.max(curvature, 1 / (1 - share));
        }
      }
    }
    return curvature;
  }

  /**
   * Returns the second-order bias of the last result of {@link #computeEstimate}: minus its
   * covariance with the relative error of each divisor.
   */
  double computeBias(int group) {
    double bias = 0;
    for (int divisor : function.getDivisorSteps()) {
      double term =
          computeCovariance(group, function.getResultStep(), divisor) / function.getValue(divisor);
      bias -= Double.isFinite(term) ? term : 0;
    }
    return bias;
  }

  /**
   * Returns the interval of each group, which is unbounded where the function is far from linear.
   *
   * @param supports for each group, the number of units in which it was seen
   * @param isSummedAgain whether the bounds of several groups will be added up
   */
  IntFunction<Range> createIntervals(
      ScoreInterval interval, double[] supports, boolean isSummedAgain) {
    if (!sample.isRepresentative() || weights.sum() <= 0) {
      return _ -> Range.UNBOUNDED;
    }
    TotalBounds covariate = TotalBounds.getBounds(totals.getFirst().getCovariate(), sample);
    List<UnseenAllowance> allowances = new ArrayList<>();
    totals.forEach(total -> allowances.add(total.createAllowance(interval)));
    // A root key adds to one group, but through the covariate it inflates the estimates of all.
    allowances.add(
        new UnseenAllowance(covariate, sample.getRowWeights(), 1, new double[0], interval));
    Range[][] amountsByLevel = new Range[interval.getLevelCount()][];
    Arrays.setAll(
        amountsByLevel,
        level ->
            allowances.stream().map(allowance -> allowance.getAmount(level)).toArray(Range[]::new));
    Range covariateStep = covariate.sumLargestContributions(1);
    // Missing root keys that are large but add nothing to a divisor make up this share of it.
    double inflatedShare =
        Math.min(
            weights.getMissingSizeShare(),
            allowances.getLast().getLargestAmount().getMagnitude()
                / (weights.sum() * (1 + weights.ratio())));
    Range[] stratumLimits =
        Stream.concat(totals.stream().map(SampledTotal::getBounds), Stream.of(covariate))
            .map(TotalBounds::getMissingStratumRange)
            .toArray(Range[]::new);
    boolean lacksStratum = sample.getMissingStratumShare() > 0;
    boolean hasMissingOutliers = !sample.getMissingOutliers().isEmpty();
    StepMargins stepMargins =
        (group, step) -> {
          linearizeStep(group, step);
          // What is rare in each group is not rare in their sum.
          boolean isLikelyComplete =
              !isSummedAgain && interval.isRare(estimateMissingContributors(supports[group]));
          Range margins =
              isLikelyComplete
                  ? Range.ZERO.spanValue(computeSeenOffset(group, step))
                  : computeSamplingMargins(group, covariateStep, interval);
          return interval
              .allowForUnseen(margins, level -> combineRanges(amountsByLevel[level]))
              .addRange(computeCutOffMargins().scaleRange(sample.getCutOffWeight()))
              .addRange(
                  lacksStratum
                      ? computeStratumMargins(group, stratumLimits, interval)
                      : Range.ZERO);
        };
    return group -> {
      double estimate = computeEstimate(group);
      double leverage = computeLeverage(group, inflatedShare, interval);
      if (!Double.isFinite(leverage)) {
        return Range.UNBOUNDED;
      }
      double remainder = computeRemainder(group, stepMargins);
      // Only the hard bounds may have no width.
      double resolution =
          Math.max(ValueEncoding.getMinimumMargin(estimate), ROUNDING_ERROR * Math.abs(estimate));
      return stepMargins
          .computeMargins(group, function.getResultStep())
          .addRange(new Range(-remainder, remainder))
          .scaleRange(leverage)
          .addRange(new Range(-resolution, resolution))
          .addOffset(estimate)
          .spanValue(hasMissingOutliers ? computeStratifiedEstimate(group) : estimate);
    };
  }

  /** Returns what {@code step} gains from the estimated totals to the seen ones. */
  private double computeSeenOffset(int group, int step) {
    evaluateTotals(total -> total.getSeenTotal(group));
    double seenValue = function.getValue(step);
    computeEstimate(group);
    return seenValue - function.getValue(step);
  }

  /**
   * Returns the second-order margin of the last result of {@link #computeEstimate}. The gradient of
   * a product vanishes where both factors are near 0, and the product of their errors remains. It
   * applies to both sides, since the same errors also move the gradient.
   */
  private double computeRemainder(int group, StepMargins margins) {
    double remainder = 0;
    for (SmoothFunction.Product product : function.getProducts()) {
      if (hasSignedFactors(product)) {
        double leftError = margins.computeMargins(group, product.left()).getMagnitude();
        double rightError = margins.computeMargins(group, product.right()).getMagnitude();
        remainder +=
            Math.abs(computeWeight(product))
                * function.computeRemainder(product, leftError, rightError);
      }
    }
    return remainder;
  }

  /**
   * Returns the support that products of factors which may be near 0 give the last evaluated
   * result. Each is biased by the covariance of its factors. Their bias may be as large a share of
   * the result as that of a square whose base is just precise enough, or negligible for its error.
   */
  private double computeProductSupport(int group) {
    double bias = 0;
    for (SmoothFunction.Product product : function.getProducts()) {
      if (hasSignedFactors(product)) {
        double covariance = computeCovariance(group, product.left(), product.right());
        double error = Math.sqrt(Math.abs(covariance));
        bias +=
            Math.signum(covariance)
                * computeWeight(product)
                * function.computeRemainder(product, error, error);
      }
    }
    if (!(Math.abs(bias) > 0)) {
      return 1;
    }
    double maxBias =
        Math.max(
            Math.pow(SupportThresholds.MAX_RELATIVE_ERROR, 2)
                * Math.abs(function.getValue(function.getResultStep())),
            SupportThresholds.MAX_RELATIVE_BIAS * computeStandardError(group));
    return maxBias < Math.abs(bias) ? maxBias / Math.abs(bias) : 1;
  }

  /** Returns the support that its exponentials and high powers give the last evaluated result. */
  private double computeExponentialSupport(int group) {
    double support = 1;
    for (int step : function.getExponentialSteps()) {
      linearizeStep(group, step);
      double variance = weights.ratio() * (1 + weights.ratio()) * residualSquares;
      double maxVariance =
          SupportThresholds.MAX_LOG_VARIANCE * Math.pow(function.getValue(step), 2);
      if (variance > maxVariance) {
        support = Math.min(support, maxVariance / variance);
      }
    }
    return support;
  }

  private boolean hasSignedFactors(SmoothFunction.Product product) {
    function.computeGradient(product.left(), coefficients);
    if (!mayHaveEitherSign(product.left())) {
      return false;
    }
    function.computeGradient(product.right(), coefficients);
    return mayHaveEitherSign(product.right());
  }

  /** Returns the derivative of the result by {@code product}, at the last evaluated point. */
  private double computeWeight(SmoothFunction.Product product) {
    function.computeGradient(function.getResultStep(), coefficients);
    return function.getAdjoint(product.step());
  }

  /** Returns the covariance of the errors of two steps, or 0 if either has no finite error. */
  private double computeCovariance(int group, int firstStep, int secondStep) {
    linearizeStep(group, firstStep);
    double[] firstGradient = coefficients.clone();
    double firstSquares = residualSquares;
    linearizeStep(group, secondStep);
    // At equal variances, that of their sum shows the covariance without cancellation.
    double scale = Math.sqrt(firstSquares / residualSquares);
    Arrays.setAll(coefficients, index -> firstGradient[index] + scale * coefficients[index]);
    sumResiduals(group);
    double covariance =
        weights.ratio() * (1 + weights.ratio()) * (residualSquares / 2 - firstSquares) / scale;
    return Double.isFinite(covariance) ? covariance : 0;
  }

  /**
   * Returns whether rounding errors are negligible in the variances of the last evaluated result.
   */
  boolean hasSignificantVariances() {
    return function.hasSignificantVariances(
        SupportThresholds.computeMinVarianceShare(weights.unitCount()));
  }

  private double evaluateTotals(ToDoubleFunction<SampledTotal> values) {
    for (int index = 0; index < point.length; index++) {
      point[index] = values.applyAsDouble(totals.get(index));
    }
    return function.evaluateAt(point);
  }

  /** Inverts the occupancy of the units, since a unit may hold several contributors. */
  private double estimateMissingContributors(double support) {
    double occupancy = Math.min(1, support / weights.unitCount());
    double missingShare = sample.getRowWeights().getMissingShare();
    double ratio = Math.max(weights.ratio(), missingShare / (1 - missingShare));
    return (1 - weights.unitCount() * Math.log1p(-occupancy)) * ratio;
  }

  /**
   * Returns the factor by which the error of a quotient grows if a divisor is smaller than its
   * estimate (Fieller), or infinity if a divisor may have either sign.
   */
  private double computeLeverage(int group, double inflatedShare, ScoreInterval interval) {
    double leverage = 1;
    for (int divisor : function.getDivisorSteps()) {
      linearizeStep(group, divisor);
      double relativeMargin =
          interval.computeMargin(weights.ratio(), residualSquares, weights.getDegrees(), 0, 0)
              / Math.abs(function.getValue(divisor));
      if (mayHaveEitherSign(divisor)) {
        // A divisor near 0 exceeds its margin only by an error, so it gets a second margin.
        leverage = Math.max(leverage, 1 / Math.max(0, 1 - 2 * relativeMargin));
      } else if (relativeMargin >= 1 && function.containsDifference(divisor)) {
        return Double.POSITIVE_INFINITY;
      }
      leverage = Math.max(leverage, 1 / (1 - inflatedShare) + relativeMargin);
    }
    return leverage;
  }

  /**
   * Returns the support that the divisors and bases which may be near 0 give the last result of
   * {@link #computeEstimate}. The square that a variance subtracts is only a small part of it.
   */
  double computeOperandSupport(int group) {
    double support = Math.min(computeProductSupport(group), computeExponentialSupport(group));
    List<Integer> bases =
        function.containsDifference(function.getResultStep()) ? List.of() : function.getBaseSteps();
    for (int operand : Iterables.concat(function.getDivisorSteps(), bases)) {
      linearizeStep(group, operand);
      double variance = weights.ratio() * (1 + weights.ratio()) * residualSquares;
      if (variance > 0 && mayHaveEitherSign(operand)) {
        double maxError = SupportThresholds.MAX_RELATIVE_ERROR * function.getValue(operand);
        support = Math.min(support, maxError * maxError / variance);
      }
    }
    return support;
  }

  /**
   * Returns the support that missing outliers leave each group. A lone one is not scaled, so it
   * biases the group that has it by its contribution, and all others by its part of the covariate.
   * The sample does not show which group has it.
   */
  IntToDoubleFunction createOutlierSupports() {
    if (sample.getMissingOutliers().isEmpty() || weights.sum() <= 0) {
      return _ -> 1;
    }
    Range[] amounts = new Range[coefficients.length];
    for (int index = 0; index < point.length; index++) {
      amounts[index] = totals.get(index).getBounds().getLargestMissingOutlier();
    }
    amounts[point.length] =
        TotalBounds.getBounds(totals.getFirst().getCovariate(), sample).getLargestMissingOutlier();
    return group -> {
      double maxBias =
          SupportThresholds.MAX_SELECTION_BIAS * Math.abs(computeStratifiedEstimate(group));
      linearizeStep(group, function.getResultStep());
      double bias = combineRanges(amounts).getMagnitude();
      return bias > maxBias ? maxBias / bias : 1;
    };
  }

  /** {@code step} is the last linearized step. A variance is positive whatever its inputs. */
  private boolean mayHaveEitherSign(int step) {
    return function.isSigned(step)
        || function.addsOppositeSigns(step)
        || (!function.containsDifference(step) && hasSignedInput());
  }

  /** Returns whether a total of the last linearized step has contributions of both signs. */
  private boolean hasSignedInput() {
    for (int index = 0; index < point.length; index++) {
      Range hardRange = totals.get(index).getBounds().getHardRange();
      if (coefficients[index] != 0 && hardRange.low() < 0 && hardRange.high() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Sets the coefficients and their sums for {@code step}, at the last evaluated point. */
  private void linearizeStep(int group, int step) {
    function.computeGradient(step, coefficients);
    sumResiduals(group);
  }

  private void sumResiduals(int group) {
    double squares = 0;
    double crossProducts = 0;
    double covariateProducts = 0;
    combinedTotal = 0;
    for (int index = 0; index < point.length; index++) {
      SampledTotal input = totals.get(index);
      double coefficient = coefficients[index];
      combinedTotal += coefficient * input.getScaledTotal(group);
      covariateProducts += coefficient * input.getCovariateProducts(group);
      squares += coefficient * coefficient * input.getSquares(group);
      for (int other = 0; other < index; other++) {
        crossProducts += 2 * coefficient * coefficients[other] * products[index][other][group];
      }
    }
    coefficients[point.length] = -combinedTotal / weights.sum();
    residualSquares =
        weights.computeResidualSquares(
            combinedTotal, Math.max(squares + crossProducts, Math.ulp(squares)), covariateProducts);
  }

  private Range computeSamplingMargins(int group, Range covariateStep, ScoreInterval interval) {
    Range[] skews = new Range[point.length];
    Range[] steps = new Range[coefficients.length];
    for (int index = 0; index < point.length; index++) {
      skews[index] =
          totals
              .get(index)
              .getSkewRange(group, interval)
              .spanRange(totals.get(index).getRejectedRange(group));
      steps[index] = totals.get(index).getStepRange(group);
    }
    steps[point.length] = covariateStep;
    Range skew = combineRanges(skews);
    Range step = combineRanges(steps);
    double ratio = weights.ratio();
    double degrees = weights.getDegrees();
    return new Range(
        -interval.computeMargin(ratio, residualSquares, degrees, -skew.low(), -step.low()),
        interval.computeMargin(ratio, residualSquares, degrees, skew.high(), step.high()));
  }

  /** {@code limits} has {@link TotalBounds#getMissingStratumRange} for each coefficient. */
  private Range computeStratumMargins(int group, Range[] limits, ScoreInterval interval) {
    return combineRanges(
            totals.stream()
                .map(total -> total.getStratumDeviation(group, interval))
                .toArray(Range[]::new))
        .intersectRange(combineRanges(limits));
  }

  /** A partition may have been cut off because it holds the most matching rows. */
  private Range computeCutOffMargins() {
    if (sample.representsCutOffPartitions()) {
      double margin =
          CUT_OFF_DEVIATIONS
              * Math.sqrt(sample.getCutOffCount() * weights.cutOffRatio() * residualSquares);
      return sample.getCutOffCount() == 0 ? Range.ZERO : new Range(-margin, margin);
    }
    return combineRanges(
            totals.stream().map(total -> total.getBounds().getCutOffRange()).toArray(Range[]::new))
        .addOffset(-weights.cutOffRatio() * combinedTotal)
        .spanRange(Range.ZERO);
  }

  /** Returns the range of the linear combination, given the range of each of its terms. */
  private Range combineRanges(Range[] ranges) {
    double low = 0;
    double high = 0;
    for (int index = 0; index < ranges.length; index++) {
      Range term = ranges[index].scaleRange(coefficients[index]);
      low += term.low();
      high += term.high();
    }
    return new Range(low, high);
  }
}
