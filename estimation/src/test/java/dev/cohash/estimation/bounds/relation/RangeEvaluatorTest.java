package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCase;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ExpressionPrinter;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.estimation.bounds.value.Range;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks that interval arithmetic contains the value at every point of the ranges. */
final class RangeEvaluatorTest {
  private static final Variable X = new Variable(0, "x", DataType.DOUBLE);
  private static final Variable Y = new Variable(1, "y", DataType.DOUBLE);
  private static final List<ScalarFunction> UNARY_FUNCTIONS =
      List.of(
          ScalarFunction.NEGATE,
          ScalarFunction.ABS,
          ScalarFunction.FLOOR,
          ScalarFunction.CEIL,
          ScalarFunction.ROUND,
          ScalarFunction.TRUNC,
          ScalarFunction.SIGN,
          ScalarFunction.SQRT,
          ScalarFunction.LN,
          ScalarFunction.EXP);
  private static final List<ScalarFunction> BINARY_FUNCTIONS =
      List.of(
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.DIVIDE,
          ScalarFunction.POWER,
          ScalarFunction.GREATEST,
          ScalarFunction.LEAST,
          ScalarFunction.COALESCE);
  private static final List<ScalarFunction> COMPARISONS =
      List.of(
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void containsEveryValueOfRandomExpressions() {
    int checkedCount = 0;
    for (int iteration = 0; iteration < 3000; iteration++) {
      Expression expression = generateNumber(3);
      Map<Expression, Range> ranges = Map.of(X, generateRange(), Y, generateRange());
      Range bounds = RangeEvaluator.evaluateRange(expression, ranges);
      for (int point = 0; point < 10; point++) {
        Map<Variable, Expression> values =
            Map.of(
                X,
                drawValue(requireNonNull(ranges.get(X))),
                Y,
                drawValue(requireNonNull(ranges.get(Y))));
        if (evaluateIfDefined(Expressions.substituteVariables(expression, values))
            instanceof Double value) {
          double tolerance = 1e-9 * Math.max(1, Math.abs(value));
          assertThat(value >= bounds.low() - tolerance && value <= bounds.high() + tolerance)
              .as(
                  "%s is %s at %s, outside %s for %s",
                  ExpressionPrinter.formatExpression(expression), value, values, bounds, ranges)
              .isTrue();
          checkedCount++;
        }
      }
    }
    assertThat(checkedCount).isGreaterThan(10_000);
  }

  @Test
  void isTightForMonotonicExpressions() {
    Map<Expression, Range> ranges = Map.of(X, new Range(2, 4), Y, new Range(-1, 3));
    assertThat(RangeEvaluator.evaluateRange(createProduct(X, Y), ranges))
        .isEqualTo(new Range(-4, 12));
    assertThat(RangeEvaluator.evaluateRange(createQuotient(Y, X), ranges))
        .isEqualTo(new Range(-0.5, 1.5));
    assertThat(RangeEvaluator.evaluateRange(createQuotient(X, Y), ranges))
        .isEqualTo(Range.UNBOUNDED);
    assertThat(RangeEvaluator.evaluateRange(isLess(X, createDouble(2)), ranges))
        .isEqualTo(Range.ZERO);
  }

  private static @Nullable Object evaluateIfDefined(Expression expression) {
    try {
      return ConstantEvaluator.evaluateConstant(expression);
    } catch (SqlException outsideDomain) {
      return null;
    }
  }

  private Expression generateNumber(int depth) {
    return switch (depth == 0 ? random.nextInt(4) : random.nextInt(12)) {
      case 0 -> X;
      case 1 -> Y;
      case 2 -> createDouble(random.nextInt(-2, 4));
      case 3 -> random.nextInt(4) == 0 ? NULL_DOUBLE : X;
      case 4, 5 -> applyFunction(pickFunction(UNARY_FUNCTIONS), generateNumber(depth - 1));
      case 6, 7 ->
          createCase(
              generatePredicate(depth - 1), generateNumber(depth - 1), generateNumber(depth - 1));
      default ->
          applyFunction(
              pickFunction(BINARY_FUNCTIONS), generateNumber(depth - 1), generateNumber(depth - 1));
    };
  }

  private Expression generatePredicate(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(6)) {
      case 1 -> createNot(generatePredicate(depth - 1));
      case 2 -> createAnd(generatePredicate(depth - 1), generatePredicate(depth - 1));
      case 3 -> createOr(generatePredicate(depth - 1), generatePredicate(depth - 1));
      case 4 -> createIsNull(generateNumber(depth - 1));
      default ->
          createComparison(pickFunction(COMPARISONS), generateNumber(depth), generateNumber(0));
    };
  }

  private ScalarFunction pickFunction(List<ScalarFunction> functions) {
    return functions.get(random.nextInt(functions.size()));
  }

  private Range generateRange() {
    int low = random.nextInt(-4, 5);
    return new Range(low, low + random.nextInt(4));
  }

  private Expression drawValue(Range range) {
    return switch (random.nextInt(8)) {
      case 0 -> NULL_DOUBLE;
      case 1, 2 -> createDouble(range.low());
      case 3, 4 -> createDouble(range.high());
      default -> createDouble(range.low() + random.nextDouble() * (range.high() - range.low()));
    };
  }
}
