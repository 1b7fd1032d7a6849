package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Makes the operators that run on the nodes independent of the order of their input, which differs
 * between replicas and between parallel scans. Each copy of a repeated subplan then has the same
 * rows, wherever it runs. See journal/planner.md.
 */
final class ReproducibleOperators {
  private static final Set<WindowCall.Function> TIE_INDEPENDENT_FUNCTIONS =
      Set.of(
          WindowCall.Function.RANK,
          WindowCall.Function.DENSE_RANK,
          WindowCall.Function.PERCENT_RANK,
          WindowCall.Function.CUME_DIST,
          WindowCall.Function.COUNT,
          WindowCall.Function.MIN,
          WindowCall.Function.MAX);

  private ReproducibleOperators() {}

  static PlanNode rewritePlan(PlanNode plan, PlannerContext context) {
    return Plans.transformBottomUp(
        plan,
        node ->
            !Plans.containsMatch(node, PlanNode.Gather.class::isInstance)
                    || context.getProperties(node).isPartitioned()
                ? sortInput(replaceSums(node))
                : node);
  }

  static boolean hasFloatingPointSum(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate
        && aggregate.calls().stream().anyMatch(ReproducibleOperators::isFloatingPointSum);
  }

  /** Returns whether {@code node} numbers, picks or lists rows in an order that may have ties. */
  static boolean dependsOnTies(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> call.function() == AggregateFunction.ARRAY_AGG);
      case PlanNode.Window window ->
          !window.calls().stream()
              .allMatch(call -> TIE_INDEPENDENT_FUNCTIONS.contains(call.function()));
      default -> false;
    };
  }

  private static boolean isFloatingPointSum(AggregateCall call) {
    return call.function() == AggregateFunction.SUM
        && call.output().type().kind().isFloatingPoint();
  }

  private static PlanNode replaceSums(PlanNode node) {
    if (!(node instanceof PlanNode.Aggregate aggregate)) {
      return node;
    }
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    calls.replaceAll(
        call ->
            isFloatingPointSum(call)
                ? new AggregateCall(
                    call.output(),
                    AggregateFunction.REPRODUCIBLE_SUM,
                    call.arguments(),
                    call.distinct(),
                    call.filter(),
                    call.orderBy())
                : call);
    return new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  /** The engine's sorts are stable, so sorting the input by all its columns breaks every tie. */
  private static PlanNode sortInput(PlanNode node) {
    if (!dependsOnTies(node) || node.getInputs().getFirst() instanceof PlanNode.Sort) {
      return node;
    }
    return Plans.mapInputs(
        node,
        input ->
            new PlanNode.Sort(
                input,
                input.getOutputs().stream().map(key -> new SortKey(key, false, false)).toList()));
  }
}
