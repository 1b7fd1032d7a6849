package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;
import java.util.List;

/**
 * Merges the rows of a node stage on their way up the query tree, to the coordinator.
 *
 * @param root the operator that each merge applies: an Aggregate directly above {@code gather}, or
 *     a Limit above it or above its Sort; {@code gather} itself if a merge only concatenates
 */
public record GatherExchange(PlanNode root, PlanNode.Gather gather, NodeStage producer)
    implements Exchange {
  @Override
  public PlanNode getReplacedNode() {
    return root instanceof PlanNode.Aggregate ? root : gather;
  }

  public boolean isPartitioned() {
    return producer.isPartitioned();
  }

  /** Returns the broadcasts that the producer reads. */
  public List<PlanNode.Broadcast> getBroadcasts() {
    return producer.inputs().stream()
        .filter(BroadcastExchange.class::isInstance)
        .map(input -> ((BroadcastExchange) input).broadcast())
        .toList();
  }
}
