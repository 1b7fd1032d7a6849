package dev.cohash.rpc.backup;

import java.util.List;

/**
 * The state of a long task on a node. Repeating the request that started it returns its state
 * again.
 *
 * @param partitions what a finished {@link WriteBackup} has written
 */
public record JobStatus(boolean isDone, List<PartitionBackup> partitions) {
  public static final JobStatus RUNNING = new JobStatus(false, List.of());
}
