package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The batches whose staged copies the nodes must keep. A staging id is open, then either pending or
 * released, and never goes back, so a node may delete on the evidence of any revision.
 *
 * @param openStagingIds the batches that may still commit
 * @param pendingDeltas by partition index, oldest first; no list is empty
 */
public record Staging(
    long lastStagingId, Set<Long> openStagingIds, Map<Integer, List<PendingDelta>> pendingDeltas) {
  static final Staging EMPTY = new Staging(0, Set.of(), Map.of());

  public Staging {
    openStagingIds = ImmutableSortedSet.copyOf(openStagingIds);
    pendingDeltas = ImmutableSortedMap.copyOf(pendingDeltas);
  }

  public List<PendingDelta> getPendingDeltas(int partitionIndex) {
    return pendingDeltas.getOrDefault(partitionIndex, List.of());
  }

  Staging closeBatch(long stagingId) {
    return new Staging(
        lastStagingId,
        openStagingIds.stream()
            .filter(id -> id != stagingId)
            .collect(ImmutableSortedSet.toImmutableSortedSet(Long::compare)),
        pendingDeltas);
  }

  boolean isHolder(int nodeId) {
    return pendingDeltas.values().stream()
        .flatMap(List::stream)
        .anyMatch(delta -> delta.holderNodeIds().contains(nodeId));
  }
}
