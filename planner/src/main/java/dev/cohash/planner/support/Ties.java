package dev.cohash.planner.support;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the operators of a plan without subqueries that choose among tied rows. */
public final class Ties {
  private Ties() {}

  /** Returns whether two evaluations of {@code node} on the same rows may give different rows. */
  public static boolean choosesAmongTies(PlanNode node, PlannerContext context) {
    if (!OrderDependence.TIES.appliesTo(node)) {
      return false;
    }
    PlanNode input = node.getInputs().getFirst();
    return switch (node) {
      case PlanNode.Window window ->
          !getDeterminedVariables(input, window.partitionBy(), window.getSortKeys(), context)
              .containsAll(input.getOutputs());
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .filter(OrderDependence::dependsOnTies)
              .anyMatch(call -> !isOrderedUniquely(aggregate, call, context));
      default ->
          !getDeterminedVariables(
                  input,
                  List.of(),
                  input instanceof PlanNode.Sort sort ? sort.keys() : List.of(),
                  context)
              .containsAll(input.getOutputs());
    };
  }

  /**
   * Returns whether the distributed {@code plan} may evaluate one choice among ties twice. Rules
   * change the copies of an operator beyond recognition, but no copy is below another, so any two
   * choices in separate branches count.
   */
  public static boolean mayRepeatChoice(PlanNode plan, PlannerContext context) {
    return countChoices(plan, context) > 1;
  }

  private static int countChoices(PlanNode node, PlannerContext context) {
    int count = 0;
    for (PlanNode input : node.getInputs()) {
      count += countChoices(input, context);
    }
    if (count > 0) {
      return readsInputRepeatedly(node) ? count + 1 : count;
    }
    // A limit inside the partitions only prepares one on the coordinator, or tests for any row.
    boolean isPartial =
        node instanceof PlanNode.Limit && context.getProperties(node).isPartitioned();
    return !isPartial && choosesAmongTies(node, context) && OrderDependence.readsTable(node)
        ? 1
        : 0;
  }

  /** Returns whether {@code node} has a percentile, which takes several rounds over its input. */
  public static boolean readsInputRepeatedly(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate
        && aggregate.calls().stream()
            .anyMatch(
                call ->
                    switch (call.function()) {
                      case PERCENTILE_CONT, PERCENTILE_DISC -> true;
                      default -> false;
                    });
  }

  private static boolean isOrderedUniquely(
      PlanNode.Aggregate aggregate, AggregateCall call, PlannerContext context) {
    return getDeterminedVariables(aggregate.input(), aggregate.keys(), call.orderBy(), context)
        .containsAll(Expressions.getVariables(call.arguments().getFirst()));
  }

  /** Returns the outputs of {@code input} on which tied rows agree. */
  public static Set<Variable> getDeterminedVariables(
      PlanNode input, List<Variable> groupKeys, List<SortKey> order, PlannerContext context) {
    List<Variable> keys = new ArrayList<>(groupKeys);
    keys.addAll(Plans.getSortVariables(order));
    return context.getProperties(input).getDependentVariables(keys);
  }
}
