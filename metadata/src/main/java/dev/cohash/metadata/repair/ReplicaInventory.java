package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Witnesses;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The reports that one poll collected after {@code state} was read, by node id. */
public record ReplicaInventory(MetadataState state, Map<Integer, NodeReport> reports) {
  /** Deltas kept for a replica that is down. Earlier ones are released, or join a backlog. */
  static final int MAX_DELTA_COUNT_WHILE_DOWN = 32;

  /** Deltas kept for a replica that is up, unless it reports a copy that needs more. */
  static final int MAX_DELTA_COUNT_WHILE_UP = 1_024;

  public ClusterHealth computeHealth(boolean quorumAvailable) {
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> currentCounts = new HashMap<>();
    int fullCount =
        Math.min(
            state.settings().replicationFactor(), state.membership().getActiveNodeIds().size());
    int healthyCount = 0;
    int misplacedCount = 0;
    FailureDomains domains = state.membership().computeFailureDomains();
    Map<String, Integer> singleZoneCounts = new TreeMap<>();
    List<Integer> unavailableIndexes = new ArrayList<>();
    List<PartitionPlacement> partitions = state.placement().partitions();
    for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
      int currentCount = 0;
      Set<String> currentZones = new HashSet<>();
      for (int nodeId : partitions.get(partitionIndex).nodeIds()) {
        replicaCounts.merge(nodeId, 1, Integer::sum);
        if (isCurrent(nodeId, partitionIndex) && !isDisputed(nodeId, partitionIndex)) {
          currentCounts.merge(nodeId, 1, Integer::sum);
          currentCount++;
          currentZones.add(state.membership().getNode(nodeId).location().zone());
        }
      }
      healthyCount += currentCount >= fullCount ? 1 : 0;
      misplacedCount += domains.isSeparated(partitions.get(partitionIndex).nodeIds()) ? 0 : 1;
      if (currentZones.size() == 1) {
        singleZoneCounts.merge(currentZones.iterator().next(), 1, Integer::sum);
      }
      if (currentCount == 0) {
        unavailableIndexes.add(partitionIndex);
      }
    }
    List<ClusterHealth.NodeStatus> nodes =
        state.membership().nodes().keySet().stream()
            .map(
                nodeId ->
                    new ClusterHealth.NodeStatus(
                        nodeId,
                        state.membership().getNode(nodeId).location(),
                        reports.containsKey(nodeId),
                        reports.containsKey(nodeId) && reports.get(nodeId).hasWriteFailure(),
                        replicaCounts.getOrDefault(nodeId, 0),
                        currentCounts.getOrDefault(nodeId, 0)))
            .toList();
    int partitionCount = state.catalog().partitionCount();
    return new ClusterHealth(
        quorumAvailable,
        state.getLoadVersion(),
        nodes,
        partitionCount,
        healthyCount,
        misplacedCount,
        singleZoneCounts,
        unavailableIndexes,
        unavailableIndexes.stream()
            .filter(this::hasReplicaAtLoadVersion)
            .collect(Collectors.toSet()),
        state.membership().decommissionedNodeIds(),
        computeWitnessStatus());
  }

  private ClusterHealth.WitnessStatus computeWitnessStatus() {
    Witnesses witnesses = state.resolveWitnesses();
    Set<Integer> expectedIds =
        Sets.difference(
                Sets.union(witnesses.nodeIds(), findWritableNodeIds()),
                state.membership().decommissionedNodeIds())
            .immutableCopy();
    return new ClusterHealth.WitnessStatus(
        witnesses.nodeIds(),
        witnesses.proposedNodeIds().isEmpty() ? expectedIds : witnesses.proposedNodeIds());
  }

  boolean isCurrent(int nodeId, int partitionIndex) {
    NodeReport report = reports.get(nodeId);
    return report != null
        && report.version().placementVersion() >= state.placement().version()
        && report.canServe(partitionIndex, state.getLoadVersion());
  }

  private boolean hasReplicaAtLoadVersion(int partitionIndex) {
    return state.placement().getReplicaNodeIds(partitionIndex).stream()
        .anyMatch(nodeId -> isCurrent(nodeId, partitionIndex));
  }

  private boolean isDisputed(int nodeId, int partitionIndex) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isDisputed(partitionIndex);
  }

  /** Returns the reachable nodes that take writes, and are not being decommissioned. */
  Set<Integer> findWritableNodeIds() {
    Set<Integer> nodeIds =
        new TreeSet<>(Maps.filterValues(reports, report -> !report.hasWriteFailure()).keySet());
    nodeIds.retainAll(state.membership().getActiveNodeIds());
    return nodeIds;
  }

  /**
   * Returns the load version of a node's replica, assigned or not, or {@link NodeReport#UNKNOWN} if
   * the node is unreachable or no pending deltas lead from its content to the latest.
   */
  long findStoredVersion(int nodeId, int partitionIndex) {
    NodeReport report = reports.get(nodeId);
    if (report == null) {
      return NodeReport.UNKNOWN;
    }
    Long contentId = report.unassignedContentIds().get(partitionIndex);
    return contentId == null
        ? report.getLoadVersion(partitionIndex)
        : findContentVersion(partitionIndex, contentId);
  }

  /** Like {@link #findStoredVersion}, for a replica with {@code contentId}. */
  long findContentVersion(int partitionIndex, long contentId) {
    if (contentId == state.manifest().getEntry(partitionIndex).contentId()) {
      return state.getLoadVersion();
    }
    return state.staging().getPendingDeltas(partitionIndex).stream()
        .filter(delta -> delta.previousContentId() == contentId)
        .mapToLong(delta -> delta.loadVersion() - 1)
        .findFirst()
        .orElse(NodeReport.UNKNOWN);
  }

  /**
   * Returns whether a node without a replica can begin a partition: from the backup that is being
   * restored, or because it is empty, or was before a delta that has a reachable holder.
   */
  boolean isRebuildable(int partitionIndex) {
    Backlog backlog = state.staging().backlogs().get(partitionIndex);
    List<PendingDelta> deltas = state.staging().getPendingDeltas(partitionIndex);
    if (state.restoreSource() != null
        || state.manifest().getEntry(partitionIndex).contentId() == 0) {
      return true;
    }
    return (backlog != null
            && backlog.baseContentId() == 0
            && isAnyReachable(backlog.holderNodeIds()))
        || (!deltas.isEmpty()
            && deltas.getFirst().previousContentId() == 0
            && isAnyReachable(deltas.getFirst().holderNodeIds()));
  }

  private boolean isAnyReachable(List<Integer> nodeIds) {
    return nodeIds.stream().anyMatch(reports::containsKey);
  }

  /**
   * Returns, by partition, the load version up to which staged copies are no longer needed. Safety
   * rests on this poll alone; {@code lastReports} only tell what nodes that are down would need.
   *
   * @param copyVersions from {@link ReportHistory#findCopyVersions}
   */
  Map<Integer, Long> findReleasableVersions(
      Map<Integer, NodeReport> lastReports, Map<Integer, Long> copyVersions) {
    Map<Integer, Long> releasableVersions = new TreeMap<>();
    FailureDomains domains = state.membership().computeFailureDomains();
    for (var entry : state.staging().pendingDeltas().entrySet()) {
      int partitionIndex = entry.getKey();
      List<PendingDelta> deltas = entry.getValue();
      List<Integer> nodeIds =
          partitionIndex == REPLICATED_PARTITION_INDEX
              ? state.placement().getNodeIds()
              : state.placement().partitions().get(partitionIndex).getAssignedNodeIds();
      long version =
          Math.min(
              findDurableVersion(partitionIndex, domains),
              copyVersions.getOrDefault(partitionIndex, Long.MAX_VALUE));
      int maxCountWhileDown = hasLeavingHolder(deltas) ? 0 : MAX_DELTA_COUNT_WHILE_DOWN;
      for (int nodeId : nodeIds) {
        NodeReport report = lastReports.get(nodeId);
        long nodeVersion = report == null ? 0 : report.getLoadVersion(partitionIndex);
        int maxCount = reports.containsKey(nodeId) ? MAX_DELTA_COUNT_WHILE_UP : maxCountWhileDown;
        int excessCount = deltas.size() - maxCount;
        long excessVersion = excessCount > 0 ? deltas.get(excessCount - 1).loadVersion() : 0;
        version = Math.min(version, Math.max(nodeVersion, excessVersion));
      }
      if (version >= deltas.getFirst().loadVersion()) {
        releasableVersions.put(partitionIndex, version);
      }
    }
    return releasableVersions;
  }

  /** A decommissioned holder is removed only after the release, which must not await an outage. */
  private boolean hasLeavingHolder(List<PendingDelta> deltas) {
    Set<Integer> leavingIds = state.membership().decommissionedNodeIds();
    return !leavingIds.isEmpty()
        && deltas.stream()
            .anyMatch(delta -> !Collections.disjoint(leavingIds, delta.holderNodeIds()));
  }

  /**
   * Returns the highest load version that enough serving replicas have applied. They must be in
   * separate failure domains, unless the partition has no such replicas yet.
   */
  private long findDurableVersion(int partitionIndex, FailureDomains domains) {
    List<Integer> nodeIds = new ArrayList<>(state.placement().getReplicaNodeIds(partitionIndex));
    ToLongFunction<Integer> getVersion =
        nodeId -> {
          NodeReport report = reports.get(nodeId);
          return report == null ? 0 : report.getLoadVersion(partitionIndex);
        };
    nodeIds.sort(Comparator.comparingLong(getVersion).reversed());
    for (int count = state.placement().getRequiredCopyCount(); count <= nodeIds.size(); count++) {
      if (domains.keepsSeparation(nodeIds.subList(0, count), nodeIds)) {
        return getVersion.applyAsLong(nodeIds.get(count - 1));
      }
    }
    return 0;
  }
}
