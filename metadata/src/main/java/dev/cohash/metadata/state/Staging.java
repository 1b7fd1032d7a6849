package dev.cohash.metadata.state;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * @param backlogs by partition index, the deltas before the pending ones; null in formats 1 to 3
 */
public record Staging(
    long lastStagingId,
    Set<Long> openStagingIds,
    Map<Integer, List<PendingDelta>> pendingDeltas,
    Map<Integer, Backlog> backlogs) {
  static final Staging EMPTY = new Staging(0, Set.of(), Map.of(), Map.of());

  /**
   * Bounds a coordinator's heap and snapshot while deltas can neither be released nor join a
   * backlog.
   */
  private static final int MAX_PENDING_DELTA_COUNT = 1_000_000;

  public Staging {
    openStagingIds = ImmutableSortedSet.copyOf(openStagingIds);
    pendingDeltas = ImmutableSortedMap.copyOf(pendingDeltas);
    backlogs = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(backlogs, Map.of()));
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
        pendingDeltas,
        backlogs);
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
                    .toList()),
        backlogs);
  }

  Staging removeHolder(int nodeId, long loadVersion) {
    return new Staging(
        lastStagingId,
        openStagingIds,
        Maps.toMap(
            pendingDeltas.keySet(),
            index ->
                getPendingDeltas(index).stream()
                    .map(
                        delta ->
                            delta.loadVersion() > loadVersion
                                ? delta
                                : removeHolderId(delta, nodeId))
                    .toList()),
        backlogs);
  }

  private static PendingDelta removeHolderId(PendingDelta delta, int nodeId) {
    return new PendingDelta(
        delta.loadVersion(),
        delta.stagingId(),
        delta.previousContentId(),
        delta.holderNodeIds().stream().filter(id -> id != nodeId).toList());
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

  /** Ignores a partition without pending deltas, which were released meanwhile. */
  Staging changeBacklogs(Map<Integer, Command.ChangeBacklogs.Change> changes) {
    Map<Integer, List<PendingDelta>> nextDeltas = new HashMap<>(pendingDeltas);
    Map<Integer, Backlog> nextBacklogs = new HashMap<>(backlogs);
    Maps.filterKeys(changes, pendingDeltas::containsKey)
        .forEach(
            (index, change) -> {
              List<PendingDelta> deltas = getPendingDeltas(index);
              PendingDelta first = deltas.getFirst();
              Backlog previous = backlogs.get(index);
              long baseVersion =
                  previous == null ? first.loadVersion() - 1 : previous.baseVersion();
              long baseContentId =
                  previous == null ? first.previousContentId() : previous.baseContentId();
              long lastVersion = previous == null ? baseVersion : previous.lastVersion();
              int movedCount = 0;
              while (previous != null
                  && movedCount < deltas.size() - 1
                  && deltas.get(movedCount).loadVersion() <= change.loadVersion()) {
                lastVersion = deltas.get(movedCount++).loadVersion();
              }
              nextDeltas.put(index, List.copyOf(deltas.subList(movedCount, deltas.size())));
              nextBacklogs.put(
                  index,
                  new Backlog(
                      baseVersion,
                      baseContentId,
                      lastVersion,
                      deltas.get(movedCount).previousContentId(),
                      change.holderNodeIds()));
            });
    return new Staging(lastStagingId, openStagingIds, nextDeltas, nextBacklogs);
  }

  /** Releases the deltas of each partition up to a load version, and a backlog only as a whole. */
  Staging releaseDeltas(Map<Integer, Long> loadVersions) {
    Map<Integer, List<PendingDelta>> nextDeltas = new HashMap<>(pendingDeltas);
    Map<Integer, Backlog> nextBacklogs = new HashMap<>(backlogs);
    loadVersions.forEach(
        (index, loadVersion) -> {
          nextDeltas.put(
              index,
              getPendingDeltas(index).stream()
                  .filter(delta -> delta.loadVersion() > loadVersion)
                  .toList());
          nextBacklogs.computeIfPresent(
              index, (_, backlog) -> backlog.lastVersion() > loadVersion ? backlog : null);
        });
    nextDeltas.values().removeIf(List::isEmpty);
    return new Staging(lastStagingId, openStagingIds, nextDeltas, nextBacklogs);
  }

  public List<Integer> getBacklogHolderIds(int partitionIndex) {
    Backlog backlog = backlogs.get(partitionIndex);
    return backlog == null ? List.of() : backlog.holderNodeIds();
  }

  boolean isHolder(int nodeId) {
    return backlogs.values().stream().anyMatch(backlog -> backlog.holderNodeIds().contains(nodeId))
        || pendingDeltas.values().stream()
            .flatMap(List::stream)
            .anyMatch(delta -> delta.holderNodeIds().contains(nodeId));
  }
}
