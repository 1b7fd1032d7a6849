package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Request;
import java.util.List;

/** Asks a coordinator for sample work. A node has no planner with which to create its own. */
public record WarmUpRequest() implements Request<WarmUpRequest.Workload> {
  /**
   * Synthetic rows, and fragments that read them.
   *
   * @param partitionDelta the rows of any partition
   * @param fragments each fragment, encoded
   */
  public record Workload(byte[] partitionDelta, byte[] replicatedDelta, List<byte[]> fragments) {}
}
