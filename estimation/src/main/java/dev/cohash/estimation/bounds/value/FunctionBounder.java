package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createAnd;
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
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Interval arithmetic for one call of a scalar function. */
public final class FunctionBounder {
  /** Keeps the rounding error of a double from moving a bound across a rounding boundary. */
  private static final Literal ROUNDING_SLACK = createDouble(1e-9);

  private static final Literal MAX_EXPONENT = createDouble(700);

  /** The product of two such magnitudes is finite. */
  private static final double MAX_OPERAND = 0x1p511;

  private record Ends(Expression low, Expression high) {}

  private final Call call;
  private final List<BoundedValue> arguments;
  private final Expression estimate;
  private final UnaryOperator<Expression> binder;

  public FunctionBounder(
      Call call,
      List<BoundedValue> arguments,
      Expression estimate,
      UnaryOperator<Expression> binder) {
    this.call = call;
    this.arguments = arguments;
    this.estimate = estimate;
    this.binder = binder;
  }

  public BoundedValue boundFunction() {
    Expression unseen = createOr(arguments.stream().map(BoundedValue::unseen).toList());
    if (call.function() == ScalarFunction.COALESCE && !ValueEncoding.isOpaque(call.type())) {
      return boundCoalesce();
    }
    if (isExtreme() && !ValueEncoding.isOpaque(call.type())) {
      return RoundingErrors.widenUnless(
          createAnd(arguments.stream().map(BoundedValue::isCertain).toList()),
          boundExtreme(unseen));
    }
    BoundedValue certain = BoundedValue.createCertain(estimate);
    Ends ends = boundStrictFunction();
    if (ends == null) {
      BoundedValue unbounded = BoundedValue.createUnbounded(estimate);
      Expression isCertain =
          binder.apply(createAnd(arguments.stream().map(BoundedValue::isCertain).toList()));
      return new BoundedValue(
          estimate,
          selectCase(isCertain, certain.low(), unbounded.low()),
          selectCase(isCertain, certain.high(), unbounded.high()),
          negatePredicate(isTrue(isCertain)),
          unseen);
    }
    Expression hasBounds =
        binder.apply(
            createAnd(
                arguments.stream().map(value -> negatePredicate(isAbsent(value.low()))).toList()));
    Expression arePoints =
        binder.apply(createAnd(arguments.stream().map(BoundedValue::isPoint).toList()));
    // A result may have more digits than its operands, as a distant date with a time of day does.
    BoundedValue result =
        RoundingErrors.widenBounds(
            certain.replaceBounds(
                binder.apply(
                    keepWhere(createAnd(hasBounds, negatePredicate(arePoints)), ends.low())),
                binder.apply(
                    keepWhere(createAnd(hasBounds, negatePredicate(arePoints)), ends.high()))));
    return new BoundedValue(
        estimate,
        selectCase(arePoints, certain.low(), result.low()),
        selectCase(arePoints, certain.high(), result.high()),
        createOr(arguments.stream().map(BoundedValue::mayBeNull).toList()),
        unseen);
  }

  private boolean isExtreme() {
    return call.function() == ScalarFunction.GREATEST || call.function() == ScalarFunction.LEAST;
  }

  private BoundedValue boundCoalesce() {
    List<Expression> lows = new ArrayList<>();
    List<Expression> highs = new ArrayList<>();
    Expression isReachable = Literal.TRUE;
    Expression unseen = Literal.FALSE;
    for (int index = 0; index < arguments.size(); index++) {
      // A value that may be NULL merges with the later ones.
      BoundedValue argument =
          index == arguments.size() - 1
              ? arguments.get(index)
              : RoundingErrors.widenUnless(
                  negatePredicate(arguments.get(index).mayBeNull()), arguments.get(index));
      lows.add(keepWhere(isReachable, argument.low()));
      highs.add(keepWhere(isReachable, argument.high()));
      unseen = createOr(unseen, createAnd(isReachable, argument.unseen()));
      isReachable = createAnd(isReachable, argument.isNullPossible());
    }
    return new BoundedValue(
        estimate,
        new Call(DataType.DOUBLE, ScalarFunction.LEAST, lows),
        new Call(DataType.DOUBLE, ScalarFunction.GREATEST, highs),
        isReachable,
        unseen);
  }

  /** The inner bound of GREATEST or LEAST rests only on arguments that cannot be NULL. */
  private BoundedValue boundExtreme(Expression unseen) {
    boolean isGreatest = call.function() == ScalarFunction.GREATEST;
    List<Expression> outerEnds = new ArrayList<>();
    List<Expression> innerEnds = new ArrayList<>();
    List<Expression> nonNullInnerEnds = new ArrayList<>();
    for (BoundedValue argument : arguments) {
      outerEnds.add(isGreatest ? argument.high() : argument.low());
      innerEnds.add(isGreatest ? argument.low() : argument.high());
      nonNullInnerEnds.add(keepWhere(negatePredicate(argument.mayBeNull()), innerEnds.getLast()));
    }
    Expression outer = new Call(DataType.DOUBLE, call.function(), outerEnds);
    Expression inner =
        createCoalesce(
            new Call(DataType.DOUBLE, call.function(), nonNullInnerEnds),
            new Call(
                DataType.DOUBLE,
                isGreatest ? ScalarFunction.LEAST : ScalarFunction.GREATEST,
                innerEnds));
    return new BoundedValue(
        estimate,
        isGreatest ? inner : outer,
        isGreatest ? outer : inner,
        createAnd(arguments.stream().map(BoundedValue::isNullPossible).toList()),
        unseen);
  }

  /** Returns the ends for arguments that are not NULL, or null if the function has no rule. */
  private @Nullable Ends boundStrictFunction() {
    if (ValueEncoding.isOpaque(call.type()) || call.type().kind() == TypeKind.BOOLEAN) {
      return null;
    }
    Ends first = getEnds(0);
    return switch (call.function()) {
      case ADD, SUBTRACT -> boundAddition();
      case MULTIPLY -> multiplyEnds(first, getEnds(1));
      case DIVIDE -> {
        Ends quotient = multiplyEnds(first, invertEnds(getEnds(1), call.arguments().get(1)));
        yield call.type().kind().isInteger()
            ? roundEnds(quotient, ScalarFunction.TRUNC, 0)
            : quotient;
      }
      case NEGATE -> negateEnds(first);
      case ABS -> getAbsoluteEnds(first);
      case CAST -> boundCast();
      case EXACT_NUMERIC -> first;
      case FLOOR, CEIL, ROUND, TRUNC -> boundRounding(getThresholdEnds());
      case SIGN, CBRT -> mapEnds(getThresholdEnds(), end -> applyFunction(call.function(), end));
      case SQRT -> mapEnds(first, end -> applyFunction(call.function(), createGreatest(end, ZERO)));
      case LN, LOG10 ->
          mapEnds(
              first,
              end ->
                  selectCase(
                      isLess(ZERO, end), applyFunction(call.function(), end), MINUS_INFINITY));
      case EXP -> mapEnds(first, FunctionBounder::createExponential);
      case POWER -> boundPower(first);
      case AT_TIME_ZONE -> boundTemporalFunction(0);
      case DATE_TRUNC, DATE_BIN -> boundTemporalFunction(1);
      case EXTRACT -> isMonotonicField() ? openForMonths(boundField(), 1) : null;
      default -> null;
    };
  }

  private Ends getEnds(int argumentIndex) {
    BoundedValue argument = RoundingErrors.widenBounds(arguments.get(argumentIndex));
    Ends ends = bindEnds(new Ends(argument.low(), argument.high()));
    boolean mayOverflow =
        call.type().kind() == TypeKind.DOUBLE
            && switch (call.function()) {
              case ADD, SUBTRACT, MULTIPLY, DIVIDE -> true;
              default -> false;
            };
    return mayOverflow
        ? bindEnds(
            new Ends(
                saturateEnd(ends.low(), MINUS_INFINITY, MAX_OPERAND),
                saturateEnd(ends.high(), PLUS_INFINITY, -MAX_OPERAND)))
        : ends;
  }

  /**
   * Moves an end beyond {@link #MAX_OPERAND} outward: to {@code outerLimit}, or to {@code
   * innerLimit} if it has that sign. SQL arithmetic would raise an overflow error.
   */
  private static Expression saturateEnd(Expression end, Literal outerLimit, double innerLimit) {
    if (end instanceof Literal(_, Double value) && Math.abs(value) <= MAX_OPERAND) {
      return end;
    }
    return selectCase(
        isLess(createDouble(MAX_OPERAND), applyFunction(ScalarFunction.ABS, end)),
        selectCase(
            innerLimit > 0 ? isLess(ZERO, end) : isLess(end, ZERO),
            createDouble(innerLimit),
            outerLimit),
        end);
  }

  /** Returns the ends of the first argument for a function that has steps. */
  private Ends getThresholdEnds() {
    BoundedValue argument =
        RoundingErrors.widenForThreshold(call.arguments().getFirst(), arguments.getFirst());
    return bindEnds(new Ends(argument.low(), argument.high()));
  }

  /** Opens {@code ends} in the rows in which an argument is an interval with months. */
  private @Nullable Ends openForMonths(@Nullable Ends ends, int argumentIndex) {
    Expression hasMonths = hasMonths(argumentIndex);
    return ends == null
        ? null
        : new Ends(
            selectCase(hasMonths, MINUS_INFINITY, ends.low()),
            selectCase(hasMonths, PLUS_INFINITY, ends.high()));
  }

  private Expression hasMonths(int argumentIndex) {
    return binder.apply(MonthIntervals.hasMonths(arguments.get(argumentIndex).estimate()));
  }

  /**
   * Adding months maps the last days of a long month to one day, so a later time may get a result
   * that is up to a day earlier.
   */
  private Ends boundShiftedTime() {
    Ends ends = requireNonNull(boundTemporalFunction(0));
    if (Expressions.stripLosslessCasts(call.arguments().getFirst()).type().kind()
        == TypeKind.DATE) {
      return ends;
    }
    Expression margin =
        selectCase(hasMonths(1), createDouble(ValueEncoding.getUnit(DataType.DATE)), ZERO);
    return widenEnds(ends, margin);
  }

  private static Ends widenEnds(Ends ends, Expression margin) {
    return new Ends(createDifference(ends.low(), margin), createSum(ends.high(), margin));
  }

  private @Nullable Ends boundAddition() {
    DataType leftType = call.arguments().getFirst().type();
    DataType rightType = call.arguments().get(1).type();
    boolean shiftsTime =
        rightType.kind() == TypeKind.INTERVAL && leftType.kind() != TypeKind.INTERVAL;
    if (shiftsTime && isOnlyUncertain(0)) {
      return boundShiftedTime();
    }
    Literal day = createDouble(ValueEncoding.getUnit(DataType.DATE));
    boolean addsDays = leftType.kind() == TypeKind.DATE && rightType.kind().isInteger();
    Ends left = getEnds(0);
    Ends right = addsDays ? mapEnds(getEnds(1), end -> createProduct(end, day)) : getEnds(1);
    if (call.function() == ScalarFunction.SUBTRACT) {
      right = negateEnds(right);
    }
    Ends sum = new Ends(createSum(left.low(), right.low()), createSum(left.high(), right.high()));
    if (shiftsTime) {
      Expression margin =
          createSum(
              MonthIntervals.boundShiftError(getAbsoluteEnds(right).high()),
              createDouble(ZoneOffsets.getMaxShift(call)));
      return openForMonths(widenEnds(sum, binder.apply(margin)), 1);
    }
    if (call.type().kind().isNumber() && rightType.kind().isNumber()) {
      Ends bound = bindEnds(sum);
      Expression hasWidth =
          createOr(isLess(left.low(), left.high()), isLess(right.low(), right.high()));
      Ends negated = negateEnds(bound);
      Expression low =
          applyFunction(ScalarFunction.NEGATE, separateEnds(negated.low(), negated.high()));
      return new Ends(
          selectCase(hasWidth, low, bound.low()),
          selectCase(hasWidth, separateEnds(bound.low(), bound.high()), bound.high()));
    }
    return rightType.kind() == TypeKind.DATE ? mapEnds(sum, end -> createQuotient(end, day)) : sum;
  }

  private @Nullable Ends boundCast() {
    DataType source = call.arguments().getFirst().type();

    if (ValueEncoding.isOpaque(source)) {
      return null;
    }
    if (source.kind().isTemporal()) {
      return boundTemporalFunction(0);
    }
    return ValueEncoding.isSmoothCast(call)
        ? getEnds(0)
        : roundEnds(getThresholdEnds(), ScalarFunction.ROUND, call.type().scale());
  }

  private @Nullable Ends boundRounding(Ends argument) {
    if (arguments.size() == 1) {
      return roundEnds(argument, call.function(), 0);
    }
    return arguments.get(1).low() instanceof Literal literal
            && literal.value() instanceof Double digits
        ? roundEnds(argument, call.function(), digits.intValue())
        : null;
  }

  private @Nullable Ends boundPower(Ends base) {
    Ends exponent = getEnds(1);
    if (exponent.low().equals(exponent.high()) && exponent.low().equals(createDouble(2))) {
      Ends magnitude = bindEnds(getAbsoluteEnds(base));
      return multiplyEnds(magnitude, magnitude);
    }
    Ends logarithm =
        mapEnds(
            base,
            end ->
                selectCase(
                    isLess(ZERO, end), applyFunction(ScalarFunction.LN, end), MINUS_INFINITY));
    Ends power =
        mapEnds(
            bindEnds(multiplyEnds(bindEnds(logarithm), exponent)),
            FunctionBounder::createExponential);
    Expression mayBeNegative = isLess(base.low(), ZERO);
    return new Ends(
        selectCase(mayBeNegative, MINUS_INFINITY, power.low()),
        selectCase(mayBeNegative, PLUS_INFINITY, power.high()));
  }

  private @Nullable Ends boundField() {
    Ends ends = boundTemporalFunction(1);
    if (ends == null || call.arguments().get(1).type().kind() != TypeKind.INTERVAL) {
      return ends;
    }
    boolean isEpoch =
        call.arguments().getFirst() instanceof Literal field && "epoch".equals(field.value());
    Ends interval = getEnds(1);
    return new Ends(
        createDifference(
            ends.low(), MonthIntervals.boundFieldError(negateEnds(interval).high(), isEpoch)),
        createSum(ends.high(), MonthIntervals.boundFieldError(interval.high(), isEpoch)));
  }

  private boolean isMonotonicField() {
    return call.arguments().getFirst() instanceof Literal field
        && ("epoch".equals(field.value()) || "year".equals(field.value()));
  }

  private boolean isOnlyUncertain(int argumentIndex) {
    return IntStream.range(0, arguments.size())
        .filter(index -> index != argumentIndex)
        .mapToObj(arguments::get)
        .allMatch(
            argument ->
                argument.low().equals(argument.high())
                    && !isAbsent(argument.estimate()).equals(Literal.TRUE));
  }

  /** Applies a function that does not decrease in one temporal argument to both of its ends. */
  private @Nullable Ends boundTemporalFunction(int argumentIndex) {
    if (!isOnlyUncertain(argumentIndex)) {
      return null;
    }
    DataType type = call.arguments().get(argumentIndex).type();
    Ends ends = getEnds(argumentIndex);
    return mapEnds(
        type.kind() == TypeKind.DATE
            ? ends
            : bindEnds(widenEnds(ends, createDouble(ZoneOffsets.getMaxShift(call)))),
        end -> {
          List<Expression> operands = new ArrayList<>();
          arguments.forEach(argument -> operands.add(argument.estimate()));
          operands.set(argumentIndex, ValueEncoding.decodeExpression(end, type));
          return selectCase(
              ValueEncoding.isDecodable(end, type),
              ValueEncoding.encodeExpression(new Call(call.type(), call.function(), operands)),
              createProduct(end, PLUS_INFINITY));
        });
  }

  private Ends bindEnds(Ends ends) {
    return mapEnds(ends, binder);
  }

  private static Ends mapEnds(Ends ends, UnaryOperator<Expression> increasingFunction) {
    return new Ends(increasingFunction.apply(ends.low()), increasingFunction.apply(ends.high()));
  }

  private static Ends negateEnds(Ends ends) {
    return new Ends(
        applyFunction(ScalarFunction.NEGATE, ends.high()),
        applyFunction(ScalarFunction.NEGATE, ends.low()));
  }

  private static Ends getAbsoluteEnds(Ends ends) {
    Ends negated = negateEnds(ends);
    return new Ends(
        createGreatest(ends.low(), negated.low(), ZERO),
        createGreatest(ends.high(), negated.high()));
  }

  private static Ends roundEnds(Ends ends, ScalarFunction rounding, int digitCount) {
    Literal factor = createDouble(Math.pow(10, digitCount));
    Ends scaled = mapEnds(ends, end -> createProduct(end, factor));
    return mapEnds(
        new Ends(
            createDifference(scaled.low(), ROUNDING_SLACK),
            createSum(scaled.high(), ROUNDING_SLACK)),
        end -> createQuotient(applyFunction(rounding, end), factor));
  }

  /** A division by zero raises an error, so only the other values of {@code divisor} matter. */
  private Ends invertEnds(Ends ends, Expression divisor) {
    Expression low = ends.low();
    Expression high = ends.high();
    Expression spansZero = createAnd(isLess(low, ZERO), isLess(ZERO, high));
    double limit = 1 / ValueEncoding.getMinMagnitude(divisor);
    return bindEnds(
        new Ends(
            selectCase(
                createOr(spansZero, isEqual(high, ZERO)),
                createDouble(-limit),
                createQuotient(ONE, high)),
            selectCase(
                createOr(spansZero, isEqual(low, ZERO)),
                createDouble(limit),
                createQuotient(ONE, low))));
  }

  private Ends multiplyEnds(Ends left, Ends right) {
    Set<Expression> corners = new LinkedHashSet<>();
    for (Expression leftEnd : List.of(left.low(), left.high())) {
      for (Expression rightEnd : List.of(right.low(), right.high())) {
        Expression hasZeroFactor = createOr(isEqual(leftEnd, ZERO), isEqual(rightEnd, ZERO));
        corners.add(
            binder.apply(selectCase(hasZeroFactor, ZERO, createProduct(leftEnd, rightEnd))));
      }
    }
    return new Ends(
        new Call(DataType.DOUBLE, ScalarFunction.LEAST, List.copyOf(corners)),
        new Call(DataType.DOUBLE, ScalarFunction.GREATEST, List.copyOf(corners)));
  }

  /** Saturates where EXP would raise an overflow or underflow error. */
  private static Expression createExponential(Expression exponent) {
    return selectCase(
        isLess(applyFunction(ScalarFunction.ABS, exponent), MAX_EXPONENT),
        applyFunction(ScalarFunction.EXP, exponent),
        selectCase(isLess(ZERO, exponent), PLUS_INFINITY, ZERO));
  }
}
