package dev.cohash.coordinator.query;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindContents;
import dev.cohash.rpc.load.PartitionContent;
import java.time.Duration;
import java.util.List;

/**
 * Tells a pinned load version that the nodes have discarded from one whose nodes are down. To a
 * query, both are partitions that do not respond. Thread-safe.
 */
public record RetentionCheck(Transport transport) {
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Fails with 22023 if all replicas of a partition report that they lack it as of {@code pinned}.
   */
  void checkRetained(ClusterState pinned, Manifest latest, long deadlineNanos) {
    long timeoutNanos = Math.min(MAX_TIMEOUT.toNanos(), deadlineNanos - System.nanoTime());
    if (timeoutNanos <= 0) {
      return;
    }
    ListMultimap<Integer, PartitionContent> contentsByNodeId = ArrayListMultimap.create();
    for (int index = REPLICATED_PARTITION_INDEX;
        index < pinned.catalog().partitionCount();
        index++) {
      PartitionContent content =
          new PartitionContent(index, pinned.manifest().getEntry(index).contentId());
      if (content.contentId() != latest.getEntry(index).contentId()) {
        pinned
            .placement()
            .getReplicaNodeIds(index)
            .forEach(nodeId -> contentsByNodeId.put(nodeId, content));
      }
    }
    Multiset<Integer> absentIndexes = HashMultiset.create();
    Futures.awaitResult(
            Futures.collectSuccesses(
                contentsByNodeId.keySet(),
                nodeId ->
                    transport.sendRequest(
                        pinned.getNode(nodeId).getAddress(),
                        new FindContents(
                            pinned.getLoadVersion(), List.copyOf(contentsByNodeId.get(nodeId))),
                        Duration.ofNanos(timeoutNanos))))
        .values()
        .forEach(response -> absentIndexes.addAll(response.absentPartitionIndexes()));
    if (absentIndexes.elementSet().stream()
        .anyMatch(
            index ->
                absentIndexes.count(index) == pinned.placement().getReplicaNodeIds(index).size())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the nodes no longer have all partitions of load version %d"
              .formatted(pinned.getLoadVersion()),
          "A node keeps a superseded version for 15 minutes, or until it restarts. Use RESET cohash.load_version to read the latest version.");
    }
  }
}
