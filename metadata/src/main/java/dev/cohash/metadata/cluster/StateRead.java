package dev.cohash.metadata.cluster;

import dev.cohash.rpc.cluster.ClusterState;

/**
 * The result of reading the cluster state.
 *
 * @param linearizable whether a quorum confirmed that {@code state} includes every acknowledged
 *     batch. If false, {@code state} is the last known one, less the access that the nodes know to
 *     be revoked, and no answer from it is exact.
 * @param incompletePartitionCount partitions whose {@link PartitionLoss} is not accepted; unless it
 *     is 0, no answer is exact
 */
public record StateRead(ClusterState state, boolean linearizable, int incompletePartitionCount) {}
