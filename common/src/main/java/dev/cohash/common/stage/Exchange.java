package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;

/** Moves the rows of one {@link Stage}, its producer, to the stage that lists it as an input. */
public sealed interface Exchange permits GatherExchange, BroadcastExchange {
  Stage producer();

  /** Returns the node of the consumer's plan whose rows this exchange delivers. */
  PlanNode getReplacedNode();
}
