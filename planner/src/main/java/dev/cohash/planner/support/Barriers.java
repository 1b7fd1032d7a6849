package dev.cohash.planner.support;

import dev.cohash.common.plan.PlanNode;

/**
 * Optimization barriers: no predicate, projection or column pruning passes one. A barrier is a
 * Limit that limits nothing, as {@code OFFSET 0} is in PostgreSQL.
 */
public final class Barriers {
  private Barriers() {}

  public static PlanNode createBarrier(PlanNode input) {
    return new PlanNode.Limit(input, 0, null);
  }

  public static boolean isBarrier(PlanNode node) {
    return node instanceof PlanNode.Limit limit && limit.offset() == 0 && limit.count() == null;
  }
}
