package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.estimation.bounds.aggregate.Reduction.Side;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The parts of a sum that are particular to rows with a {@link RowState#weight}.
 *
 * @param terms what each row adds to the sum, without its weight
 */
record WeightedSum(
    Reduction.Reducer reducer, BoundedValue terms, RowState state, UnsharedUnits unsharedUnits) {

  /** Returns the sum of {@code weightedTerm}, corrected for {@link #unsharedUnits}. */
  static Expression sumWeightedTerm(
      Reduction.Reducer reducer,
      Expression weightedTerm,
      RowState state,
      UnsharedUnits unsharedUnits) {
    return createSum(
        reducer.reduceTerm(AggregateFunction.SUM, weightedTerm, ZERO.type(), Side.ESTIMATE),
        scaleSum(reducer, weightedTerm, state.isSameFamily(), unsharedUnits.correctedRatio()));
  }

  /** Returns {@code factor} times the sum of {@code term} where {@code predicate} holds, or 0. */
  private static Expression scaleSum(
      Reduction.Reducer reducer, Expression term, Expression predicate, Expression factor) {
    if (factor.equals(ZERO) || predicate.equals(Literal.FALSE)) {
      return ZERO;
    }
    Expression sum =
        reducer.reduceTerm(
            AggregateFunction.SUM, keepWhere(predicate, term), ZERO.type(), Side.ESTIMATE);
    return selectCase(
        isEqual(factor, ZERO), ZERO, createProduct(factor, createCoalesce(sum, ZERO)));
  }

  /**
   * Returns the sum of {@code weightedTerm}. If every missing match has a placeholder row, that is
   * limited to the sum of the bounds, so a group without placeholders keeps {@code unweighted}.
   */
  Expression computeEstimate(
      Expression unweighted, Expression weightedTerm, List<UnseenRows> unseenRows) {
    Expression estimate = sumWeightedTerm(reducer, weightedTerm, state, unsharedUnits);
    Expression applies = Expressions.createNot(isAbsent(unweighted));
    if (hasOnlyPlaceholders(unseenRows)) {
      Expression low = sumTerm(terms.low(), Side.ESTIMATE);
      Expression high = sumTerm(terms.high(), Side.ESTIMATE);
      estimate = createLeast(createGreatest(createCoalesce(estimate, ZERO), low), high);
      applies = Expressions.createAnd(applies, isLess(low, high));
    }
    return selectCase(
        Expressions.createAnd(applies, ValueEncoding.isDecodable(estimate, unweighted.type())),
        ValueEncoding.decodeExpression(estimate, unweighted.type()),
        unweighted);
  }

  /**
   * Returns the {@link BoundedValue#support} of the sum of {@code weightedTerm}. A weight is
   * unbiased only together with the samples that lack its key, so a total of few keys is too high
   * wherever it is seen. The result is 0 or 1, since sums that share their keys cannot pool them.
   */
  Expression computeSupport(Expression weightedTerm, List<UnseenRows> unseenRows) {
    Expression contributes = isTrue(Expressions.createNot(isEqual(weightedTerm, ZERO)));
    List<Expression> conditions =
        state.sampleKeys().stream()
            .filter(key -> key.minKeyCount() > 1)
            .map(key -> reducer.hasMinKeyCount(key, contributes))
            .collect(Collectors.toCollection(ArrayList::new));
    Expression bias =
        scaleSum(
            reducer, weightedTerm, state.hasEqualSampleKeys(), unsharedUnits.uncorrectedRatio());
    if (!bias.equals(ZERO)) {
      Expression maxBias =
          createProduct(
              createCoalesce(sumTerm(weightedTerm, Side.ESTIMATE), ZERO),
              createDouble(SupportThresholds.MAX_RELATIVE_BIAS));
      conditions.add(
          isAtMost(
              applyFunction(ScalarFunction.ABS, bias), applyFunction(ScalarFunction.ABS, maxBias)));
    }
    if (conditions.isEmpty()) {
      return ONE;
    }
    // Without a placeholder row, the sum keeps its unweighted value.
    Expression isScaled =
        hasOnlyPlaceholders(unseenRows)
            ? isLess(sumTerm(terms.low(), Side.ESTIMATE), sumTerm(terms.high(), Side.ESTIMATE))
            : Literal.TRUE;
    return selectCase(
        Expressions.createAnd(
            isScaled, Expressions.createNot(isTrue(Expressions.createAnd(conditions)))),
        ZERO,
        ONE);
  }

  /**
   * Narrows {@code addition}, the worst case of the unseen matches, by the seen total of the group.
   *
   * @param range the values of the unseen matches
   */
  BoundedValue narrowAddition(
      BoundedValue addition,
      UnseenRows.Frequency frequency,
      Range range,
      Expression expansionRatio) {
    if (frequency.isSample()
        || !Double.isFinite(frequency.ratio() + frequency.maxCount() + range.getMagnitude())) {
      return addition;
    }
    Expression factor = createSum(ONE, expansionRatio);
    Expression low = addition.low();
    Expression high = addition.high();
    if (range.low() < 0) {
      Expression seen = sumTerm(createProduct(createLeast(terms.low(), ZERO), factor), Side.LOW);
      low =
          createGreatest(
              low, negateValue(boundUnseenTotal(negateValue(seen), frequency, -range.low())));
    }
    if (range.high() > 0) {
      Expression seen =
          sumTerm(createProduct(createGreatest(terms.high(), ZERO), factor), Side.HIGH);
      high = createLeast(high, boundUnseenTotal(seen, frequency, range.high()));
    }
    return addition.replaceBounds(low, high);
  }

  /**
   * The score interval of a total whose contributions are each a whole cluster of maximal values.
   */
  private static Expression boundUnseenTotal(
      Expression seenTotal, UnseenRows.Frequency frequency, double maxValue) {
    Expression total = createGreatest(seenTotal, ZERO);
    double ratio = frequency.ratio();
    double step = frequency.clusterSize() * maxValue;
    double skew = BoundingContext.NORMAL_QUANTILE * BoundingContext.NORMAL_QUANTILE * ratio * step;
    Expression deviation =
        applyFunction(ScalarFunction.SQRT, createProduct(total, createDouble(skew * (1 + ratio))));
    return createSum(
        createSum(createProduct(total, createDouble(ratio)), deviation),
        createDouble(step * Reduction.getStepFactor(ratio) + frequency.outlierCount() * maxValue));
  }

  private static boolean hasOnlyPlaceholders(List<UnseenRows> unseenRows) {
    return unseenRows.stream().allMatch(rows -> rows.frequency().isSample());
  }

  private static Expression negateValue(Expression value) {
    return applyFunction(ScalarFunction.NEGATE, value);
  }

  private Expression sumTerm(Expression term, Side side) {
    return reducer.reduceTerm(AggregateFunction.SUM, term, ZERO.type(), side);
  }
}
