package dev.cohash.dispatch.coordinator;

import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Receives the results of a {@link WriteRequest}. It is called on the event loop. */
public interface WriteSink {
  /** Returns the manifest that the write reads, with the latest placement and addresses. */
  ClusterState getState();

  /** Returns whether a node should run only the partitions that no other replica can. */
  boolean isAvoided(int nodeId);

  /**
   * Completes with the partitions that need no further run. A failure ends the write.
   *
   * @param results the encoded receipts of one round. They are disjoint, unless the write runs on
   *     all replicas.
   */
  CompletableFuture<PartitionSet> acceptResults(List<byte[]> results);

  /** Throws the write's error if it should stop waiting for {@code missing}. */
  void checkMissing(PartitionSet missing, Duration timeWithoutProgress);
}
