package dev.cohash.node.replication;

import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides whether a lagging replica replays the batches that it missed, or is copied whole. The
 * replica's own size stands for that of a copy, since inserted rows add to both alike. So a replay
 * loses only by its fixed cost per delta, or if the batches rewrote the same rows again and again.
 * See journal/catch-up-by-replay.md. Confined to the event loop.
 */
final class CatchUpPolicy {
  /** This many deltas are fetched for a replica of any size. */
  private static final int MIN_REPLAYED_DELTA_COUNT = 32;

  /** A delta takes at least a page in the staged file, and another in the data file. */
  private static final long FIXED_BYTES_PER_DELTA = 8 << 10;

  /** A replay ends once it has fetched this multiple of the replica's current size. */
  private static final int MAX_FETCHED_SIZE_FACTOR = 2;

  /** A backlog whose holders do not supply its entries within this time is not replayed. */
  private static final Duration ENTRY_TIMEOUT = Duration.ofSeconds(10);

  private static final class CatchUp {
    private long fetchedByteCount;
    private long entryDeadlineNanos;
    private boolean isBacklogRejected;
  }

  private final ReplicaStorage storage;
  private final EventLoop eventLoop;
  private final Map<Integer, CatchUp> catchUps = new HashMap<>();
  private final Set<Integer> backlogIndexes = new TreeSet<>();

  CatchUpPolicy(ReplicaStorage storage, EventLoop eventLoop) {
    this.storage = storage;
    this.eventLoop = eventLoop;
  }

  /** Forgets the replicas that have caught up. */
  void retainReplicas(Set<Integer> laggingIndexes) {
    catchUps.keySet().retainAll(laggingIndexes);
    backlogIndexes.retainAll(laggingIndexes);
  }

  void recordFetchedBytes(int partitionIndex, int byteCount) {
    getCatchUp(partitionIndex).fetchedByteCount += byteCount;
  }

  boolean isReplayCheaper(int partitionIndex, long deltaCount) {
    if (deltaCount <= MIN_REPLAYED_DELTA_COUNT) {
      return true;
    }
    long replicaByteCount = storage.getReplicaByteCount(partitionIndex);
    return deltaCount * FIXED_BYTES_PER_DELTA <= replicaByteCount
        && getCatchUp(partitionIndex).fetchedByteCount
            <= MAX_FETCHED_SIZE_FACTOR * replicaByteCount;
  }

  /** Returns the replicas that replay their backlogs although a peer could supply a copy. */
  Set<Integer> getBacklogIndexes() {
    return backlogIndexes;
  }

  /**
   * Updates {@link #getBacklogIndexes} for one lagging replica, after a pass.
   *
   * @param precedesPendingDeltas whether it has a backlog, and no pending delta applies to it
   */
  void reviewBacklog(
      int partitionIndex, boolean precedesPendingDeltas, BacklogTracker.Status status) {
    CatchUp catchUp = getCatchUp(partitionIndex);
    if (!precedesPendingDeltas || catchUp.isBacklogRejected) {
      backlogIndexes.remove(partitionIndex);
      return;
    }
    long nowNanos = eventLoop.getTimeNanos();
    Integer deltaCount = status.replayCounts().get(partitionIndex);
    if (backlogIndexes.add(partitionIndex) || deltaCount != null) {
      catchUp.entryDeadlineNanos = nowNanos + ENTRY_TIMEOUT.toNanos();
    }
    catchUp.isBacklogRejected =
        deltaCount == null
            ? nowNanos - catchUp.entryDeadlineNanos > 0
                || !isReplayCheaper(partitionIndex, MIN_REPLAYED_DELTA_COUNT + 1)
            : deltaCount == 0 || !isReplayCheaper(partitionIndex, deltaCount);
    if (catchUp.isBacklogRejected) {
      backlogIndexes.remove(partitionIndex);
    }
  }

  private CatchUp getCatchUp(int partitionIndex) {
    return catchUps.computeIfAbsent(partitionIndex, _ -> new CatchUp());
  }
}
