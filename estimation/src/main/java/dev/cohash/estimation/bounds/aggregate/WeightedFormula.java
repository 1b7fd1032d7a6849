package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A smooth expression over weighted totals. Each total is rounded and limited to its own bounds, so
 * a formula in which they cancel needs an estimate from sums that all have the same weights.
 *
 * @param doubleExpression computes {@code expression} in doubles, from the sum of each of its
 *     variables
 * @param range the values that {@code expression} can have
 * @param hasSpread whether it contains a variance, which is biased in a group of few rows
 * @param hasSignificantVariances holds at the sums at which no variance is mostly rounding error
 * @param hasSignedProduct whether it multiplies two of {@code signedOperands}
 * @param signedOperands its divisors, bases and factors that may be near 0, in the form of {@code
 *     doubleExpression}
 * @param operandTotals the totals that {@code signedOperands} read
 */
public record WeightedFormula(
    Expression expression,
    Function<Map<Variable, Expression>, Expression> doubleExpression,
    Range range,
    boolean hasSpread,
    Function<Map<Variable, Expression>, Expression> hasSignificantVariances,
    boolean hasSignedProduct,
    List<Function<Map<Variable, Expression>, Expression>> signedOperands,
    Set<Variable> operandTotals) {

  /** Returns the entry for {@link BoundedPlan#values}, given the bounds and sums of the totals. */
  BoundedValue boundFormula(
      BoundedPlan groups,
      Map<Variable, Expression> sums,
      SignSketch sketch,
      ProjectionBuilder columns) {
    // A guard around the formula may exclude the groups in which it fails.
    BoundedPlan guarded =
        new BoundedPlan(
            groups.node(),
            groups.values(),
            new RowState(Literal.TRUE, Literal.FALSE, ZERO),
            List.of(),
            List.of());
    // The bounds of the totals are worst cases, which do not tell the error of an operand.
    Expression hasPreciseOperands =
        signedOperands.isEmpty()
            ? Literal.FALSE
            : columns.bindExpression(
                Expressions.createAnd(
                    signedOperands.stream()
                        .map(operand -> sketch.isPrecise(operand, sums, columns))
                        .toList()));
    BoundedValue plain =
        new ExpressionBounder(guarded, columns::bindExpression)
            .boundFormula(expression, hasPreciseOperands);
    Expression estimate =
        columns.bindExpression(
            ExpressionBounder.suppressErrors(doubleExpression.apply(sums), Literal.FALSE));
    Expression isUnbiased =
        Expressions.createAnd(
            hasSignificantVariances.apply(sums),
            hasSignedProduct ? hasPreciseOperands : Literal.TRUE);
    BoundedValue limits = BoundedValue.createInRange(estimate, range);
    return limits
        .replaceEstimate(
            keepWhere(
                Expressions.createIsNotNull(estimate),
                createLeast(createGreatest(estimate, limits.low()), limits.high())))
        .replaceBounds(
            selectCase(hasPreciseOperands, createGreatest(plain.low(), limits.low()), limits.low()),
            selectCase(hasPreciseOperands, createLeast(plain.high(), limits.high()), limits.high()))
        .replaceUnvalidated(hasSpread ? Literal.TRUE : plain.unvalidated())
        .replaceSupport(selectCase(isUnbiased, plain.support(), ZERO));
  }
}
