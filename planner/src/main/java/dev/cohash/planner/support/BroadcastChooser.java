package dev.cohash.planner.support;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.List;

/** Chooses which input of a join that is not co-located is gathered and broadcast. */
public record BroadcastChooser(PlannerContext context) {
  /** Up to this row count, a broadcast costs little more than the round that gathers it. */
  public static final double SMALL_ROW_COUNT = 100_000;

  /**
   * Chooses the smaller input, unless the preferred one is small too. That is the right input,
   * since the unmatched rows of a broadcast need a further round. An inner join instead prefers an
   * input that is partitioned by the join keys, whose missing partitions affect only their own
   * keys.
   */
  public boolean broadcastsLeft(PlanNode.Join join) {
    double leftCount = new RelationEstimator(context).estimateRowCount(join.left());
    double rightCount = estimateGatheredRightRows(join);
    boolean prefersLeft =
        join.type() == JoinType.INNER
            && isPartitionedBy(join.left(), join.keys().stream().map(JoinKey::left).toList())
            && !isPartitionedBy(join.right(), Joins.getRightKeys(join.keys()));
    return prefersLeft
        ? leftCount <= Math.max(rightCount, SMALL_ROW_COUNT)
        : rightCount > Math.max(leftCount, SMALL_ROW_COUNT);
  }

  /** An existence test needs only the distinct values that the join reads. */
  private double estimateGatheredRightRows(PlanNode.Join join) {
    RelationEstimator estimator = new RelationEstimator(context);
    return join.type() == JoinType.SEMI || join.type() == JoinType.ANTI
        ? estimator.estimateGroupCount(
            join.right(),
            join.right().getOutputs().stream()
                .filter(Plans.getReferencedVariables(join)::contains)
                .toList())
        : estimator.estimateRowCount(join.right());
  }

  private boolean isPartitionedBy(PlanNode input, List<Variable> keys) {
    return !(context.getProperties(input).getLocality(keys) instanceof Locality.Spanning);
  }
}
