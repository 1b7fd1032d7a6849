package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;
import java.util.List;

/**
 * A stage that runs on data nodes, as one round.
 *
 * @param isPartitioned whether it runs in each partition; otherwise it reads only replicated
 *     tables, and runs once on any node
 */
public record NodeStage(PlanNode plan, boolean isPartitioned, List<Exchange> inputs)
    implements Stage {}
