package dev.cohash.rpc.replication;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node must keep besides its replicas.
 *
 * @param heldDeltas by partition index, the pending deltas that name the node as a holder, after
 *     {@link AssignmentRequest#heldVersion}. It fetches those that it lacks.
 * @param heldVersion the load version up to which {@code heldDeltas} is complete
 * @param servingNodeIds by partition index, the replicas of each partition of {@code heldDeltas},
 *     and of each that the node stores but is no longer assigned
 * @param backlogs by partition index, those that the node holds, and those of its replicas
 * @param domains by node id, the zone or rack that counts for the node and for the replicas of each
 *     partition that it is no longer assigned; null if none counts
 */
public record CopyAssignment(
    Map<Integer, List<PendingDelta>> heldDeltas,
    long heldVersion,
    Map<Integer, List<Integer>> servingNodeIds,
    Map<Integer, BacklogAssignment> backlogs,
    @Nullable Map<Integer, String> domains) {
  public static final CopyAssignment EMPTY =
      new CopyAssignment(Map.of(), 0, Map.of(), Map.of(), null);

  public List<Integer> getServingNodeIds(int partitionIndex) {
    return servingNodeIds.getOrDefault(partitionIndex, List.of());
  }

  public long countDomains(Collection<Integer> nodeIds) {
    return domains == null
        ? 0
        : nodeIds.stream().map(domains::get).filter(Objects::nonNull).distinct().count();
  }
}
