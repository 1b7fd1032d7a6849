package dev.cohash.execution.stage;

import dev.cohash.common.plan.PlanNode;

/** What an exchange has delivered. Each {@link ExchangeRunner} defines its own kind. */
interface ExchangeOutput {
  /** Returns the node of the consumer's plan whose rows these are. */
  PlanNode replacedNode();

  /** Returns whether the producer, and every stage before it, used all rows of all buckets. */
  boolean isExact();
}
