package dev.cohash.planner.distribution;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;

/** Moves global plans, those that do not run per partition, between the coordinator and nodes. */
final class Sites {
  private Sites() {}

  /** Returns a plan that the coordinator, which stores no table, can run. */
  static PlanNode moveToCoordinator(PlanNode global) {
    return !containsGather(global) && Plans.containsMatch(global, PlanNode.Scan.class::isInstance)
        ? new PlanNode.Gather(global)
        : global;
  }

  /** Returns a plan that gives every node the same rows. */
  static PlanNode moveToNodes(PlanNode global, PlannerContext context) {
    // Ties in a limit or a window could be broken differently by each node.
    return Plans.containsMatch(
            global,
            node ->
                node instanceof PlanNode.Gather
                    || node instanceof PlanNode.Limit
                    || (node instanceof PlanNode.Window window && mayHaveTies(window, context)))
        ? new PlanNode.Broadcast(moveToCoordinator(global))
        : global;
  }

  /** Returns whether two rows that differ may be peers in the order of {@code window}. */
  private static boolean mayHaveTies(PlanNode.Window window, PlannerContext context) {
    List<Variable> keys = new ArrayList<>(window.partitionBy());
    keys.addAll(Plans.getSortVariables(window.orderBy()));
    return !context
        .getProperties(window.input())
        .getDependentVariables(keys)
        .containsAll(window.input().getOutputs());
  }

  /** Returns plans that one operator can read: on the coordinator if any of them must run there. */
  static List<PlanNode> moveToOneSite(List<PlanNode> globals) {
    return globals.stream().anyMatch(Sites::containsGather)
        ? globals.stream().map(Sites::moveToCoordinator).toList()
        : globals;
  }

  static boolean containsGather(PlanNode plan) {
    return Plans.containsMatch(plan, PlanNode.Gather.class::isInstance);
  }
}
