package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.aggregate.WeightedFormula;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.manifest.RowSource;
import java.util.List;
import java.util.Map;

/** Finds the formulas that a query computes from the totals of an Aggregate over weighted rows. */
public final class WeightedFormulas {
  private WeightedFormulas() {}

  public static List<WeightedFormula> findFormulas(
      PlanNode.Aggregate aggregate, RowSource source, PlanNode query) {
    List<AggregateCall> totals =
        aggregate.calls().stream()
            .filter(call -> !call.distinct())
            .filter(
                call ->
                    call.function() == AggregateFunction.SUM
                        || call.function() == AggregateFunction.COUNT)
            .toList();
    KnownFormulas formulas = new KnownFormulas(aggregate, source);
    return MomentDesign.findSmoothExpressions(aggregate, totals, query).stream()
        .filter(expression -> expression.type().kind().isNumber())
        .map(
            expression ->
                new WeightedFormula(
                    expression,
                    sums -> convertToDoubles(expression, sums),
                    formulas.findRange(expression),
                    !formulas.findSquaredDeviations(expression).isEmpty()))
        .toList();
  }

  private static Expression convertToDoubles(
      Expression expression, Map<Variable, Expression> sums) {
    Expression core = SmoothFunction.stripWrappers(expression);
    return switch (core) {
      case Call call ->
          DoubleExpressions.applyFunction(
              call.function(),
              call.arguments().stream()
                  .map(argument -> convertToDoubles(argument, sums))
                  .toArray(Expression[]::new));
      case Literal literal ->
          Expressions.createDouble(((Number) requireNonNull(literal.value())).doubleValue());
      default -> requireNonNull(sums.get(core));
    };
  }
}
