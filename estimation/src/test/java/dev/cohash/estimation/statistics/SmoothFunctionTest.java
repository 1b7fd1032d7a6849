package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SmoothFunctionTest {
  private static final Variable X = new Variable(0, "x", DataType.DOUBLE);
  private static final Variable Y = new Variable(1, "y", DataType.DOUBLE);
  private static final Variable KEY = new Variable(2, "key", DataType.DOUBLE);

  @Test
  void gradientMatchesFiniteDifferences() {
    Expression root = applyFunction(ScalarFunction.SQRT, createDifference(createProduct(X, X), Y));
    Expression power =
        applyFunction(
            ScalarFunction.POWER,
            applyFunction(ScalarFunction.LN, X),
            applyFunction(ScalarFunction.NEGATE, Y));
    SmoothFunction function =
        new SmoothFunction(
            createSum(createQuotient(root, applyFunction(ScalarFunction.EXP, Y)), power));
    double[] gradient = new double[2];
    function.evaluateAt(new double[] {3, 2});
    function.computeGradient(function.getResultStep(), gradient);
    double step = 1e-6;
    assertThat(gradient[0])
        .isCloseTo(
            (evaluate(function, 3 + step, 2) - evaluate(function, 3 - step, 2)) / (2 * step),
            within(1e-7));
    assertThat(gradient[1])
        .isCloseTo(
            (evaluate(function, 3, 2 + step) - evaluate(function, 3, 2 - step)) / (2 * step),
            within(1e-7));
  }

  @Test
  void findsTheLargestExpressionsOverSeveralTotals() {
    Expression ratio = createQuotient(X, keepWhereNotZero(Y));
    PlanNode input = new PlanNode.Input(0, List.of(X, Y, KEY));
    PlanNode plan =
        new PlanNode.Filter(
            input,
            isLess(
                createProduct(applyFunction(ScalarFunction.ROUND, ratio), KEY),
                createProduct(X, createDouble(2))));
    assertThat(SmoothFunction.findSmoothExpressions(plan, Set.of(X, Y))).containsExactly(ratio);
  }

  private static Expression keepWhereNotZero(Expression value) {
    return selectCase(isEqual(value, ZERO), NULL_DOUBLE, value);
  }

  private static double evaluate(SmoothFunction function, double x, double y) {
    function.evaluateAt(new double[] {x, y});
    return function.getValue(function.getResultStep());
  }
}
