package dev.cohash.planner.stage;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.SizeEstimator;
import java.util.OptionalDouble;

/**
 * Predicts whether the statistics for intervals cost more than the query itself. They take dozens
 * of sums for each group of each partition.
 */
public final class StatisticsCost {
  private static final double MIN_GROUP_COUNT = 1_000;

  /** The statistics of fewer groups, summed over the partitions, take some milliseconds. */
  private static final double MIN_PARTITION_GROUP_COUNT = 100_000;

  /** The statistics of one group in one partition cost about as much as this many input rows. */
  private static final double ROWS_PER_PARTITION_GROUP = 16;

  /**
   * Beyond this many groups, each in fewer than {@link #MIN_PARTITIONS_PER_GROUP} partitions, the
   * merge of the groups is the main cost, with or without statistics.
   */
  private static final double MAX_SPARSE_GROUP_COUNT = 250_000;

  private static final double MIN_PARTITIONS_PER_GROUP = 4;

  /**
   * The row of each distinct value has the statistics of all such calls, so it counts as a group.
   */
  private static final int MIN_DISTINCT_CALL_COUNT = 5;

  private StatisticsCost() {}

  /** Returns whether {@code plan} has a large grouping with few rows per group and partition. */
  public static boolean dominatesQuery(QueryPlan plan, Catalog catalog, Manifest manifest) {
    PlannerContext context =
        new PlannerContext(catalog, manifest, plan.variables(), Checkpoints::passCheckpoint);
    SizeEstimator sizes = new SizeEstimator(context, false, _ -> OptionalDouble.empty());
    return Plans.containsMatch(
        plan.root(),
        node ->
            node instanceof PlanNode.Aggregate aggregate
                && (!aggregate.keys().isEmpty() || hasManyDistinctCalls(aggregate))
                && aggregate.input() instanceof PlanNode.Gather gather
                && context.getProperties(gather.input()).isPartitioned()
                && dominatesGrouping(
                    hasManyDistinctCalls(aggregate)
                        ? sizes.estimateStateCount(aggregate)
                        : sizes.estimateRowCount(aggregate),
                    sizes.estimateRowCount(gather),
                    catalog.partitionCount()));
  }

  private static boolean hasManyDistinctCalls(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream().filter(AggregateCall::distinct).count()
        >= MIN_DISTINCT_CALL_COUNT;
  }

  private static boolean dominatesGrouping(
      double groupCount, double inputRowCount, int partitionCount) {
    double partitionGroupCount = Math.min(inputRowCount, groupCount * partitionCount);
    return groupCount >= MIN_GROUP_COUNT
        && (groupCount <= MAX_SPARSE_GROUP_COUNT
            || partitionGroupCount >= MIN_PARTITIONS_PER_GROUP * groupCount)
        && partitionGroupCount >= MIN_PARTITION_GROUP_COUNT
        && partitionGroupCount * ROWS_PER_PARTITION_GROUP >= inputRowCount;
  }
}
