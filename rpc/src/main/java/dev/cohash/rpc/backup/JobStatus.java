package dev.cohash.rpc.backup;

import java.util.List;

/**
 * The state of a long task on a node. Repeating the request that started it returns its state
 * again.
 *
 * @param partitions what a finished {@link WriteBackup} has written
 * @param importRevision identifies the replica copies that a finished {@link PurgeReplicas} covers
 */
public record JobStatus(boolean isDone, List<PartitionBackup> partitions, long importRevision) {
  public static final JobStatus RUNNING = new JobStatus(false, List.of(), 0);
}
