package dev.cohash.rpc.replication;

import java.util.List;

/**
 * One replica that a node must hold.
 *
 * @param contentId the content id at the assignment's load version
 * @param deltas consecutive deltas, oldest first, of which the last produces {@code contentId}
 * @param startsWithDiscard whether the first delta replaces whatever the partition held before
 * @param peerNodeIds the other nodes that may have the partition
 */
public record ReplicaAssignment(
    int partitionIndex,
    long contentId,
    List<PendingDelta> deltas,
    boolean startsWithDiscard,
    List<Integer> peerNodeIds) {}
