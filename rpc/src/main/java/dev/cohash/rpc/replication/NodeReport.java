package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.PartitionEntry;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's replicas on stable storage.
 *
 * @param processId as in {@link AssignmentRequest}
 * @param version the newest on which the node has acted
 * @param storedVersion the newest that the node would report after a restart
 * @param partitionIndexes the assigned replicas, in ascending order
 * @param loadVersions for each, a load version up to which it has every batch, or {@link #UNKNOWN}
 * @param unassignedContentIds of the stored replicas that are not assigned, by partition index
 * @param backlogVersions by partition index, the load version up to which it has every delta of a
 *     {@link Backlog} that it holds
 * @param disputedIndexes the replicas that queries do not read, because a peer's differs
 * @param hasWriteFailure whether its disk was recently full or failing
 * @param copyVersions by partition index, the load version of each copy that it is receiving or has
 *     yet to bring up to date; null if there is none
 * @param heldVersion as in {@link AssignmentRequest}
 */
public record NodeReport(
    long processId,
    MetadataVersion version,
    MetadataVersion storedVersion,
    int[] partitionIndexes,
    long[] loadVersions,
    Map<Integer, Long> unassignedContentIds,
    Map<Integer, Long> backlogVersions,
    Set<Integer> disputedIndexes,
    boolean hasWriteFailure,
    @Nullable Map<Integer, Long> copyVersions,
    long heldVersion,
    VerificationStatus verification) {
  public static final long UNKNOWN = -1;

  /** Returns the load version of a replica, or {@link #UNKNOWN}. */
  public long getLoadVersion(int partitionIndex) {
    int index = Arrays.binarySearch(partitionIndexes, partitionIndex);
    return index < 0 ? UNKNOWN : loadVersions[index];
  }

  /** Returns whether a replica and the replicated tables have every batch up to a load version. */
  public boolean canServe(int partitionIndex, long loadVersion) {
    return getLoadVersion(partitionIndex) >= loadVersion
        && getLoadVersion(PartitionEntry.REPLICATED_PARTITION_INDEX) >= loadVersion;
  }

  /** Returns whether a replica, or that of the replicated tables, is disputed. */
  public boolean isDisputed(int partitionIndex) {
    return disputedIndexes.contains(partitionIndex)
        || disputedIndexes.contains(PartitionEntry.REPLICATED_PARTITION_INDEX);
  }
}
