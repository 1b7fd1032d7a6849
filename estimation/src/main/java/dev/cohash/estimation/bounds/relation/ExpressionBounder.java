package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createNot;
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
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.FunctionBounder;
import dev.cohash.estimation.bounds.value.MonthIntervals;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.SignChanges;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.Truth;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Derives the estimate and the bounds of an expression from those of its variables. */
public final class ExpressionBounder {
  private final Map<Expression, BoundedValue> values;
  private final UnaryOperator<Expression> binder;

  /** For each call that selects a branch, the rows in which the bounds allow several. */
  private final Map<Expression, Expression> undecidedSteps = new HashMap<>();

  /** The products of estimates that {@link #boundProjection} checks for a bias. */
  private final Set<Expression> checkedProducts = new HashSet<>();

  /** For each nonlinear call, its support: 0 where the errors of its operands may bias it. */
  private final Map<Expression, Expression> operandSupports = new HashMap<>();

  /** Holds in the rows that may evaluate the current CASE branch, which may fail in any other. */
  private Expression guard = Literal.TRUE;

  /** Holds in the rows in which the exact query certainly evaluates the current CASE branch. */
  private Expression isEvaluated;

  /** Holds in the rows in which every divisor and base is known to be far from 0 for its error. */
  private Expression hasPreciseOperands = Literal.FALSE;

  /**
   * @param binder returns a variable or literal that equals its argument
   */
  public ExpressionBounder(Map<Expression, BoundedValue> values, UnaryOperator<Expression> binder) {
    this(values, Literal.TRUE, binder);
  }

  /** Raises no error in a row of {@code input} that may not belong in the true relation. */
  public ExpressionBounder(BoundedPlan input, UnaryOperator<Expression> binder) {
    this(input.values(), input.state().certain(), binder);
  }

  private ExpressionBounder(
      Map<Expression, BoundedValue> values,
      Expression isEvaluated,
      UnaryOperator<Expression> binder) {
    this.values = values;
    this.isEvaluated = isEvaluated;
    this.binder = binder;
  }

  /** Returns a value whose estimate is a variable or a literal. */
  public BoundedValue boundExpression(Expression expression) {
    if (!isUncertain(expression)) {
      return BoundedValue.createCertain(bindGuarded(suppressErrors(expression, isEvaluated)));
    }
    if (!(expression instanceof Call call)) {
      return requireNonNull(values.get(expression));
    }
    BoundedValue value = isPredicate(call) ? boundPredicate(call).toValue() : boundCall(call);
    BoundedValue linearized = values.get(call);
    if (linearized != null) {
      value = applyLinearization(bindValue(value), linearized);
    }
    value = value.replaceUnvalidated(isUnvalidated(call)).replaceSupport(findSupport(call));
    return bindValue(
        MonthIntervals.hasMonthLiteral(call) ? openBounds(bindValue(value), Literal.TRUE) : value);
  }

  /**
   * As {@link #boundExpression}, for a value that is not summed at once. A product of two factors
   * near 0 has no support in it, since their unknown covariance may be most of that product.
   */
  public BoundedValue boundProjection(Expression expression) {
    collectProducts(expression);
    return boundExpression(expression);
  }

  /** Skips a difference of estimates, such as a covariance, of which a product is a small part. */
  private void collectProducts(Expression expression) {
    if (expression instanceof Call call) {
      boolean combinesEstimates =
          call.type().kind().isNumber() && call.arguments().stream().allMatch(this::isUncertain);
      if (combinesEstimates && call.function() == ScalarFunction.MULTIPLY) {
        checkedProducts.add(call);
      }
      if (!combinesEstimates || call.function() != ScalarFunction.SUBTRACT) {
        call.arguments().forEach(this::collectProducts);
      }
    }
  }

  /** As {@link #boundExpression}, given the rows with {@link #hasPreciseOperands}. */
  public BoundedValue boundFormula(Expression formula, Expression isPrecise) {
    hasPreciseOperands = isPrecise;
    BoundedValue value = boundExpression(formula);
    hasPreciseOperands = Literal.FALSE;
    return value;
  }

  /** Returns the least {@link BoundedValue#support} of the operands of {@code expression}. */
  private Expression findSupport(Expression expression) {
    BoundedValue value = values.get(expression);
    return value != null
        ? value.support()
        : BoundedValue.findLeastSupport(
            Stream.concat(
                Stream.ofNullable(operandSupports.get(expression)),
                Expressions.getOperands(expression).stream().map(this::findSupport)));
  }

  /** A formula that has an estimate of its own is validated as a whole. */
  private Expression isUnvalidated(Expression expression) {
    BoundedValue value = values.get(expression);
    return value != null
        ? value.unvalidated()
        : createOr(
            undecidedSteps.getOrDefault(expression, Literal.FALSE),
            createOr(
                Expressions.getOperands(expression).stream()
                    .map(this::isUnvalidated)
                    .distinct()
                    .toList()));
  }

  /** Opens {@code result} where it is an uncertain interval, and an operand may have months. */
  private BoundedValue openForMonths(BoundedValue result, List<BoundedValue> operands) {
    return result.estimate().type().kind() == TypeKind.INTERVAL
        ? openBounds(
            bindValue(result),
            createOr(operands.stream().map(MonthIntervals::mayHaveMonths).toList()))
        : result;
  }

  /** Where {@code condition} holds, keeps only the bounds of a point or of NULL. */
  private static BoundedValue openBounds(BoundedValue value, Expression condition) {
    Expression isKnown =
        createOr(negatePredicate(condition), isAbsent(value.low()), value.isPoint());
    return value.replaceBounds(
        selectCase(isKnown, value.low(), MINUS_INFINITY),
        selectCase(isKnown, value.high(), PLUS_INFINITY));
  }

  /**
   * Returns {@code expression}, but NULL in a row in which it fails, unless {@code isExact} says
   * that the exact query fails too.
   */
  public static Expression suppressErrors(Expression expression, Expression isExact) {
    if (!(expression instanceof Call) || isExact.equals(Literal.TRUE)) {
      return expression;
    }
    Expression hasError = Call.createCall(DataType.BOOLEAN, ScalarFunction.HAS_ERROR, expression);
    return keepWhere(createOr(createNot(hasError), isExact), expression);
  }

  public Truth boundPredicate(Expression predicate) {
    if (!isUncertain(predicate)) {
      return Truth.createCertain(bindGuarded(suppressErrors(predicate, isEvaluated)));
    }
    if (!(predicate instanceof Call call && isPredicate(call))) {
      return Truth.fromValue(boundExpression(predicate));
    }
    List<Expression> arguments = call.arguments();
    Truth truth =
        switch (call.function()) {
          case AND -> Truth.combineConjuncts(arguments.stream().map(this::boundPredicate).toList());
          case OR -> Truth.combineDisjuncts(arguments.stream().map(this::boundPredicate).toList());
          case NOT -> boundPredicate(arguments.getFirst()).negateTruth();
          case IS_NULL -> boundNullTest(boundExpression(arguments.getFirst()));
          case IN ->
              boundPredicate(
                  createOr(
                      arguments.stream()
                          .skip(1)
                          .map(candidate -> isEqual(arguments.getFirst(), candidate))
                          .toList()));
          default -> boundComparison(call.function(), arguments.getFirst(), arguments.getLast());
        };
    return new Truth(
        binder.apply(truth.estimate()),
        binder.apply(truth.mayBeTrue()),
        binder.apply(truth.mayBeFalse()),
        binder.apply(truth.mayBeNull()),
        binder.apply(truth.unseen()));
  }

  private boolean isUncertain(Expression expression) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Variable && values.containsKey(operand));
  }

  private static boolean isPredicate(Call call) {
    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, IN -> true;
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      default -> false;
    };
  }

  private Expression bindGuarded(Expression expression) {
    return expression instanceof Call ? binder.apply(keepWhere(guard, expression)) : expression;
  }

  private BoundedValue bindValue(BoundedValue value) {
    return BoundedValue.fromParts(value.getParts().stream().map(binder).toList());
  }

  /**
   * Confines a linearized value to the bounds from interval arithmetic, which may prove it. Those
   * may be statistical too, so an estimate that is moved into them keeps its margins.
   */
  private BoundedValue applyLinearization(BoundedValue value, BoundedValue linearized) {
    Expression hasBounds = negatePredicate(isAbsent(value.low()));
    DataType type = value.estimate().type();
    UnaryOperator<Expression> confine =
        end -> createLeast(createGreatest(end, value.low()), value.high());
    Expression isUsable =
        createAnd(
            hasBounds,
            ValueEncoding.isDecodable(linearized.estimate(), type),
            negatePredicate(value.isPoint()));
    Expression confined = binder.apply(keepWhere(isUsable, confine.apply(linearized.estimate())));
    Expression estimate = ValueEncoding.decodeExpression(confined, type);
    Expression offset = binder.apply(createDifference(confined, linearized.estimate()));
    Expression low = createLeast(linearized.low(), createSum(linearized.low(), offset));
    Expression high = createGreatest(linearized.high(), createSum(linearized.high(), offset));
    return value
        .replaceEstimate(createCoalesce(estimate, value.estimate()))
        .replaceBounds(
            keepWhere(hasBounds, confine.apply(low)),
            keepWhere(hasBounds, confine.apply(createCoalesce(high, PLUS_INFINITY))));
  }

  private static Truth boundNullTest(BoundedValue value) {
    return new Truth(
        isAbsent(value.estimate()),
        value.isNullPossible(),
        negatePredicate(isAbsent(value.low())),
        Literal.FALSE,
        value.unseen());
  }

  private Truth boundComparison(ScalarFunction comparison, Expression first, Expression second) {
    return switch (comparison) {
      case GREATER -> boundComparison(ScalarFunction.LESS, second, first);
      case GREATER_OR_EQUAL -> boundComparison(ScalarFunction.LESS, first, second).negateTruth();
      case LESS_OR_EQUAL -> boundComparison(ScalarFunction.LESS, second, first).negateTruth();
      case NOT_EQUAL -> boundComparison(ScalarFunction.EQUAL, first, second).negateTruth();
      default -> {
        BoundedValue firstValue = boundExpression(first);
        BoundedValue secondValue = boundExpression(second);
        BoundedValue left = RoundingErrors.widenForThreshold(first, firstValue);
        BoundedValue right = RoundingErrors.widenForThreshold(second, secondValue);
        Expression estimate =
            binder.apply(createComparison(comparison, left.estimate(), right.estimate()));
        // Doubles cannot tell all values apart, so two points are compared in their own type.
        Expression arePoints = binder.apply(createAnd(firstValue.isPoint(), secondValue.isPoint()));
        boolean isEquality = comparison == ScalarFunction.EQUAL;
        Expression mayBeTrue =
            isEquality
                ? createAnd(isAtMost(left.low(), right.high()), isAtMost(right.low(), left.high()))
                : isLess(left.low(), right.high());
        Expression mayBeFalse =
            isEquality
                ? createOr(isLess(left.low(), right.high()), isLess(right.low(), left.high()))
                : isAtMost(right.low(), left.high());
        yield new Truth(
            estimate,
            isTrue(selectCase(arePoints, estimate, mayBeTrue)),
            isTrue(selectCase(arePoints, negatePredicate(estimate), mayBeFalse)),
            createOr(firstValue.isNullPossible(), secondValue.isNullPossible()),
            createOr(left.unseen(), right.unseen()));
      }
    };
  }

  private BoundedValue boundCall(Call call) {
    if (call.function() == ScalarFunction.CASE) {
      return boundCase(call, 0);
    }
    List<BoundedValue> arguments = call.arguments().stream().map(this::boundExpression).toList();
    if (call.function() == ScalarFunction.REQUIRE_SINGLE_ROW) {
      return boundSingleRow(call, arguments.getFirst(), arguments.getLast());
    }
    switch (call.function()) {
      case ABS ->
          undecidedSteps.put(
              call, isNearStep(List.of(arguments.getFirst(), BoundedValue.createCertain(ZERO))));
      case GREATEST, LEAST -> undecidedSteps.put(call, isNearStep(arguments));
      case DIVIDE -> {
        if (isUncertain(call.arguments().getLast())) {
          arguments = List.of(arguments.getFirst(), boundDivisor(call, arguments.getLast()));
        }
      }
      case MULTIPLY -> {
        if (checkedProducts.contains(call)) {
          recordOperandSupport(
              call,
              createAnd(arguments.stream().map(ExpressionBounder::isWithinTwoMargins).toList()));
        }
      }
      default -> {}
    }
    List<Expression> estimates = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      Expression estimate = arguments.get(index).estimate();
      estimates.add(
          isUncertain(call.arguments().get(index))
              ? restrictToDomain(call.function(), index, estimate)
              : estimate);
    }
    Expression isExact =
        createAnd(isEvaluated, createAnd(arguments.stream().map(BoundedValue::isCertain).toList()));
    Expression estimate =
        bindGuarded(suppressErrors(new Call(call.type(), call.function(), estimates), isExact));
    BoundedValue result =
        new FunctionBounder(call, arguments, estimate, this::bindGuarded).boundFunction();
    if (call.function() == ScalarFunction.EXP) {
      result = bindValue(result);
      recordOperandSupport(call, exceedsLogVariance(result));
    } else if (call.function() == ScalarFunction.POWER) {
      result = bindValue(result);
      recordOperandSupport(call, isPowerBiased(arguments.getFirst(), arguments.getLast(), result));
    }
    return openForMonths(result, arguments);
  }

  /**
   * Returns whether {@code operands} are within two margins of each other. Nearly equal values are
   * one margin apart only in the samples that overestimate their distance.
   */
  private static Expression isNearStep(List<BoundedValue> operands) {
    return mayOverlap(operands.stream().map(ExpressionBounder::doubleMargins).toList());
  }

  private static BoundedValue doubleMargins(BoundedValue value) {
    if (!value.estimate().type().kind().isNumber()) {
      return value;
    }
    Expression estimate = ValueEncoding.encodeExpression(value.estimate());
    UnaryOperator<Expression> extend =
        end -> suppressErrors(createSum(end, createDifference(end, estimate)), Literal.FALSE);
    return value.replaceBounds(
        createLeast(value.low(), extend.apply(value.low())),
        createGreatest(value.high(), extend.apply(value.high())));
  }

  /**
   * Returns whether the order of {@code operands} may be unknown, as it is assumed to be for more
   * than two.
   */
  private static Expression mayOverlap(List<BoundedValue> operands) {
    BoundedValue first = operands.getFirst();
    BoundedValue last = operands.getLast();
    return operands.size() > 2
        ? Literal.TRUE
        : isTrue(createAnd(isLess(first.low(), last.high()), isLess(last.low(), first.high())));
  }

  /**
   * Records the support of {@code quotient}. A difference near 0 exceeds its margin only by an
   * error, so it may have either sign unless it exceeds a second margin.
   */
  private BoundedValue boundDivisor(Call quotient, BoundedValue divisor) {
    Expression isImprecise = negatePredicate(isPreciseDivisor(quotient.arguments().getLast()));
    if (!Expressions.containsMatch(
        quotient.arguments().getLast(),
        operand -> SignChanges.mayChangeSign(operand) && isUncertain(operand))) {
      Expression mayBeZero = mayOverlap(List.of(divisor, BoundedValue.createCertain(ZERO)));
      recordOperandSupport(quotient, createAnd(isImprecise, mayBeZero));
      return divisor;
    }
    Expression estimate = binder.apply(ValueEncoding.encodeExpression(divisor.estimate()));
    Expression maxWidth =
        createProduct(
            createDouble(
                2 * BoundingContext.NORMAL_QUANTILE * SupportThresholds.MAX_RELATIVE_ERROR),
            applyFunction(ScalarFunction.ABS, estimate));
    Expression isWide =
        binder.apply(
            createAnd(
                isImprecise,
                isTrue(isLess(maxWidth, createDifference(divisor.high(), divisor.low())))));
    recordOperandSupport(quotient, isWide);
    Expression low =
        binder.apply(createDifference(createSum(divisor.low(), divisor.low()), estimate));
    Expression high =
        binder.apply(createDifference(createSum(divisor.high(), divisor.high()), estimate));
    Expression mayBeZero =
        binder.apply(
            createAnd(isImprecise, isTrue(createAnd(isLess(low, ZERO), isLess(ZERO, high)))));
    return bindValue(
        divisor.replaceBounds(
            createLeast(
                divisor.low(),
                selectCase(
                    mayBeZero,
                    low,
                    extendTowardZero(
                        estimate, divisor.low(), createAnd(isWide, isAtMost(ZERO, low))))),
            createGreatest(
                divisor.high(),
                selectCase(
                    mayBeZero,
                    high,
                    extendTowardZero(
                        estimate, divisor.high(), createAnd(isWide, isAtMost(high, ZERO)))))));
  }

  /**
   * A divisor that barely exceeds two margins owes that to an error of about both. Its relative
   * margin m therefore becomes m / (1 − m) where {@code isExtended}; the result is NULL elsewhere.
   */
  private static Expression extendTowardZero(
      Expression estimate, Expression end, Expression isExtended) {
    Expression factor = createQuotient(estimate, keepWhere(isExtended, end));
    return suppressErrors(
        createDifference(estimate, createProduct(createDifference(estimate, end), factor)),
        Literal.FALSE);
  }

  /**
   * Returns -(1 / divisor), whose entry in {@link BoundedPlan#values} has full support only where
   * {@code divisor} is far from 0 for its error. No formula of a query has an entry of this form.
   */
  public static Expression createPrecisionKey(Expression divisor) {
    return applyFunction(
        ScalarFunction.NEGATE, createQuotient(ONE, createCast(divisor, DataType.DOUBLE)));
  }

  private Expression isPreciseDivisor(Expression divisor) {
    BoundedValue reciprocal =
        divisor.type().kind().isNumber() ? values.get(createPrecisionKey(divisor)) : null;
    return reciprocal == null
        ? hasPreciseOperands
        : isTrue(
            createAnd(
                negatePredicate(isAbsent(reciprocal.estimate())),
                isAtMost(ONE, reciprocal.support())));
  }

  private void recordOperandSupport(Call call, Expression mayBeNearZero) {
    operandSupports.put(call, selectCase(mayBeNearZero, ZERO, ONE));
  }

  /** The square of a base that is within two margins of 0 may be mostly that of its error. */
  private Expression isPowerBiased(BoundedValue base, BoundedValue exponent, BoundedValue result) {
    Range lowExponents = SupportThresholds.LOW_EXPONENTS;
    Expression isExponential =
        createOr(
            negatePredicate(exponent.isPoint()),
            isLess(exponent.low(), createDouble(lowExponents.low())),
            isLess(createDouble(lowExponents.high()), exponent.high()));
    return isTrue(
        createOr(
            createAnd(
                negatePredicate(hasPreciseOperands),
                isLess(ONE, exponent.high()),
                isWithinTwoMargins(base)),
            createAnd(isExponential, exceedsLogVariance(result))));
  }

  /** Returns whether {@code value} is within two of its margins of 0. */
  private static Expression isWithinTwoMargins(BoundedValue value) {
    Expression half =
        createProduct(ValueEncoding.encodeExpression(value.estimate()), createDouble(0.5));
    return isTrue(createAnd(isLess(value.low(), half), isLess(half, value.high())));
  }

  /**
   * Returns whether the bounds are too far apart for {@link SupportThresholds#MAX_LOG_VARIANCE}.
   */
  private static Expression exceedsLogVariance(BoundedValue value) {
    Expression minRatio =
        createDouble(
            Math.exp(
                -2
                    * BoundingContext.NORMAL_QUANTILE
                    * Math.sqrt(SupportThresholds.MAX_LOG_VARIANCE)));
    return isTrue(
        createAnd(
            isLess(value.low(), createProduct(minRatio, value.high())),
            isLess(createProduct(minRatio, value.low()), value.high())));
  }

  /** The estimate of a row count is scaled, so only its lower bound can show a second row. */
  private BoundedValue boundSingleRow(Call call, BoundedValue rowCount, BoundedValue value) {
    Expression minCount =
        createCast(
            applyFunction(
                ScalarFunction.FLOOR,
                keepWhere(
                    createAnd(
                        isEvaluated,
                        negatePredicate(rowCount.mayBeNull()),
                        isLess(ZERO, rowCount.low())),
                    rowCount.low())),
            DataType.BIGINT);
    return value.replaceEstimate(
        Call.createCall(call.type(), call.function(), minCount, value.estimate()));
  }

  /** Keeps an estimate from raising an error that the true value would not raise. */
  private static Expression restrictToDomain(
      ScalarFunction function, int argumentIndex, Expression estimate) {
    Expression encoded = ValueEncoding.encodeExpression(estimate);
    return switch (function) {
      case DIVIDE, MODULO ->
          argumentIndex == 0 ? estimate : keepWhere(createNot(isEqual(encoded, ZERO)), estimate);
      case SQRT -> selectCase(isLess(encoded, ZERO), createCast(ZERO, estimate.type()), estimate);
      case LN, LOG10, LOG -> keepWhere(isLess(ZERO, encoded), estimate);
      default -> estimate;
    };
  }

  /** Bounds the branches of {@code call} from the argument at {@code index}. */
  private BoundedValue boundCase(Call call, int index) {
    List<Expression> arguments = call.arguments();
    if (index == arguments.size() - 1) {
      return boundExpression(arguments.get(index));
    }
    Truth condition = boundPredicate(arguments.get(index));
    Expression mayTakeFirst = binder.apply(condition.mayBeTrue());
    Expression mayTakeRest = binder.apply(negatePredicate(condition.isCertainlyTrue()));
    Expression outerGuard = guard;
    Expression isCaseEvaluated = isEvaluated;
    guard = binder.apply(createAnd(outerGuard, mayTakeFirst));
    isEvaluated = binder.apply(createAnd(isCaseEvaluated, negatePredicate(mayTakeRest)));
    BoundedValue first = boundExpression(arguments.get(index + 1));
    guard = binder.apply(createAnd(outerGuard, mayTakeRest));
    isEvaluated = binder.apply(createAnd(isCaseEvaluated, negatePredicate(mayTakeFirst)));
    BoundedValue rest = boundCase(call, index + 2);
    guard = outerGuard;
    isEvaluated = isCaseEvaluated;

    Expression estimate =
        Call.createCall(
            call.type(),
            ScalarFunction.CASE,
            condition.estimate(),
            first.estimate(),
            rest.estimate());
    Expression low =
        createLeast(keepWhere(mayTakeFirst, first.low()), keepWhere(mayTakeRest, rest.low()));
    Expression high =
        createGreatest(keepWhere(mayTakeFirst, first.high()), keepWhere(mayTakeRest, rest.high()));
    Expression mayDiffer = createAnd(mayTakeFirst, mayTakeRest);
    // A choice between NULL and an estimate, as in NULLIF, does not bias that estimate.
    if (!isAbsent(arguments.get(index + 1)).equals(Literal.TRUE)) {
      undecidedSteps.merge(call, mayDiffer, (later, own) -> createOr(later, own));
    }
    if (ValueEncoding.isOpaque(call.type())) {
      low = selectCase(mayDiffer, MINUS_INFINITY, low);
      high = selectCase(mayDiffer, PLUS_INFINITY, high);
    }
    BoundedValue merged =
        bindValue(
            new BoundedValue(
                estimate,
                low,
                high,
                createOr(
                    createAnd(mayTakeFirst, first.isNullPossible()),
                    createAnd(mayTakeRest, rest.isNullPossible())),
                createOr(
                    condition.unseen(),
                    createAnd(mayTakeFirst, first.unseen()),
                    createAnd(mayTakeRest, rest.unseen()))));
    return bindValue(
        openForMonths(
            RoundingErrors.widenUnless(negatePredicate(mayDiffer), merged), List.of(first, rest)));
  }
}
