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
    boolean streamsResult) {}
