package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.cluster.PartitionSet;
import java.util.List;

/**
 * The state of the undelivered partitions of an attempt. Those in none of the sets are queued.
 *
 * @param running partitions whose execution has started
 * @param overrunning started partitions whose lateness may depend on their data
 * @param partlyRead running partitions that are bucketed, and so will return at least a part
 * @param finished partitions whose result is being merged or has yet to be sent
 * @param stalled partitions that make no progress, for a reason other than a busy node
 * @param unavailable partitions that this attempt will never return
 * @param downNodeIds the members that an aggregator has stopped waiting for
 */
public record Progress(
    PartitionSet running,
    PartitionSet overrunning,
    PartitionSet partlyRead,
    PartitionSet finished,
    PartitionSet stalled,
    PartitionSet unavailable,
    List<Integer> downNodeIds,
    Usage usage) {
  /** Returns the progress of an attempt on which nothing runs. */
  public static Progress createIdle(PartitionSet unavailable, Usage usage) {
    PartitionSet none = PartitionSet.EMPTY;
    return new Progress(none, none, none, none, none, unavailable, List.of(), usage);
  }
}
