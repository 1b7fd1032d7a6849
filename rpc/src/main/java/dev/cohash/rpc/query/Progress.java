package dev.cohash.rpc.query;

import java.util.List;

/**
 * The state of the unfinished partitions of an attempt. Those in none of the sets are queued.
 *
 * @param running partitions whose execution has started
 * @param stalled partitions that make no progress, for a reason other than a busy node
 * @param unavailable partitions that this attempt will never return
 * @param downNodeIds the members that an aggregator has stopped waiting for
 */
public record Progress(
    PartitionSet running,
    PartitionSet stalled,
    PartitionSet unavailable,
    List<Integer> downNodeIds,
    Usage usage) {}
