package dev.cohash.rpc.membership;

import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.List;

/** A coordinator's heartbeat to an aggregator, which sends one to each of {@code members}. */
public record CellStatusRequest(List<NodeInfo> members)
    implements Request<CellStatusRequest.CellStatus> {
  /** The summary of the preceding heartbeats. */
  public record CellStatus(List<Integer> downNodeIds) {}
}
