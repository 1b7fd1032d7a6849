package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;
import java.util.List;

/**
 * Asks which committed deltas a node has on stable storage, staged or applied.
 *
 * @param nodeId the intended recipient; another node may have taken its port
 */
public record FindDeltas(int nodeId, List<Delta> deltas) implements Request<FindDeltas.Found> {
  public record Delta(int partitionIndex, long stagingId, long loadVersion) {}

  public record Found(List<Delta> deltas) {}
}
