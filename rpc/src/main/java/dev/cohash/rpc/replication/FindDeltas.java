package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;
import java.util.List;

/**
 * Asks for which partitions a node has a committed batch on stable storage, staged or applied.
 *
 * @param nodeId the intended recipient; another node may have taken its port
 */
public record FindDeltas(
    int nodeId, long stagingId, long loadVersion, List<Integer> partitionIndexes)
    implements Request<FindDeltas.Found> {
  public record Found(List<Integer> partitionIndexes) {}
}
