package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReadDeltas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Establishes that the latest version of a partition cannot be recovered, and finds the newest
 * content that survives. See journal/lost-partitions.md.
 */
public record LossAssessor(Transport transport, ReplicaInventory inventory) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns the newest intact content, if any. Fails with 55000 if a node has the latest version or
   * the next delta, or is unreachable without having been given up by an operator.
   */
  public CompletableFuture<Optional<PartitionEntry>> assessPartition(int partitionIndex) {
    List<PartitionPlacement> partitions = inventory.state().placement().partitions();
    if (partitionIndex >= partitions.size()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "partition %d does not exist; there are %d".formatted(partitionIndex, partitions.size()));
    }
    Map<Integer, NodeReport> replicas =
        selectReports(partitionIndex, partitions.get(partitionIndex).getAssignedNodeIds());
    long bestVersion = NodeReport.UNKNOWN;
    for (Map.Entry<Integer, NodeReport> replica : replicas.entrySet()) {
      NodeReport report = replica.getValue();
      bestVersion = Math.max(bestVersion, report.getLoadVersion(partitionIndex));
      // A node without the current assignment omits the partition from its report.
      if (bestVersion >= inventory.state().getLoadVersion()
          || !report.version().includesVersion(inventory.state().getVersion())
          || report.partitionIndexes().length == 0) {
        throw createNotLostException(partitionIndex, replica.getKey());
      }
    }
    return checkNextDeltaLost(partitionIndex, bestVersion, replicas.keySet())
        .thenCompose(_ -> findSurvivor(partitionIndex, replicas));
  }

  private CompletableFuture<Void> checkNextDeltaLost(
      int partitionIndex, long bestVersion, Set<Integer> replicaIds) {
    Optional<PendingDelta> nextDelta =
        inventory.state().staging().getPendingDeltas(partitionIndex).stream()
            .filter(delta -> delta.loadVersion() > bestVersion)
            .findFirst();
    if (bestVersion == NodeReport.UNKNOWN || nextDelta.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    ReadDeltas request = new ReadDeltas(nextDelta.get().stagingId(), List.of(partitionIndex), 0);
    Set<Integer> holderIds =
        selectReports(partitionIndex, nextDelta.get().holderNodeIds()).keySet();
    CompletableFuture<Void> checked = CompletableFuture.completedFuture(null);
    for (int nodeId : Sets.union(holderIds, replicaIds)) {
      checked =
          checked
              .thenCompose(_ -> sendRequest(nodeId, request))
              .thenAccept(
                  page -> {
                    if (!page.deltas().isEmpty()) {
                      throw createNotLostException(partitionIndex, nodeId);
                    }
                  });
    }
    return checked;
  }

  /** Content from before an earlier discard counts only if that discard kept it. */
  private CompletableFuture<Optional<PartitionEntry>> findSurvivor(
      int partitionIndex, Map<Integer, NodeReport> replicas) {
    PartitionLoss loss = inventory.state().losses().get(partitionIndex);
    CompletableFuture<DescribeReplica.Description> newest =
        CompletableFuture.completedFuture(DescribeReplica.Description.ABSENT);
    for (Map.Entry<Integer, NodeReport> replica : replicas.entrySet()) {
      long minVersion =
          loss == null || replica.getValue().getLoadVersion(partitionIndex) != NodeReport.UNKNOWN
              ? 0
              : loss.loadVersion();
      newest =
          newest.thenCombine(
              sendRequest(replica.getKey(), new DescribeReplica(partitionIndex)),
              (best, other) ->
                  other.loadVersion() >= minVersion && other.loadVersion() > best.loadVersion()
                      ? other
                      : best);
    }
    return newest.thenApply(
        best -> Optional.of(best.entry()).filter(entry -> entry.contentId() != 0));
  }

  /** Returns the reports of the reachable nodes; the others must be decommissioned. */
  private Map<Integer, NodeReport> selectReports(int partitionIndex, List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      if (!inventory.reports().containsKey(nodeId)
          && !inventory.state().membership().decommissionedNodeIds().contains(nodeId)) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "partition %d may not be lost: node %d is unreachable"
                .formatted(partitionIndex, nodeId),
            "Start the node. If its disk is destroyed, run DECOMMISSION NODE %d first."
                .formatted(nodeId));
      }
    }
    return Maps.filterKeys(inventory.reports(), nodeIds::contains);
  }

  private <R> CompletableFuture<R> sendRequest(int nodeId, Request<R> request) {
    return transport.sendRequest(
        inventory.state().membership().getNode(nodeId).getAddress(), request, REQUEST_TIMEOUT);
  }

  private static SqlException createNotLostException(int partitionIndex, int nodeId) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "partition %d is not lost: node %d has a copy, or is catching up"
            .formatted(partitionIndex, nodeId),
        "If the node cannot catch up, stop and decommission it first.");
  }
}
