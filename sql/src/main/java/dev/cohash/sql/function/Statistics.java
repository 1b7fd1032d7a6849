package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.sql.type.Constants.createInteger;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Types;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lowers variance, covariance and regression to sums of values and products. {@code n·Σxy − Σx·Σy}
 * cancels catastrophically in floating point, so the sums are exact numerics, even of floats. A
 * further aggregate finds the inputs that are not finite, which make the result NaN.
 */
final class Statistics {
  private static final Set<String> UNARY_NAMES =
      Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
  private static final Set<String> BINARY_NAMES =
      Set.of(
          "covar_pop",
          "covar_samp",
          "corr",
          "regr_count",
          "regr_avgx",
          "regr_avgy",
          "regr_sxx",
          "regr_syy",
          "regr_sxy",
          "regr_slope",
          "regr_intercept",
          "regr_r2");

  private static final Literal NAN = Expressions.createDouble(Double.NaN);

  private final AggregateSink sink;
  private final boolean distinct;

  Statistics(AggregateSink sink, boolean distinct) {
    this.sink = sink;
    this.distinct = distinct;
  }

  static boolean isStatistic(String name) {
    return UNARY_NAMES.contains(name) || BINARY_NAMES.contains(name);
  }

  /** Returns null if {@code name} does not accept {@code arguments}. */
  @Nullable Expression lowerStatistic(String name, List<Expression> arguments) {
    boolean unary = UNARY_NAMES.contains(name);
    if (arguments.size() != (unary ? 1 : 2)
        || !arguments.stream().allMatch(argument -> argument.type().kind().isNumber())) {
      return null;
    }
    if (unary) {
      return lowerVariance(name, arguments.getFirst());
    }
    if (distinct) {
      throw Errors.createUnsupportedError(
          name + "(DISTINCT ...)", "Select the distinct pairs in a subquery.");
    }
    List<Expression> pair = arguments.stream().map(Statistics::stripDoubleCast).toList();
    if (!pair.stream().allMatch(value -> value.type().hasLongEncoding())) {
      pair = arguments.stream().map(value -> createCast(value, DataType.DOUBLE)).toList();
    }
    Expression y = keepIfPaired(pair.getFirst(), pair.getLast());
    Expression x = keepIfPaired(pair.getLast(), pair.getFirst());
    return x.type().kind().isFloatingPoint()
        ? lowerFloatRegression(name, y, x)
        : lowerRegression(name, convertToNumeric(y), convertToNumeric(x));
  }

  private Expression lowerVariance(String name, Expression value) {
    Expression input = stripDoubleCast(value);
    Expression x = convertToNumeric(input);
    Expression count = addCount(x);
    Expression numerator = computeComoment(count, x, x);
    Expression denominator =
        multiplyValues(count, name.endsWith("_pop") ? count : subtractOne(count));
    Expression variance =
        value.type().kind().isFloatingPoint()
            ? divideAsDouble(numerator, denominator)
            : createArithmetic(ScalarFunction.DIVIDE, numerator, replaceZeroByNull(denominator));
    Expression result = name.startsWith("stddev") ? computeRoot(variance) : variance;
    return input.type().kind().isFloatingPoint()
        ? Expressions.createCase(addNonFiniteTest(input), divideAsDouble(NAN, denominator), result)
        : result;
  }

  private Expression lowerFloatRegression(String name, Expression y, Expression x) {
    if (name.equals("regr_avgx") || name.equals("regr_avgy")) {
      Expression value = name.equals("regr_avgx") ? x : y;
      return divideAsDouble(sink.addSum(value), sink.addCount(value));
    }
    Expression result = lowerRegression(name, convertToNumeric(y), convertToNumeric(x));
    Expression hasNonFinite =
        switch (name) {
          case "regr_count" -> Literal.FALSE;
          case "regr_sxx" -> addNonFiniteTest(x);
          case "regr_syy" -> addNonFiniteTest(y);
          default -> Expressions.createOr(addNonFiniteTest(x), addNonFiniteTest(y));
        };
    Expression undefined = Expressions.createNull(DataType.DOUBLE);
    Expression nonFiniteResult =
        switch (name) {
          case "covar_samp" -> divideAsDouble(NAN, subtractOne(addCount(convertToNumeric(x))));
          case "regr_slope", "regr_intercept" ->
              Expressions.createCase(addConstantTest(x), undefined, NAN);
          case "corr", "regr_r2" ->
              Expressions.createCase(
                  addConstantTest(x),
                  undefined,
                  Expressions.createCase(
                      addConstantTest(y),
                      name.equals("corr") ? undefined : Expressions.createDouble(1),
                      NAN));
          default -> NAN;
        };
    return hasNonFinite.equals(Literal.FALSE)
        ? result
        : Expressions.createCase(hasNonFinite, nonFiniteResult, result);
  }

  /** Returns whether any row has NaN or an infinity, whose product with 0 is the greatest value. */
  private Expression addNonFiniteTest(Expression value) {
    Expression product = multiplyValues(value, Expressions.createDouble(0));
    return Expressions.createComparison(
        ScalarFunction.EQUAL,
        sink.addAggregate(AggregateFunction.MAX, DataType.DOUBLE, List.of(product)),
        NAN);
  }

  /** Returns whether all rows have the same finite value. */
  private Expression addConstantTest(Expression value) {
    Expression x = convertToNumeric(value);
    return Expressions.createAnd(
        Expressions.createNot(addNonFiniteTest(value)),
        Expressions.createComparison(
            ScalarFunction.EQUAL, computeComoment(addCount(x), x, x), createInteger(0)));
  }

  private Expression lowerRegression(String name, Expression y, Expression x) {
    if (name.equals("regr_count")) {
      return addRowCount(x);
    }
    Expression count = addCount(x);
    return switch (name) {
      case "regr_avgx" -> divideAsDouble(sink.addSum(x), count);
      case "regr_avgy" -> divideAsDouble(sink.addSum(y), count);
      case "regr_sxx" -> divideAsDouble(computeComoment(count, x, x), count);
      case "regr_syy" -> divideAsDouble(computeComoment(count, y, y), count);
      case "regr_sxy" -> divideAsDouble(computeComoment(count, x, y), count);
      case "covar_pop" ->
          divideAsDouble(computeComoment(count, x, y), multiplyValues(count, count));
      case "covar_samp" ->
          divideAsDouble(computeComoment(count, x, y), multiplyValues(count, subtractOne(count)));
      case "regr_slope" ->
          divideAsDouble(computeComoment(count, x, y), computeComoment(count, x, x));
      case "regr_intercept" ->
          divideAsDouble(
              createArithmetic(
                  ScalarFunction.SUBTRACT,
                  multiplyValues(sink.addSum(y), addProductSum(x, x)),
                  multiplyValues(sink.addSum(x), addProductSum(x, y))),
              computeComoment(count, x, x));
      default -> lowerCorrelation(name.equals("regr_r2"), count, y, x);
    };
  }

  private Expression lowerCorrelation(
      boolean squared, Expression count, Expression y, Expression x) {
    Expression xx = computeComoment(count, x, x);
    Expression xy = computeComoment(count, x, y);
    Expression product = multiplyValues(xx, computeComoment(count, y, y));
    if (!squared) {
      return divideAsDouble(xy, computeRoot(createCast(product, DataType.DOUBLE)));
    }
    // A constant y is fitted perfectly, unless x is constant too.
    return Expressions.createCoalesce(
        divideAsDouble(multiplyValues(xy, xy), product), divideAsDouble(xx, xx));
  }

  /** Returns {@code n·Σxy − Σx·Σy}, which is n times the sum of the products of deviations. */
  private Expression computeComoment(Expression count, Expression x, Expression y) {
    return createArithmetic(
        ScalarFunction.SUBTRACT,
        multiplyValues(count, addProductSum(x, y)),
        multiplyValues(sink.addSum(x), sink.addSum(y)));
  }

  private Expression addProductSum(Expression x, Expression y) {
    if (!distinct) {
      return sink.addSum(multiplyValues(x, y));
    }
    // Values of opposite sign are distinct although their squares are equal.
    Expression positive =
        Expressions.createSelection(ScalarFunction.GREATEST, List.of(x, createInteger(0)));
    Expression negative =
        Expressions.createSelection(ScalarFunction.LEAST, List.of(x, createInteger(0)));
    return createArithmetic(
        ScalarFunction.ADD,
        sink.addSum(multiplyValues(positive, positive)),
        sink.addSum(multiplyValues(negative, negative)));
  }

  private Expression addCount(Expression value) {
    return createCast(addRowCount(value), Types.createNumeric(0));
  }

  /** Counts a float itself, so that no row is converted. */
  private Expression addRowCount(Expression value) {
    return sink.addCount(
        value instanceof Call call && call.function() == ScalarFunction.EXACT_NUMERIC
            ? call.arguments().getFirst()
            : value);
  }

  /** price::float8 is as good as price, which has a fixed scale and is faster to sum. */
  private static Expression stripDoubleCast(Expression value) {
    return value instanceof Call call
            && call.function() == ScalarFunction.CAST
            && call.type().kind() == TypeKind.DOUBLE
            && call.arguments().getFirst().type().hasLongEncoding()
        ? call.arguments().getFirst()
        : value;
  }

  private static Expression convertToNumeric(Expression value) {
    if (value.type().kind().isFloatingPoint()) {
      return createCall(
          DataType.NUMERIC, ScalarFunction.EXACT_NUMERIC, createCast(value, DataType.DOUBLE));
    }
    return value.type().kind().isInteger() ? createCast(value, Types.createNumeric(0)) : value;
  }

  /** Returns {@code value}, or NULL where {@code other} is NULL. */
  private static Expression keepIfPaired(Expression value, Expression other) {
    return Expressions.createCase(
        Expressions.createIsNull(other), Expressions.createNull(value.type()), value);
  }

  private static Expression divideAsDouble(Expression dividend, Expression divisor) {
    return createArithmetic(
        ScalarFunction.DIVIDE,
        createCast(dividend, DataType.DOUBLE),
        replaceZeroByNull(createCast(divisor, DataType.DOUBLE)));
  }

  private static Expression replaceZeroByNull(Expression value) {
    return Expressions.createCase(
        Expressions.createComparison(ScalarFunction.EQUAL, value, createInteger(0)),
        Expressions.createNull(value.type()),
        value);
  }

  private static Expression computeRoot(Expression value) {
    return createCall(value.type(), ScalarFunction.SQRT, value);
  }

  private static Expression multiplyValues(Expression left, Expression right) {
    return createArithmetic(ScalarFunction.MULTIPLY, left, right);
  }

  private static Expression subtractOne(Expression count) {
    return createArithmetic(ScalarFunction.SUBTRACT, count, createInteger(1));
  }
}
