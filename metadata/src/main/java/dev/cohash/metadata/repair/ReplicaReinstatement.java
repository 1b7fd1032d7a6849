package dev.cohash.metadata.repair;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Moves a partition back to a node that is no longer assigned it, if that node has a later version
 * than every replica that is reachable.
 */
record ReplicaReinstatement(ReplicaInventory inventory) {
  /** Returns {@code planned} with those moves. */
  Placement planMoves(Placement planned) {
    Map<Integer, Long> bestVersions = new HashMap<>();
    List<PartitionPlacement> partitions = new ArrayList<>(planned.partitions());
    Set<Integer> nodeIds = new TreeSet<>(inventory.state().getServingNodeIds());
    for (int nodeId : nodeIds) {
      NodeReport report = inventory.reports().get(nodeId);
      if (report == null) {
        continue;
      }
      for (int index : report.unassignedContentIds().keySet()) {
        if (index == PartitionEntry.REPLICATED_PARTITION_INDEX) {
          continue;
        }
        long version = inventory.findStoredVersion(nodeId, index);
        if (version > bestVersions.computeIfAbsent(index, this::findAssignedVersion)) {
          bestVersions.put(index, version);
          List<Integer> servingIds = partitions.get(index).nodeIds();
          partitions.set(
              index,
              new PartitionPlacement(servingIds, selectTargets(planned, servingIds, nodeId)));
        }
      }
    }
    return new Placement(
        planned.version(), planned.replicationFactor(), planned.cells(), partitions);
  }

  private long findAssignedVersion(int partitionIndex) {
    return inventory
        .state()
        .placement()
        .partitions()
        .get(partitionIndex)
        .getAssignedNodeIds()
        .stream()
        .mapToLong(nodeId -> inventory.findStoredVersion(nodeId, partitionIndex))
        .max()
        .orElse(NodeReport.UNKNOWN);
  }

  /** If too few of {@code servingIds} are in the node's cell, the rebalancer adds replicas. */
  List<Integer> selectTargets(Placement planned, List<Integer> servingIds, int nodeId) {
    int cellIndex = planned.findCellIndex(nodeId);
    FailureDomains domains = inventory.state().membership().computeFailureDomains();
    Stream<Integer> keptIds =
        servingIds.stream()
            .filter(id -> planned.findCellIndex(id) == cellIndex)
            .sorted(
                Comparator.comparing((Integer id) -> !domains.isSeparated(List.of(nodeId, id)))
                    .thenComparing(id -> !inventory.reports().containsKey(id)));
    return Stream.concat(Stream.of(nodeId), keptIds)
        .distinct()
        .limit(planned.replicationFactor())
        .toList();
  }
}
