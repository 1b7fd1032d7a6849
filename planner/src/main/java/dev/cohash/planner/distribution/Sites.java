package dev.cohash.planner.distribution;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Ties;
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
    // Each node could break ties differently.
    return Plans.containsMatch(
            global,
            node ->
                node instanceof PlanNode.Gather
                    || node instanceof PlanNode.Limit
                    || Ties.choosesAmongTies(node, context))
        ? new PlanNode.Broadcast(moveToCoordinator(global))
        : global;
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
