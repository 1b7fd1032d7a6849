package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.MINUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.separateEnds;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds SUM, COUNT, MIN and MAX over uncertain rows, in terms of plain aggregates. It serves both
 * the groups of an Aggregate and the frames of a Window.
 */
public final class Reduction {
  /** Which end of the result a plain aggregate serves. */
  public enum Side {
    ESTIMATE,
    LOW,
    HIGH
  }

  /** Computes plain aggregates. */
  public interface Reducer {
    /** Returns an expression, valid after the reduction, for {@code function(term)}. */
    Expression reduceTerm(AggregateFunction function, Expression term, DataType type, Side side);

    /**
     * Returns whether the rows that satisfy {@code predicate} have enough values of {@code key}.
     */
    default Expression hasMinKeyCount(SampleKey key, Expression predicate) {
      return key.hasMinKeyCount(
          bit ->
              reduceTerm(
                  AggregateFunction.BIT_OR,
                  keepWhere(predicate, bit),
                  DataType.BIGINT,
                  Side.ESTIMATE));
    }
  }

  private static final Literal ANY_ROW = createBigint(1);

  private final Reducer reducer;
  private final RowState state;
  private final List<UnseenRows> unseenRows;

  /** For unseen rows of which a group has at most one, the seen rows that rule it out. */
  private final Map<UnseenRows, Expression> exclusions;

  private final UnsharedUnits unsharedUnits;

  public Reduction(Reducer reducer, RowState state, List<UnseenRows> unseenRows) {
    this(reducer, state, unseenRows, Map.of(), UnsharedUnits.NONE);
  }

  public Reduction(
      Reducer reducer,
      RowState state,
      List<UnseenRows> unseenRows,
      Map<UnseenRows, Expression> exclusions,
      UnsharedUnits unsharedUnits) {
    this.unsharedUnits = unsharedUnits;
    this.exclusions = exclusions;
    this.reducer = reducer;
    this.state = state;
    this.unseenRows = unseenRows;
  }

  /** Returns a reduction for terms whose seen values say nothing about those of unseen matches. */
  Reduction dropWeights() {
    RowState unweighted =
        new RowState(
            state.estimated(),
            state.certain(),
            state.expansionRatio(),
            state.deviationLimit(),
            ONE,
            List.of());
    return new Reduction(reducer, unweighted, unseenRows, exclusions, UnsharedUnits.NONE);
  }

  /** Returns the value that a call aggregates: NULL for the rows that it ignores. */
  public static Expression getAggregatedValue(
      List<Expression> arguments, @Nullable Expression filter) {
    Expression argument = arguments.isEmpty() ? ANY_ROW : arguments.getFirst();
    return filter == null ? argument : keepWhere(filter, argument);
  }

  /** Bounds {@code function(argument)}, where {@code value} describes {@code argument}. */
  public BoundedValue boundCall(
      AggregateFunction function, DataType type, Expression argument, BoundedValue value) {
    Expression estimate =
        reducer.reduceTerm(
            function, keepWhere(state.estimated(), value.estimate()), type, Side.ESTIMATE);
    BoundedValue bounds =
        switch (function) {
          case COUNT -> boundCount(estimate, argument, value);
          case SUM ->
              RoundingErrors.widenSummand(
                  type,
                  boundSum(
                      estimate,
                      RoundingErrors.widenSummand(type, value),
                      rows -> rows.getRange(argument),
                      false));
          case MIN, MAX -> boundExtreme(function, estimate, argument, value);
          default -> boundMember(estimate, argument, value);
        };
    return completeValue(function, bounds, value);
  }

  /** Adds to {@code bounds} whether the result may be NULL, and whether it rests on any row. */
  BoundedValue completeValue(AggregateFunction function, BoundedValue bounds, BoundedValue value) {
    Expression mayBeNull =
        function == AggregateFunction.COUNT
            ? Literal.FALSE
            : negatePredicate(
                holdsForAnyRow(
                    createAnd(state.certain(), negatePredicate(value.isNullPossible())), Side.LOW));
    if (function == AggregateFunction.SUM && !state.deviationLimit().equals(PLUS_INFINITY)) {
      // Any one term may be NULL, but not all of them if the bounds exclude zero.
      mayBeNull =
          createAnd(
              mayBeNull,
              negatePredicate(
                  isTrue(createOr(isLess(ZERO, bounds.low()), isLess(bounds.high(), ZERO)))));
    }
    // An uncertain row may only stand in for unseen matches, and its 0 for their values.
    Expression contributes =
        createAnd(
            state.estimated(),
            function == AggregateFunction.COUNT
                ? negatePredicate(isAbsent(value.estimate()))
                : isNonzero(value.estimate()));
    if (state.isWeighted()
        && (function == AggregateFunction.COUNT || function == AggregateFunction.SUM)) {
      contributes = createAnd(contributes, isNonzero(state.weight()));
    }
    Expression isSeen =
        createAnd(negatePredicate(value.unseen()), createOr(state.certain(), contributes));
    return new BoundedValue(
            bounds.estimate(),
            bounds.low(),
            bounds.high(),
            mayBeNull,
            negatePredicate(holdsForAnyRow(isSeen, Side.ESTIMATE)))
        .replaceSupport(bounds.support());
  }

  /** Marks {@code result} as unseen if a total is, and no seen one is other than 0 or NULL. */
  BoundedValue ignoreEmptyTotals(BoundedValue result, BoundedValue totals) {
    Expression isSeen = createAnd(negatePredicate(totals.unseen()), isNonzero(totals.estimate()));
    Expression isUnseen =
        createAnd(
            holdsForAnyRow(totals.unseen(), Side.ESTIMATE),
            negatePredicate(holdsForAnyRow(isSeen, Side.ESTIMATE)));
    return new BoundedValue(
            result.estimate(),
            result.low(),
            result.high(),
            result.mayBeNull(),
            createOr(result.unseen(), isUnseen))
        .replaceSupport(result.support());
  }

  private static Expression isNonzero(Expression value) {
    return value.type().kind().isNumber()
        ? isTrue(negatePredicate(isEqual(ValueEncoding.encodeExpression(value), ZERO)))
        : negatePredicate(isAbsent(value));
  }

  Expression holdsForAnyRow(Expression predicate, Side side) {
    Expression any = reducer.reduceTerm(AggregateFunction.MAX, predicate, DataType.BOOLEAN, side);
    return isTrue(any);
  }

  /** Bounds a result that lies between the least and the greatest of the values. */
  BoundedValue boundMember(Expression estimate, Expression argument, BoundedValue value) {
    if (ValueEncoding.isOpaque(estimate.type())) {
      return boundOpaque(estimate, value);
    }
    BoundedValue member =
        RoundingErrors.widenUnless(
            createAnd(state.certain(), negatePredicate(value.mayBeNull())), value);
    Expression low = reduceDouble(AggregateFunction.MIN, member.low(), Side.LOW);
    Expression high = reduceDouble(AggregateFunction.MAX, member.high(), Side.HIGH);
    for (UnseenRows rows : unseenRows) {
      BoundedValue unseen = BoundedValue.createInRange(estimate, rows.getRange(argument));
      // An extreme is rarely in a sparse unseen row, unless no value was seen.
      boolean isUnlikely =
          rows.frequency().maxCount() == 0
              || (rows.frequency().isSparse() && rows.frequency().outlierCount() == 0);
      Expression applies =
          createAnd(
              negatePredicate(isExcluded(rows)), isUnlikely ? isAbsent(estimate) : Literal.TRUE);
      low = createLeast(low, keepWhere(applies, unseen.low()));
      high = createGreatest(high, keepWhere(applies, unseen.high()));
    }
    return BoundedValue.createBounded(estimate, low, high);
  }

  /** Bounds a result that is known only if every row and value is. */
  BoundedValue boundOpaque(Expression estimate, BoundedValue value) {
    Expression isUncertain =
        unseenRows.isEmpty()
            ? holdsForAnyRow(
                negatePredicate(createAnd(state.certain(), value.isCertain())), Side.HIGH)
            : Literal.TRUE;
    BoundedValue certain = BoundedValue.createCertain(estimate);
    return certain.replaceBounds(
        selectCase(isUncertain, MINUS_INFINITY, certain.low()),
        selectCase(isUncertain, PLUS_INFINITY, certain.high()));
  }

  private BoundedValue boundExtreme(
      AggregateFunction function, Expression estimate, Expression argument, BoundedValue value) {
    BoundedValue member = boundMember(estimate, argument, value);
    if (ValueEncoding.isOpaque(estimate.type())) {
      return member;
    }
    Expression isCertain = createAnd(state.certain(), negatePredicate(value.mayBeNull()));
    if (function == AggregateFunction.MAX) {
      Expression low = reduceDouble(function, keepWhere(isCertain, value.low()), Side.LOW);
      return member.replaceBounds(createCoalesce(low, member.low()), member.high());
    }
    Expression high = reduceDouble(function, keepWhere(isCertain, value.high()), Side.HIGH);
    return member.replaceBounds(member.low(), createCoalesce(high, member.high()));
  }

  private BoundedValue boundCount(Expression estimate, Expression argument, BoundedValue value) {
    BoundedValue indicator =
        BoundedValue.createBounded(
            selectCase(isAbsent(value.estimate()), ZERO, ONE),
            selectCase(value.isNullPossible(), ZERO, ONE),
            selectCase(isAbsent(value.low()), ZERO, ONE));
    BoundedValue sum =
        boundSum(
            estimate,
            indicator,
            rows -> rows.getRange(argument).isEmpty() ? Range.EMPTY : new Range(0, 1),
            true);
    return sum.replaceBounds(createCoalesce(sum.low(), ZERO), createCoalesce(sum.high(), ZERO));
  }

  private BoundedValue boundSum(
      Expression estimate,
      BoundedValue value,
      Function<UnseenRows, Range> ranges,
      boolean isCount) {
    Expression isCertain = createAnd(state.certain(), negatePredicate(value.mayBeNull()));
    Expression hasBounds = negatePredicate(isAbsent(value.low()));
    BoundedValue terms =
        BoundedValue.createBounded(
            keepWhere(state.estimated(), ValueEncoding.encodeExpression(value.estimate())),
            selectCase(
                isCertain, value.low(), keepWhere(hasBounds, createLeast(value.low(), ZERO))),
            selectCase(
                isCertain, value.high(), keepWhere(hasBounds, createGreatest(value.high(), ZERO))));
    BoundedValue sum =
        BoundedValue.createBounded(estimate, sumTerms(terms, Side.LOW), sumTerms(terms, Side.HIGH));

    Range sampleRange =
        unseenRows.stream()
            .filter(rows -> rows.frequency().isSample())
            .map(ranges)
            .reduce(Range.EMPTY, Range::spanRange);
    if (!sampleRange.isEmpty()) {
      // The estimate is rounded only once, after it is weighted and expanded.
      sum = sum.replaceEstimate(ValueEncoding.encodeExpression(estimate));
    }
    WeightedSum weighted = new WeightedSum(reducer, terms, state, unsharedUnits);
    Expression support = ONE;
    if (state.isWeighted()) {
      terms = terms.replaceEstimate(createProduct(terms.estimate(), state.weight()));

      sum =
          sum.replaceEstimate(
              weighted.computeEstimate(sum.estimate(), terms.estimate(), unseenRows));
      support = weighted.computeSupport(terms.estimate(), unseenRows);
    }
    if (!sampleRange.isEmpty()) {
      sum = expandSample(sum, terms, sampleRange);
      sum = sum.replaceEstimate(ValueEncoding.decodeExpression(sum.estimate(), estimate.type()));
    }
    boolean mayGrow = false;
    for (UnseenRows rows : unseenRows) {
      Range range = ranges.apply(rows);
      if (!range.isEmpty()) {
        Range addition = range.spanRange(Range.ZERO).scaleRange(countAddedRows(rows, isCount));
        BoundedValue added = BoundedValue.createInRange(ZERO, addition);
        if (state.isWeighted()) {
          added = weighted.narrowAddition(added, rows.frequency(), range, state.expansionRatio());
        }
        Expression isExcluded = isExcluded(rows);
        sum =
            sum.replaceBounds(
                createSum(
                    createCoalesce(sum.low(), ZERO), selectCase(isExcluded, ZERO, added.low())),
                createSum(
                    createCoalesce(sum.high(), ZERO), selectCase(isExcluded, ZERO, added.high())));
        mayGrow |=
            !exclusions.containsKey(rows)
                && range.getMagnitude() > 0
                && rows.frequency().maxCount() > 0;
      }
    }
    if (state.isWeighted() || !sampleRange.isEmpty()) {
      sum = confineEstimate(sum);
    }
    sum = sum.replaceSupport(support);
    return mayGrow && !isCount
        ? sum.replaceBounds(sum.low(), separateEnds(sum.low(), sum.high()))
        : sum;
  }

  /**
   * Scaling ignores that the unseen rows may add nothing, and equal bounds vouch for the estimate.
   */
  private static BoundedValue confineEstimate(BoundedValue sum) {
    DataType type = sum.estimate().type();
    Expression encoded = ValueEncoding.encodeExpression(sum.estimate());
    Expression confined = createLeast(createGreatest(encoded, sum.low()), sum.high());
    Expression isOutside =
        isLess(
            createProduct(
                applyFunction(ScalarFunction.ABS, encoded), createDouble(RoundingErrors.SUM_ERROR)),
            applyFunction(ScalarFunction.ABS, createDifference(confined, encoded)));
    return sum.replaceEstimate(
        selectCase(
            createAnd(isOutside, ValueEncoding.isDecodable(confined, type)),
            ValueEncoding.decodeExpression(confined, type),
            sum.estimate()));
  }

  private Expression isExcluded(UnseenRows rows) {
    Expression exclusion = exclusions.get(rows);
    return exclusion == null ? Literal.FALSE : holdsForAnyRow(exclusion, Side.ESTIMATE);
  }

  private double countAddedRows(UnseenRows rows, boolean isCount) {
    UnseenRows.Frequency frequency = rows.frequency();
    if (frequency.isSample()) {
      return frequency.outlierCount();
    }
    if (exclusions.containsKey(rows)) {
      return 1;
    }
    // The range of an unseen group also bounds the total of a few such groups.
    return isCount
        ? frequency.maxCount()
        : Math.min(frequency.maxCount(), 1 + frequency.expectedCount());
  }

  /**
   * Sums one end of {@code terms}. Of the rows with a deviation limit, only so many reach that end.
   */
  private Expression sumTerms(BoundedValue terms, Side side) {
    Expression end = side == Side.LOW ? terms.low() : terms.high();
    if (state.deviationLimit().equals(PLUS_INFINITY)) {
      return reduceDouble(AggregateFunction.SUM, end, side);
    }
    Expression isLimited =
        createAnd(isLess(state.deviationLimit(), PLUS_INFINITY), negatePredicate(isAbsent(end)));
    Expression center = createCoalesce(terms.estimate(), ZERO);
    Expression deviation =
        keepWhere(isLimited, applyFunction(ScalarFunction.ABS, createDifference(end, center)));
    Expression limit =
        reduceDouble(
            AggregateFunction.MAX, keepWhere(isLimited, state.deviationLimit()), Side.HIGH);
    Expression largest = reduceDouble(AggregateFunction.MAX, deviation, Side.HIGH);
    Expression total =
        createLeast(
            reduceDouble(AggregateFunction.SUM, deviation, Side.HIGH),
            selectCase(isEqual(limit, ZERO), ZERO, createProduct(limit, largest)));
    return applyFunction(
        side == Side.LOW ? ScalarFunction.SUBTRACT : ScalarFunction.ADD,
        reduceDouble(AggregateFunction.SUM, selectCase(isLimited, center, end), side),
        createCoalesce(total, ZERO));
  }

  /**
   * Adds the rows of the missing partitions, of which the seen rows are a sample. This is the score
   * interval with the variance of rows that are sampled in clusters of the largest plausible size.
   */
  private BoundedValue expandSample(BoundedValue sum, BoundedValue terms, Range range) {
    double clusterSize = 0;
    double maxRatio = 0;
    for (UnseenRows rows : unseenRows) {
      clusterSize =
          Math.max(clusterSize, rows.frequency().isSample() ? rows.frequency().clusterSize() : 0);
      maxRatio = Math.max(maxRatio, rows.frequency().isSample() ? rows.frequency().ratio() : 0);
    }
    Expression isSampled = isLess(ZERO, state.expansionRatio());
    Expression magnitude =
        keepWhere(
            isSampled,
            createGreatest(applyFunction(ScalarFunction.NEGATE, terms.low()), terms.high()));
    double quantileSquared = BoundingContext.NORMAL_QUANTILE * BoundingContext.NORMAL_QUANTILE;
    Expression squares =
        reduceDouble(AggregateFunction.SUM, createProduct(magnitude, magnitude), Side.HIGH);
    Expression deviation =
        applyFunction(
            ScalarFunction.SQRT,
            createProduct(
                squares, createDouble(quantileSquared * clusterSize * maxRatio * (1 + maxRatio))));
    Expression step =
        createProduct(
            createCoalesce(
                reduceDouble(AggregateFunction.MAX, magnitude, Side.HIGH),
                createDouble(range.getMagnitude())),
            createDouble(clusterSize));
    // By Chebyshev's inequality, a larger step is rarer than the error rate.
    Expression maxStep =
        createQuotient(
            createCoalesce(deviation, ZERO),
            createDouble(Math.sqrt(quantileSquared * BoundingContext.ERROR_RATE)));
    Expression jump =
        createGreatest(
            createProduct(step, createDouble(getStepFactor(maxRatio))),
            createProduct(createLeast(step, maxStep), createDouble(0.5)));
    Expression margin = createSum(createCoalesce(deviation, ZERO), jump);
    Expression lowAddition = createDifference(sumExpansion(terms.low(), Side.LOW), margin);
    Expression highAddition = createSum(sumExpansion(terms.high(), Side.HIGH), margin);
    return BoundedValue.createBounded(
        createSum(sum.estimate(), sumExpansion(terms.estimate(), Side.ESTIMATE)),
        createSum(
            createCoalesce(sum.low(), ZERO),
            range.low() >= 0 ? createGreatest(lowAddition, ZERO) : lowAddition),
        createSum(
            createCoalesce(sum.high(), ZERO),
            range.high() <= 0 ? createLeast(highAddition, ZERO) : highAddition));
  }

  /**
   * Returns how many of its largest contributions a score interval adds for skew and continuity.
   */
  static double getStepFactor(double ratio) {
    return BoundingContext.NORMAL_QUANTILE * BoundingContext.NORMAL_QUANTILE * ratio
        + Math.min(0.5, 10 * ratio);
  }

  private Expression sumExpansion(Expression term, Side side) {
    Expression ratio = state.expansionRatio();
    return createCoalesce(
        reduceDouble(
            AggregateFunction.SUM,
            keepWhere(isLess(ZERO, ratio), createProduct(term, ratio)),
            side),
        ZERO);
  }

  private Expression reduceDouble(AggregateFunction function, Expression term, Side side) {
    return reducer.reduceTerm(function, term, DataType.DOUBLE, side);
  }
}
