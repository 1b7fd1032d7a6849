package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;

/** Sends all rows of a coordinator stage to every node that runs the consumer. */
public record BroadcastExchange(PlanNode.Broadcast broadcast, CoordinatorStage producer)
    implements Exchange {
  @Override
  public PlanNode getReplacedNode() {
    return broadcast;
  }
}
