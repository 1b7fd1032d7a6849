package dev.cohash.rpc.cluster;

import java.util.List;

/**
 * The nodes that store one partition.
 *
 * @param nodeIds the replicas that serve queries, in order of preference, all in one cell
 * @param targetNodeIds the replicas after a move that is in progress; empty if there is none. They
 *     replace {@code nodeIds} once they are current.
 */
public record PartitionPlacement(List<Integer> nodeIds, List<Integer> targetNodeIds) {
  public PartitionPlacement {
    nodeIds = List.copyOf(nodeIds);
    targetNodeIds = List.copyOf(targetNodeIds);
  }

  /** Returns whether the node serves the partition or is receiving it. */
  public boolean isAssignedTo(int nodeId) {
    return nodeIds.contains(nodeId) || targetNodeIds.contains(nodeId);
  }

  public boolean isMoving() {
    return !targetNodeIds.isEmpty();
  }
}
