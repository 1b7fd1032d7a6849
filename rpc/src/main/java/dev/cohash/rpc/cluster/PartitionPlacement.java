package dev.cohash.rpc.cluster;

import java.util.List;
import java.util.stream.Stream;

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

  /** Returns the nodes that serve the partition or are receiving it. */
  public List<Integer> getAssignedNodeIds() {
    return isMoving()
        ? Stream.concat(nodeIds.stream(), targetNodeIds.stream()).distinct().toList()
        : nodeIds;
  }

  public boolean isMoving() {
    return !targetNodeIds.isEmpty();
  }
}
