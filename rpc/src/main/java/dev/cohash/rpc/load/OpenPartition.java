package dev.cohash.rpc.load;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.util.Map;

/**
 * A writer's request to its coordinator before it stages the first delta of a partition. Two runs
 * of a fragment need not produce the same bytes, and the query tree may start a second run at any
 * time, so the coordinator grants each staging id at most once for a partition.
 */
public record OpenPartition(long jobId, int nodeId, long writerId, int partitionIndex)
    implements Request<OpenPartition.Grant> {
  /**
   * Partitions with equal grants share one file.
   *
   * @param transferId identifies that file on the peers
   * @param peers by node id, the other live replicas, which are sent the deltas while they respond
   */
  public record Grant(long stagingId, long transferId, Map<Integer, Address> peers) {}
}
