package dev.cohash.rpc.replication;

import java.util.List;
import java.util.Map;

/**
 * What a node must keep besides its replicas.
 *
 * @param heldDeltas by partition index, the pending deltas that name the node as a holder, after
 *     {@link AssignmentRequest#heldVersion}. It fetches those that it lacks.
 * @param heldVersion the load version up to which {@code heldDeltas} is complete
 * @param servingNodeIds by partition index, the replicas of each partition of {@code heldDeltas},
 *     and of each that the node stores but is no longer assigned
 * @param backlogs by partition index, those that the node holds, and those of its replicas
 */
public record CopyAssignment(
    Map<Integer, List<PendingDelta>> heldDeltas,
    long heldVersion,
    Map<Integer, List<Integer>> servingNodeIds,
    Map<Integer, BacklogAssignment> backlogs) {
  public static final CopyAssignment EMPTY = new CopyAssignment(Map.of(), 0, Map.of(), Map.of());

  public List<Integer> getServingNodeIds(int partitionIndex) {
    return servingNodeIds.getOrDefault(partitionIndex, List.of());
  }
}
