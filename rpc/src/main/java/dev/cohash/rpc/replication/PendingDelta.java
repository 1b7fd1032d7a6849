package dev.cohash.rpc.replication;

import java.util.List;

/**
 * A committed change to one partition whose staged copies are still kept.
 *
 * @param previousContentId the content id of the replica to which the delta applies
 * @param holderNodeIds the nodes that had staged it when it committed
 */
public record PendingDelta(
    long loadVersion, long stagingId, long previousContentId, List<Integer> holderNodeIds) {}
