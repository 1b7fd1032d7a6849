package dev.cohash.node.replication;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.BacklogAssignment;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the assigned {@link Backlog}s with the disk. A pass reads only what was added since the
 * previous one, so its cost does not grow with an outage. Blocks; used by one pass at a time.
 */
final class BacklogTracker {
  /** How many deltas of one partition a pass fetches or replays. */
  private static final int MAX_DELTA_COUNT = 64;

  /**
   * What one pass found, by partition index.
   *
   * @param baseVersions those of the backlogs that the pass was assigned
   * @param storedVersions the load version up to which a holder has every entry and delta
   * @param missingDeltas the next deltas that a holder must fetch
   * @param replayDeltas the next deltas that a replica can apply
   * @param replayCounts how many deltas of a fully listed backlog follow the replica; 0 if none
   *     applies
   * @param contentVersions the load version of each content id in a backlog that is to be replayed
   * @param entrySourceIds the holders of the backlogs of which this node lacks entries
   */
  record Status(
      Map<Integer, Long> baseVersions,
      Map<Integer, Long> storedVersions,
      ListMultimap<Integer, PendingDelta> missingDeltas,
      ListMultimap<Integer, PendingDelta> replayDeltas,
      Map<Integer, Integer> replayCounts,
      Map<Integer, Map<Long, Long>> contentVersions,
      Set<Integer> entrySourceIds) {
    /** Creates the status that {@link #compareBacklogs} fills. */
    Status(Map<Integer, BacklogAssignment> backlogs) {
      this(
          getBaseVersions(backlogs),
          new TreeMap<>(),
          MultimapBuilder.treeKeys().arrayListValues().build(),
          MultimapBuilder.treeKeys().arrayListValues().build(),
          new TreeMap<>(),
          new TreeMap<>(),
          new TreeSet<>());
    }

    /** Returns {@link NodeReport#UNKNOWN} unless the pass found a content in {@code backlog}. */
    long findContentVersion(int partitionIndex, Backlog backlog, long contentId) {
      return Objects.equals(baseVersions.get(partitionIndex), backlog.baseVersion())
          ? contentVersions
              .getOrDefault(partitionIndex, Map.of())
              .getOrDefault(contentId, NodeReport.UNKNOWN)
          : NodeReport.UNKNOWN;
    }

    /** Omits the backlogs that {@code backlogs} has replaced since the pass. */
    Map<Integer, Long> selectStoredVersions(Map<Integer, BacklogAssignment> backlogs) {
      Set<Integer> indexes =
          Maps.difference(baseVersions, getBaseVersions(backlogs)).entriesInCommon().keySet();
      return new TreeMap<>(Maps.filterKeys(storedVersions, indexes::contains));
    }
  }

  private record Position(long loadVersion, long contentId) {}

  private final int nodeId;
  private final ReplicaStorage storage;
  private final BacklogIndex index;

  /** By partition index, the end of the deltas that are known to be stored. */
  private final Map<Integer, Position> storedPositions = new HashMap<>();

  /** As of the last {@link #releaseEntries}; null before the first. */
  private @Nullable Map<Integer, Long> retainedBaseVersions;

  private long deltaLossCount;

  BacklogTracker(int nodeId, ReplicaStorage storage, BacklogIndex index) {
    this.nodeId = nodeId;
    this.storage = storage;
    this.index = index;
  }

  /** Drops the entries that are in none of {@code backlogs}. */
  void releaseEntries(Map<Integer, BacklogAssignment> backlogs) {
    Map<Integer, Long> baseVersions = getBaseVersions(backlogs);
    // A fetch may add entries after the last backlog has ended.
    if (!baseVersions.isEmpty() && baseVersions.equals(retainedBaseVersions)) {
      return;
    }
    if (retainedBaseVersions != null) {
      storedPositions
          .keySet()
          .retainAll(
              Maps.difference(baseVersions, retainedBaseVersions).entriesInCommon().keySet());
    }
    index.retainEntries(
        entry ->
            entry.getPartitionIndexes().stream()
                .anyMatch(
                    partitionIndex ->
                        entry.loadVersion()
                            > baseVersions.getOrDefault(partitionIndex, Long.MAX_VALUE)));
    retainedBaseVersions = baseVersions;
  }

  /**
   * Stores the entries of the next deltas, and finds what is missing.
   *
   * @param replayIndexes the replicas that replay their backlogs
   */
  void compareBacklogs(
      Map<Integer, BacklogAssignment> backlogs, Set<Integer> replayIndexes, Status status) {
    releaseEntries(backlogs);
    addNextEntries(backlogs);
    if (deltaLossCount != storage.getDeltaLossCount()) {
      deltaLossCount = storage.getDeltaLossCount();
      storedPositions.clear();
    }

    backlogs.forEach(
        (partitionIndex, assigned) -> {
          if (assigned.backlog().holderNodeIds().contains(nodeId)) {
            compareHeldDeltas(partitionIndex, assigned, status);
          }
          if (replayIndexes.contains(partitionIndex)) {
            planReplay(partitionIndex, assigned.backlog(), status);
          }
        });
    status.entrySourceIds().remove(nodeId);
  }

  /**
   * Returns the partitions whose backlogs this node holds or replays. A replica that lags behind a
   * backlog of other holders needs no delta of it, and may need the space to catch up.
   */
  BitSet retainBacklogs(Map<Integer, BacklogAssignment> backlogs, Set<Integer> replayIndexes) {
    BitSet partitionIndexes = new BitSet();
    backlogs.forEach(
        (partitionIndex, assigned) -> {
          if (assigned.backlog().holderNodeIds().contains(nodeId)
              || replayIndexes.contains(partitionIndex)) {
            partitionIndexes.set(partitionIndex);
          } else {
            storedPositions.remove(partitionIndex);
          }
        });
    return partitionIndexes;
  }

  /** Returns the partitions whose backlogs this node holds, but cannot list in full. */
  Set<Integer> findUnlistedPartitions(Map<Integer, BacklogAssignment> backlogs) {
    Set<Integer> partitionIndexes = new TreeSet<>();
    backlogs.forEach(
        (partitionIndex, assigned) -> {
          if (assigned.backlog().holderNodeIds().contains(nodeId)
              && listUncheckedDeltas(partitionIndex, assigned.backlog()).isEmpty()) {
            partitionIndexes.add(partitionIndex);
          }
        });
    return partitionIndexes;
  }

  private void addNextEntries(Map<Integer, BacklogAssignment> backlogs) {
    record Batch(long loadVersion, long stagingId) {}
    Map<Batch, BitSet> partitionIndexes = new HashMap<>();
    backlogs.forEach(
        (partitionIndex, assigned) -> {
          for (PendingDelta delta : assigned.nextDeltas()) {
            partitionIndexes
                .computeIfAbsent(
                    new Batch(delta.loadVersion(), delta.stagingId()), _ -> new BitSet())
                .set(partitionIndex);
          }
        });
    List<BacklogEntry> entries = new ArrayList<>();
    partitionIndexes.forEach(
        (batch, indexes) ->
            entries.add(
                new BacklogEntry(batch.loadVersion(), batch.stagingId(), indexes.toLongArray())));
    index.addEntries(entries);
  }

  private void compareHeldDeltas(int partitionIndex, BacklogAssignment assigned, Status status) {
    Backlog backlog = assigned.backlog();
    Position start = getStoredPosition(partitionIndex, backlog);
    Optional<List<PendingDelta>> listedDeltas = listUncheckedDeltas(partitionIndex, backlog);
    if (listedDeltas.isEmpty()) {
      status.entrySourceIds().addAll(backlog.holderNodeIds());
      return;
    }
    Stream<PendingDelta> nextDeltas =
        assigned.nextDeltas().stream().filter(delta -> delta.loadVersion() > start.loadVersion());
    List<PendingDelta> missingDeltas = status.missingDeltas().get(partitionIndex);
    Position end = start;
    for (PendingDelta delta : Stream.concat(listedDeltas.get().stream(), nextDeltas).toList()) {
      if (storage.getDeltaCount(delta.stagingId(), partitionIndex) == 0) {
        missingDeltas.add(delta);
        if (missingDeltas.size() == MAX_DELTA_COUNT) {
          break;
        }
      } else if (missingDeltas.isEmpty()) {
        end =
            new Position(
                delta.loadVersion(),
                PartitionEntry.computeContentId(delta.previousContentId(), delta.stagingId()));
      }
    }
    storedPositions.put(partitionIndex, end);
    status.storedVersions().put(partitionIndex, end.loadVersion());
  }

  private Position getStoredPosition(int partitionIndex, Backlog backlog) {
    return storedPositions.getOrDefault(
        partitionIndex, new Position(backlog.baseVersion(), backlog.baseContentId()));
  }

  /** Returns the deltas after the stored position, unless an entry is missing. */
  private Optional<List<PendingDelta>> listUncheckedDeltas(int partitionIndex, Backlog backlog) {
    Position start = getStoredPosition(partitionIndex, backlog);
    if (start.loadVersion() >= backlog.lastVersion()) {
      return Optional.of(List.of());
    }
    return index.listDeltas(
        partitionIndex,
        new Backlog(
            start.loadVersion(),
            start.contentId(),
            backlog.lastVersion(),
            backlog.lastContentId(),
            backlog.holderNodeIds()));
  }

  private void planReplay(int partitionIndex, Backlog backlog, Status status) {
    long contentId = storage.getContentIds().getOrDefault(partitionIndex, 0L);
    index
        .listDeltas(partitionIndex, backlog)
        .ifPresentOrElse(
            deltas -> {
              status
                  .contentVersions()
                  .put(
                      partitionIndex,
                      deltas.stream()
                          .collect(
                              Collectors.toMap(
                                  PendingDelta::previousContentId,
                                  delta -> delta.loadVersion() - 1)));
              List<PendingDelta> remainingDeltas =
                  deltas.stream()
                      .dropWhile(delta -> delta.previousContentId() != contentId)
                      .toList();
              status.replayCounts().put(partitionIndex, remainingDeltas.size());
              remainingDeltas.stream()
                  .limit(MAX_DELTA_COUNT)
                  .forEach(status.replayDeltas().get(partitionIndex)::add);
            },
            () -> status.entrySourceIds().addAll(backlog.holderNodeIds()));
  }

  private static Map<Integer, Long> getBaseVersions(Map<Integer, BacklogAssignment> backlogs) {
    return Maps.transformValues(backlogs, assigned -> assigned.backlog().baseVersion());
  }
}
