package dev.cohash.metadata.placement;

import dev.cohash.rpc.cluster.NodeInfo;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * What the {@link Rebalancer} knows of the nodes.
 *
 * @param availableNodeIds nodes that answer and may receive replicas
 * @param stalledNodeIds nodes that have been down long enough to cancel moves to them
 * @param unwritableNodeIds nodes that answer, but whose disks are full or failing
 * @param lostNodeIds nodes that have been down for the grace period
 * @param isCurrent whether a node, the first argument, has all batches of a partition
 * @param isRebuildable whether a partition can be built without a replica, from deltas or a backup
 * @param rowCounts by partition index
 */
public record ClusterCondition(
    Map<Integer, NodeInfo> nodes,
    Set<Integer> availableNodeIds,
    Set<Integer> stalledNodeIds,
    Set<Integer> unwritableNodeIds,
    Set<Integer> lostNodeIds,
    Set<Integer> decommissionedNodeIds,
    BiPredicate<Integer, Integer> isCurrent,
    IntPredicate isRebuildable,
    IntToLongFunction rowCounts) {

  boolean mustEvacuate(int nodeId) {
    return lostNodeIds.contains(nodeId) || decommissionedNodeIds.contains(nodeId);
  }

  /** Returns whether no move waits for the replicas of a node any longer. */
  boolean isAbandoned(int nodeId) {
    return lostNodeIds.contains(nodeId)
        || (decommissionedNodeIds.contains(nodeId) && stalledNodeIds.contains(nodeId));
  }
}
