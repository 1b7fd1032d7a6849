package dev.cohash.metadata.state;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Bounds a coordinator's heap and snapshot while replicas are down and cannot be rebuilt. */
  private static final int MAX_PENDING_DELTA_COUNT = 1_000_000;

  public Staging {
    openStagingIds = ImmutableSortedSet.copyOf(openStagingIds);
    pendingDeltas = ImmutableSortedMap.copyOf(pendingDeltas);
  }

  public List<PendingDelta> getPendingDeltas(int partitionIndex) {
    return pendingDeltas.getOrDefault(partitionIndex, List.of());
  }

  public int countPendingDeltas() {
    return pendingDeltas.values().stream().mapToInt(List::size).sum();
  }

  /** Fails with 54000 if no further batch may commit. The log does not check this on a replay. */
  public void checkBacklog() {
    if (countPendingDeltas() >= MAX_PENDING_DELTA_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%d changes of partitions are waiting for replicas that are down; the limit is %d"
              .formatted(countPendingDeltas(), MAX_PENDING_DELTA_COUNT),
          "Nothing was loaded. Start or decommission the nodes that are down.");
    }
  }

  Staging closeBatch(long stagingId) {
    return new Staging(
        lastStagingId,
        openStagingIds.stream()
            .filter(id -> id != stagingId)
            .collect(ImmutableSortedSet.toImmutableSortedSet(Long::compare)),
        pendingDeltas);
  }

  /** Ignores deltas that were released, and nodes outside {@code activeNodeIds}. */
  Staging addHolders(List<Command.AddHolders.Holder> holders, Set<Integer> activeNodeIds) {
    Table<Integer, Long, Set<Integer>> addedIds = HashBasedTable.create();
    for (Command.AddHolders.Holder holder : holders) {
      if (activeNodeIds.contains(holder.nodeId())) {
        addedIds
            .row(holder.partitionIndex())
            .computeIfAbsent(holder.stagingId(), _ -> new TreeSet<>())
            .add(holder.nodeId());
      }
    }
    return new Staging(
        lastStagingId,
        openStagingIds,
        Maps.toMap(
            pendingDeltas.keySet(),
            index ->
                getPendingDeltas(index).stream()
                    .map(delta -> addHolderIds(delta, addedIds.get(index, delta.stagingId())))
                    .toList()));
  }

  private static PendingDelta addHolderIds(PendingDelta delta, @Nullable Set<Integer> nodeIds) {
    return nodeIds == null
        ? delta
        : new PendingDelta(
            delta.loadVersion(),
            delta.stagingId(),
            delta.previousContentId(),
            Stream.concat(delta.holderNodeIds().stream(), nodeIds.stream()).distinct().toList());
  }

  boolean isHolder(int nodeId) {
    return pendingDeltas.values().stream()
        .flatMap(List::stream)
        .anyMatch(delta -> delta.holderNodeIds().contains(nodeId));
  }
}
