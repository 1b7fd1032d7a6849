package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.state.Command;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.backup.CheckRestoreEnded;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.FindBacklogDelta;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReadDeltas;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Establishes that the latest version of a partition cannot be recovered, and finds the newest
 * content that survives. See journal/lost-partitions.md.
 */
public record LossAssessor(Transport transport, ReplicaInventory inventory) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** The newest intact content of a partition, and a node that has it. */
  public record Survivor(int nodeId, DescribeReplica.Description replica) {}

  /**
   * Returns the newest intact content, if any. Fails with 55000 if a node has the latest version or
   * the next delta, or is unreachable without having been given up by an operator. That includes
   * nodes that are not assigned the partition, since they keep a former replica while it may be the
   * last.
   */
  public CompletableFuture<Optional<Survivor>> assessPartition(int partitionIndex) {
    List<PartitionPlacement> partitions = inventory.state().placement().partitions();
    if (partitionIndex >= partitions.size()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "partition %d does not exist; there are %d".formatted(partitionIndex, partitions.size()));
    }
    List<Integer> assignedIds =
        partitionIndex == PartitionEntry.REPLICATED_PARTITION_INDEX
            ? inventory.state().placement().getNodeIds()
            : partitions.get(partitionIndex).getAssignedNodeIds();
    // The assigned nodes come first, so that an error names one of them if it can.
    checkReachable(partitionIndex, assignedIds);
    checkReachable(partitionIndex, inventory.state().membership().nodes().keySet());
    ReplicaReinstatement reinstatement = new ReplicaReinstatement(inventory);
    Map<Integer, NodeReport> replicas =
        Maps.filterEntries(
            inventory.reports(),
            entry ->
                assignedIds.contains(entry.getKey())
                    || (entry.getValue().unassignedContentIds().containsKey(partitionIndex)
                        && reinstatement.canReinstate(entry.getKey(), partitionIndex)));
    Map<Integer, CompletableFuture<DescribeReplica.Description>> contents = new TreeMap<>();
    replicas.forEach(
        (nodeId, report) -> {
          // A node without the current assignment omits the partition from its report.
          if (inventory.findStoredVersion(nodeId, partitionIndex)
                  >= inventory.state().getLoadVersion()
              || !report.version().includesVersion(inventory.state().getVersion())
              || (report.partitionIndexes().length == 0
                  && !report.unassignedContentIds().containsKey(partitionIndex))) {
            throw createNotLostException(partitionIndex, nodeId);
          }
          contents.put(nodeId, sendRequest(nodeId, new DescribeReplica(partitionIndex)));
        });
    return CompletableFuture.allOf(contents.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                contents.entrySet().stream()
                    .map(entry -> new Survivor(entry.getKey(), entry.getValue().join()))
                    .toList())
        .thenCompose(
            candidates ->
                checkNextDeltaLost(partitionIndex, candidates)
                    .thenCompose(_ -> checkBacklogDeltaLost(partitionIndex, candidates))
                    .thenCompose(_ -> checkRestoreEnded(partitionIndex, assignedIds))
                    .thenApply(_ -> findSurvivor(partitionIndex, candidates)));
  }

  /** A report omits a replica that is being copied, and all replicas until a node's first write. */
  private long findVersion(int partitionIndex, Survivor candidate) {
    return Math.max(
        inventory.findStoredVersion(candidate.nodeId(), partitionIndex),
        inventory.findContentVersion(partitionIndex, candidate.replica().entry().contentId()));
  }

  /** A backup that is being restored counts as a copy, until each node has failed to read it. */
  private CompletableFuture<?> checkRestoreEnded(int partitionIndex, List<Integer> assignedIds) {
    if (inventory.state().restoreSource() == null) {
      return CompletableFuture.completedFuture(null);
    }
    if (assignedIds.stream().noneMatch(inventory.reports()::containsKey)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "partition %d may not be lost: no running node has tried to restore it from the backup"
              .formatted(partitionIndex),
          "Start or decommission its nodes, and repeat RESTORE to wait for it.");
    }
    return CompletableFuture.allOf(
        assignedIds.stream()
            .filter(inventory.reports()::containsKey)
            .map(nodeId -> sendRequest(nodeId, new CheckRestoreEnded(partitionIndex)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the change, if any, after which each of {@code survivors}, by partition index, is on a
   * serving replica. A discard reads the surviving rows there.
   */
  public Optional<Command> planReinstatement(Map<Integer, Survivor> survivors) {
    Placement placement = inventory.state().placement();
    Map<Integer, PartitionPlacement> changes = new TreeMap<>();
    for (Map.Entry<Integer, Survivor> entry : survivors.entrySet()) {
      int nodeId = entry.getValue().nodeId();
      List<Integer> servingIds = placement.getReplicaNodeIds(entry.getKey());
      if (!servingIds.contains(nodeId)) {
        placement = ReplicaReinstatement.addToCell(placement, nodeId, servingIds.getFirst());
        List<Integer> nodeIds =
            new ReplicaReinstatement(inventory).selectTargets(placement, servingIds, nodeId);
        changes.put(entry.getKey(), new PartitionPlacement(nodeIds, List.of()));
      }
    }
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Command.ChangePlacement(
                placement.version(), placement.cells(), changes, List.of()));
  }

  private CompletableFuture<Void> checkNextDeltaLost(
      int partitionIndex, List<Survivor> candidates) {
    Optional<Survivor> best =
        candidates.stream()
            .max(Comparator.comparingLong(candidate -> findVersion(partitionIndex, candidate)));
    long bestVersion =
        best.map(candidate -> findVersion(partitionIndex, candidate)).orElse(NodeReport.UNKNOWN);
    if (bestVersion >= inventory.state().getLoadVersion()) {
      throw createNotLostException(partitionIndex, best.orElseThrow().nodeId());
    }
    Set<Integer> replicaIds = candidates.stream().map(Survivor::nodeId).collect(Collectors.toSet());
    // The first delta of a partition needs no replica.
    long baseVersion = Math.max(bestVersion, inventory.findContentVersion(partitionIndex, 0));
    Optional<PendingDelta> nextDelta =
        inventory.state().staging().getPendingDeltas(partitionIndex).stream()
            .filter(delta -> delta.loadVersion() > baseVersion)
            .findFirst();
    if (baseVersion == NodeReport.UNKNOWN || nextDelta.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    ReadDeltas request = new ReadDeltas(nextDelta.get().stagingId(), List.of(partitionIndex), 0);
    Set<Integer> holderIds =
        Maps.filterKeys(inventory.reports(), nextDelta.get().holderNodeIds()::contains).keySet();
    return checkNoneStores(
        partitionIndex,
        Sets.union(holderIds, replicaIds),
        request,
        page -> !page.deltas().isEmpty());
  }

  /**
   * A former replica replays no backlog, so it is checked only after {@link #planReinstatement}.
   */
  private CompletableFuture<Void> checkBacklogDeltaLost(
      int partitionIndex, List<Survivor> candidates) {
    Backlog backlog = inventory.state().staging().backlogs().get(partitionIndex);
    List<Integer> servingIds = inventory.state().placement().getReplicaNodeIds(partitionIndex);
    Optional<Survivor> survivor = findSurvivor(partitionIndex, candidates);
    if (backlog == null
        || survivor.filter(found -> !servingIds.contains(found.nodeId())).isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    long contentId = survivor.map(found -> found.replica().entry().contentId()).orElse(0L);
    FindBacklogDelta request = new FindBacklogDelta(partitionIndex, backlog, contentId);
    return checkNoneStores(
        partitionIndex,
        Maps.filterKeys(inventory.reports(), backlog.holderNodeIds()::contains).keySet(),
        request,
        FindBacklogDelta.Result::isStored);
  }

  private <R> CompletableFuture<Void> checkNoneStores(
      int partitionIndex, Set<Integer> nodeIds, Request<R> request, Predicate<R> isStored) {
    CompletableFuture<Void> checked = CompletableFuture.completedFuture(null);
    for (int nodeId : nodeIds) {
      checked =
          checked
              .thenCompose(_ -> sendRequest(nodeId, request))
              .thenAccept(
                  response -> {
                    if (isStored.test(response)) {
                      throw createNotLostException(partitionIndex, nodeId);
                    }
                  });
    }
    return checked;
  }

  /** Content from before an earlier discard counts only if that discard kept its batches. */
  private Optional<Survivor> findSurvivor(int partitionIndex, List<Survivor> candidates) {
    PartitionLoss loss = inventory.state().losses().get(partitionIndex);
    List<Integer> servingIds = inventory.state().placement().getReplicaNodeIds(partitionIndex);
    Comparator<Survivor> order =
        Comparator.<Survivor>comparingLong(survivor -> survivor.replica().loadVersion())
            .thenComparing(survivor -> servingIds.contains(survivor.nodeId()));
    return candidates.stream()
        .filter(candidate -> candidate.replica().entry().contentId() != 0)
        .filter(
            candidate ->
                loss == null
                    || candidate.replica().loadVersion() >= loss.loadVersion()
                    || (loss.survivorVersion() != null
                        && candidate.replica().loadVersion() <= loss.survivorVersion())
                    || findVersion(partitionIndex, candidate) != NodeReport.UNKNOWN)
        .max(order);
  }

  /** Fails unless each node is reachable or decommissioned. */
  private void checkReachable(int partitionIndex, Collection<Integer> nodeIds) {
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
