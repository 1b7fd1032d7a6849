package dev.cohash.storage.compaction;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;

/**
 * Lets the replicas of a partition reclaim large amounts of garbage in turns, by the wall clock.
 * One deletion makes the same runs due on all of them, and queries need one that is not busy.
 * Thread-safe.
 */
public final class CompactionSchedule {
  /** Several times the duration of rewriting the largest run. */
  private static final Duration TURN_DURATION = Duration.ofSeconds(15);

  /** A replica is number {@code index} of the {@code count} that its partition has. */
  public record ReplicaRank(int index, int count) {}

  private final InstantSource clock;
  private volatile Map<Integer, ReplicaRank> ranks = Map.of();

  public CompactionSchedule(InstantSource clock) {
    this.clock = clock;
  }

  /** {@code ranks} is by partition index. Any other partition always has its turn. */
  public void setRanks(Map<Integer, ReplicaRank> ranks) {
    this.ranks = Map.copyOf(ranks);
  }

  boolean hasTurn(int partitionIndex) {
    ReplicaRank rank = ranks.get(partitionIndex);
    return rank == null || clock.millis() / TURN_DURATION.toMillis() % rank.count == rank.index;
  }
}
