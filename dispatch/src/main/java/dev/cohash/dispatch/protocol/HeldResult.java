package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;

/**
 * Stands for large rows that stay on a node until {@link RangeRequest}s read them.
 *
 * @param id random, so a restarted node has no other rows under it
 * @param byteCount their decoded size
 */
public record HeldResult(Address holder, long id, PartitionSet partitions, long byteCount) {}
