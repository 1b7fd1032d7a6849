package dev.cohash.rpc.backup;

import dev.cohash.common.codec.Ignorable;
import java.time.Duration;
import java.util.List;

/**
 * The state of a long task on a node. Repeating the request that started it returns its state
 * again.
 *
 * @param partitions what a finished {@link WriteBackup} has written
 * @param importRevision identifies the replica copies that a finished {@link PurgeReplicas} covers
 * @param stallMillis for how long a running task has been blocked by a disk that does not respond
 */
public record JobStatus(
    boolean isDone,
    List<PartitionBackup> partitions,
    long importRevision,
    @Ignorable long stallMillis) {
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(15);

  public static JobStatus createRunning(Duration stallTime) {
    return new JobStatus(false, List.of(), 0, stallTime.toMillis());
  }

  /** Returns whether a caller that has an alternative to this task should use it. */
  public boolean isStalled() {
    return stallMillis >= STALL_THRESHOLD.toMillis();
  }
}
