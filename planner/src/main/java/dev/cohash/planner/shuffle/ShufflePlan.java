package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.SizeEstimator;

/**
 * The input of a {@link ShufflePlanner}: a distributed plan that gathers both inputs of each join
 * whose broadcast would cost more than an exchange. It has the outputs of the query's usual plan.
 *
 * @param streamsResult whether the final plan should read {@link ShuffleBackend#streamRows}
 */
public record ShufflePlan(
    PlanNode root,
    ShuffleCosts costs,
    SizeEstimator sizes,
    PlannerContext context,
    boolean streamsResult) {
  /** Returns the row count of the largest relation that may leave the partitions. */
  public double estimateMaxRowCount() {
    return estimateMaxRowCount(root, false);
  }

  private double estimateMaxRowCount(PlanNode node, boolean isInPartitions) {
    if (node instanceof PlanNode.Aggregate aggregate && ShuffleChooser.isMergedByTree(aggregate)) {
      // Only its state moves, not the rows of its Gather.
      return Math.max(
          sizes.estimateStateCount(aggregate),
          estimateMaxRowCount(aggregate.input().getInputs().getFirst(), true));
    }
    boolean hasLocalInputs =
        node instanceof PlanNode.Gather
            || (isInPartitions && !(node instanceof PlanNode.Broadcast));
    return node.getInputs().stream()
        .mapToDouble(input -> estimateMaxRowCount(input, hasLocalInputs))
        .reduce(isInPartitions ? 0 : sizes.estimateRowCount(node), Math::max);
  }
}
