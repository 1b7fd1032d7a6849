package dev.cohash.planner.subquery;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.rewrite.ExpressionSimplifier;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes the select list of a correlated aggregate: once per group where that is safe, as for an
 * average, and otherwise for each outer row, after the left join.
 */
final class GroupProjection {
  private GroupProjection() {}

  /**
   * Returns {@code groups} with the outputs that it can compute.
   *
   * @param values how to compute the counts after the left join; receives the other outputs
   */
  static Decorrelated applyAssignments(
      List<Assignment> assignments,
      PlanNode.Aggregate aggregate,
      Decorrelated groups,
      Map<Variable, Expression> values,
      PlannerContext context) {
    Map<Variable, Expression> emptyGroup = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      emptyGroup.put(
          call.output(),
          call.function() == AggregateFunction.COUNT
              ? Expressions.createBigint(0)
              : Expressions.createNull(call.output().type()));
    }
    Map<Variable, Expression> counts = Map.copyOf(values);
    List<Assignment> perGroup = new ArrayList<>();
    for (Assignment assignment : assignments) {
      Expression value = Expressions.substituteVariables(assignment.expression(), counts);
      if (value instanceof Call
          && Joins.readsOnly(assignment.expression(), emptyGroup.keySet())
          && isNull(Expressions.substituteVariables(assignment.expression(), emptyGroup))
          && !dividesByMeasure(assignment.expression(), counts.keySet())) {
        Variable output = context.copyVariable(assignment.output());
        perGroup.add(new Assignment(output, value));
        value = output;
      }
      values.put(assignment.output(), value);
    }
    return groups.replacePlan(Plans.appendAssignments(groups.plan(), perGroup));
  }

  private static boolean isNull(Expression constant) {
    return ExpressionSimplifier.simplifyExpression(constant) instanceof Literal literal
        && literal.value() == null;
  }

  /** A zero divisor must not fail the query if it is in a group that no outer row reads. */
  private static boolean dividesByMeasure(Expression expression, Set<Variable> counts) {
    return Expressions.containsMatch(
        expression,
        operand ->
            operand instanceof Call call
                && (call.function() == ScalarFunction.DIVIDE
                    || call.function() == ScalarFunction.MODULO)
                && !counts.containsAll(Expressions.getVariables(call.arguments().getLast())));
  }
}
