package dev.cohash.metadata.repair;

import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.backup.PurgeReplicas;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a decommissioned node from the membership once it has deleted its rows, since no purge
 * reaches it afterwards. A node that cannot delete them is removed with them, so that no outage
 * delays a decommission, unless it runs and the cluster still needs them. Confined to the event
 * loop.
 */
final class NodeRemovalPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRemovalPlanner.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final NodeSynchronizer synchronizer;

  /** By node id. Each completes when the purge has ended or stalled, with whether it succeeded. */
  private final Map<Integer, CompletableFuture<Boolean>> purges = new HashMap<>();

  NodeRemovalPlanner(NodeSynchronizer synchronizer) {
    this.synchronizer = synchronizer;
  }

  /** Returns the removals that are due, and starts the purges that precede the others. */
  List<Command> planRemovals(ReplicaInventory inventory, ReportHistory history) {
    MetadataState state = inventory.state();
    purges.keySet().removeIf(nodeId -> !state.canRemoveNode(nodeId));
    List<Command> commands = new ArrayList<>();
    for (int nodeId : state.membership().decommissionedNodeIds()) {
      if (!state.canRemoveNode(nodeId)
          || history.isUnknown(nodeId)
          || hasNeededReplica(inventory, nodeId, history.getRecentReports().get(nodeId))) {
        continue;
      }
      CompletableFuture<Boolean> purge =
          canDeleteRows(inventory, nodeId)
              ? purges.computeIfAbsent(nodeId, _ -> startPurge(state, nodeId))
              : CompletableFuture.completedFuture(false);
      if (purge.isDone()) {
        if (!purge.resultNow()) {
          LOGGER.warn("Node {} is removed, but its disk may still have rows", nodeId);
        }
        commands.add(new Command.RemoveNode(nodeId));
      }
    }
    return commands;
  }

  boolean hasPendingRemoval() {
    return !purges.isEmpty();
  }

  /** A node deletes a replica only after other nodes have confirmed their copies. */
  private static boolean canDeleteRows(ReplicaInventory inventory, int nodeId) {
    NodeReport report = inventory.reports().get(nodeId);
    int requiredCount = inventory.state().placement().getRequiredCopyCount();
    return report != null
        && !report.hasWriteFailure()
        && report.unassignedContentIds().keySet().stream()
            .allMatch(index -> listCopies(inventory, index).size() >= requiredCount);
  }

  /**
   * Returns whether a former replica is the last of its partition or the last in a second zone, or
   * a running node has yet to make the second copy.
   */
  private static boolean hasNeededReplica(
      ReplicaInventory inventory, int nodeId, @Nullable NodeReport report) {
    if (report == null) {
      return false;
    }
    FailureDomains domains = inventory.state().membership().computeFailureDomains();
    Placement placement = inventory.state().placement();
    Set<Integer> writableIds = inventory.findWritableNodeIds();
    for (int index : report.unassignedContentIds().keySet()) {
      List<Integer> copyIds = listCopies(inventory, index);
      boolean isBeingCopied =
          copyIds.size() < placement.getRequiredCopyCount()
              && placement.getReplicaNodeIds(index).stream()
                  .anyMatch(id -> writableIds.contains(id) && !copyIds.contains(id));
      if (copyIds.isEmpty()
          || isBeingCopied
          || !domains.keepsSeparation(copyIds, List.of(nodeId))) {
        return true;
      }
    }
    return false;
  }

  private static List<Integer> listCopies(ReplicaInventory inventory, int partitionIndex) {
    return inventory.state().placement().getReplicaNodeIds(partitionIndex).stream()
        .filter(nodeId -> inventory.findStoredVersion(nodeId, partitionIndex) != NodeReport.UNKNOWN)
        .toList();
  }

  private CompletableFuture<Boolean> startPurge(MetadataState state, int nodeId) {
    // With the revision as its id, a job is shared by coordinators that both act as the leader.
    PurgeReplicas request =
        new PurgeReplicas(
            state.revision(), state.getLoadVersion(), state.revision(), Map.of(), null, true);
    return pollPurge(state.membership().getNode(nodeId), request)
        .exceptionally(
            failure -> {
              LOGGER.warn("The purge of node {} failed: {}", nodeId, failure.getMessage());
              return false;
            });
  }

  private CompletableFuture<Boolean> pollPurge(NodeInfo node, PurgeReplicas request) {
    return synchronizer
        .sendRequest(node, request, REQUEST_TIMEOUT)
        .thenCompose(
            status ->
                status.isDone() || status.isStalled()
                    ? CompletableFuture.completedFuture(status.isDone())
                    : pollPurge(node, request));
  }
}
