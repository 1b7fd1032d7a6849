package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.List;
import java.util.function.UnaryOperator;

/** Some rows of a relation, as a plan that has not run yet, and the site where it can run. */
public record Part(Site site, PlanNode plan) {
  public sealed interface Site {}

  /** The plan runs once, and its scans are below Gather nodes. */
  public record Coordinator() implements Site {}

  /** The plan is the input of a Gather, and runs in each sampling unit. */
  public record Partitions() implements Site {}

  /**
   * The plan runs once per range, and its Input nodes read that range of their exchanges.
   *
   * @param hashKeys the variables whose hash is the range of a row; empty if there are none
   */
  public record Ranges(int rangeCount, List<Variable> hashKeys) implements Site {}

  Part mapPlan(UnaryOperator<PlanNode> operator) {
    return new Part(site, operator.apply(plan));
  }
}
