package dev.cohash.rpc.replication;

import java.util.List;

/**
 * One replica that a node must hold.
 *
 * @param contentId the content id at the assignment's load version
 * @param deltas consecutive deltas, oldest first, from the node's content if it is known. The last
 *     produces {@code contentId}, unless they would be too many.
 * @param latestDeltas empty unless {@code deltas} was truncated; then the last few, by which the
 *     node recognizes a current copy
 * @param startsWithDiscard whether the first delta replaces whatever the partition held before
 * @param peerNodeIds the other nodes that may have the partition
 */
public record ReplicaAssignment(
    int partitionIndex,
    long contentId,
    List<PendingDelta> deltas,
    List<PendingDelta> latestDeltas,
    boolean startsWithDiscard,
    List<Integer> peerNodeIds) {}
