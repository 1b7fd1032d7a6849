package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.common.plan.Expressions.createNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;

/** Builds expressions over doubles and booleans, and folds the constants that bounds often are. */
public final class DoubleExpressions {
  public static final Literal ZERO = createDouble(0);
  public static final Literal ONE = createDouble(1);
  public static final Literal NULL_DOUBLE = createNull(DataType.DOUBLE);
  public static final Literal MINUS_INFINITY = createDouble(Double.NEGATIVE_INFINITY);
  public static final Literal PLUS_INFINITY = createDouble(Double.POSITIVE_INFINITY);

  private DoubleExpressions() {}

  public static Expression applyFunction(ScalarFunction function, Expression... arguments) {
    return Call.createCall(DataType.DOUBLE, function, arguments);
  }

  public static Expression createSum(Expression left, Expression right) {
    return right.equals(ZERO) ? left : applyFunction(ScalarFunction.ADD, left, right);
  }

  public static Expression createDifference(Expression left, Expression right) {
    return right.equals(ZERO) ? left : applyFunction(ScalarFunction.SUBTRACT, left, right);
  }

  public static Expression createProduct(Expression left, Expression right) {
    return right.equals(ONE) ? left : applyFunction(ScalarFunction.MULTIPLY, left, right);
  }

  public static Expression createQuotient(Expression left, Expression right) {
    return applyFunction(ScalarFunction.DIVIDE, left, right);
  }

  /** Ignores NULL operands, as does {@link #createGreatest}. */
  public static Expression createLeast(Expression... operands) {
    return applyFunction(ScalarFunction.LEAST, operands);
  }

  public static Expression createGreatest(Expression... operands) {
    return applyFunction(ScalarFunction.GREATEST, operands);
  }

  public static Expression isLess(Expression left, Expression right) {
    return createComparison(ScalarFunction.LESS, left, right);
  }

  public static Expression isAtMost(Expression left, Expression right) {
    return createComparison(ScalarFunction.LESS_OR_EQUAL, left, right);
  }

  public static Expression isEqual(Expression left, Expression right) {
    return createComparison(ScalarFunction.EQUAL, left, right);
  }

  /** Returns {@code predicate IS TRUE}. */
  public static Expression isTrue(Expression predicate) {
    return predicate instanceof Literal
        ? toLiteral(predicate.equals(Literal.TRUE))
        : createCoalesce(predicate, Literal.FALSE);
  }

  public static Expression isAbsent(Expression value) {
    return value instanceof Literal literal
        ? toLiteral(literal.value() == null)
        : createIsNull(value);
  }

  public static Expression negatePredicate(Expression predicate) {
    return predicate instanceof Literal literal && literal.value() instanceof Boolean value
        ? toLiteral(!value)
        : createNot(predicate);
  }

  public static Literal toLiteral(boolean value) {
    return value ? Literal.TRUE : Literal.FALSE;
  }

  public static Expression selectCase(
      Expression condition, Expression result, Expression otherwise) {
    if (condition instanceof Literal || result.equals(otherwise)) {
      return condition.equals(Literal.TRUE) ? result : otherwise;
    }
    return Call.createCall(result.type(), ScalarFunction.CASE, condition, result, otherwise);
  }

  /** Returns {@code high}, or a larger value if rounding has made it equal to {@code low}. */
  public static Expression separateEnds(Expression low, Expression high) {
    return selectCase(
        createAnd(
            isEqual(low, high), isLess(applyFunction(ScalarFunction.ABS, high), PLUS_INFINITY)),
        createSum(
            high,
            createProduct(applyFunction(ScalarFunction.ABS, high), createDouble(Math.ulp(1.0)))),
        high);
  }

  /** Returns {@code value} where {@code condition} holds, and NULL elsewhere. */
  public static Expression keepWhere(Expression condition, Expression value) {
    return selectCase(condition, value, createNull(value.type()));
  }
}
