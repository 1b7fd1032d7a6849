package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.BoundedValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Raises or lowers what a {@link BoundedPlan} claims to know. */
public final class Certainty {
  private Certainty() {}

  /**
   * Returns a materialized plan without bounds if each of its rows and values turned out certain,
   * so that a later round runs as fast as after an exact one.
   */
  public static BoundedPlan dropNeedlessBounds(
      BoundedPlan plan, List<Variable> outputs, BoundingContext context) {
    if (plan.hasCertainRows()) {
      return plan;
    }
    List<Expression> certainties = new ArrayList<>(List.of(plan.state().certain()));
    outputs.stream()
        .filter(plan::isUncertain)
        .forEach(output -> certainties.add(plan.getValue(output).isCertain()));
    if (context.countRows(plan.node(), negatePredicate(createAnd(certainties))) > 0) {
      return plan;
    }
    List<Assignment> estimates =
        outputs.stream()
            .map(output -> new Assignment(output, plan.getValue(output).estimate()))
            .toList();
    return context.materializePlan(
        new BoundedPlan(
            new PlanNode.Project(plan.node(), estimates),
            Map.of(),
            RowState.CERTAIN,
            plan.unseenRows(),
            List.of()));
  }

  /**
   * Returns {@code plan}, the relation of {@code node}, without any bound or proof of membership.
   */
  public static BoundedPlan dropProofs(BoundedPlan plan, PlanNode node) {
    List<Variable> uncertainOutputs =
        node instanceof PlanNode.Aggregate aggregate
            ? aggregate.calls().stream()
                .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
                .map(AggregateCall::output)
                .toList()
            : node.getOutputs().stream().filter(plan::isUncertain).toList();
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(plan.values());
    values.replaceAll((_, value) -> openBounds(value));
    uncertainOutputs.forEach(output -> values.put(output, openBounds(plan.getValue(output))));
    boolean hasOneRow = node instanceof PlanNode.Aggregate aggregate && aggregate.keys().isEmpty();
    return new BoundedPlan(
        plan.node(),
        values,
        plan.state(),
        hasOneRow ? List.of() : List.of(UnseenRows.UNKNOWN),
        plan.order());
  }

  /** Keeps {@link BoundedValue#unseen}, without which an unseen count would be shown as 0. */
  private static BoundedValue openBounds(BoundedValue value) {
    BoundedValue open = BoundedValue.createUnbounded(value.estimate());
    return new BoundedValue(
        open.estimate(),
        open.low(),
        open.high(),
        open.mayBeNull(),
        value.unseen(),
        value.unvalidated(),
        value.support());
  }
}
