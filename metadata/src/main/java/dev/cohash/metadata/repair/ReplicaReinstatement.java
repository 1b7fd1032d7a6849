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
import java.util.TreeMap;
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
    Placement placement = planned;
    for (var entry : new TreeMap<>(inventory.reports()).entrySet()) {
      int nodeId = entry.getKey();
      for (int index : entry.getValue().unassignedContentIds().keySet()) {
        if (!canReinstate(nodeId, index)) {
          continue;
        }
        long version = inventory.findStoredVersion(nodeId, index);
        if (version > bestVersions.computeIfAbsent(index, this::findAssignedVersion)) {
          bestVersions.put(index, version);
          List<Integer> servingIds = partitions.get(index).nodeIds();
          placement = addToCell(placement, nodeId, servingIds.getFirst());
          partitions.set(
              index,
              new PartitionPlacement(servingIds, selectTargets(placement, servingIds, nodeId)));
        }
      }
    }
    return new Placement(
        planned.version(), planned.replicationFactor(), placement.cells(), partitions);
  }

  /** A node that has never been in a cell may have the replicas of another cluster. */
  boolean canReinstate(int nodeId, int partitionIndex) {
    return partitionIndex != PartitionEntry.REPLICATED_PARTITION_INDEX
        && (inventory.state().membership().decommissionedNodeIds().contains(nodeId)
            || inventory.state().placement().findCellIndex(nodeId) >= 0);
  }

  /** Returns a decommissioned node that has left its cell to that of {@code peerId}. */
  static Placement addToCell(Placement placement, int nodeId, int peerId) {
    if (placement.findCellIndex(nodeId) >= 0) {
      return placement;
    }
    List<List<Integer>> cells = new ArrayList<>(placement.cells());
    int cellIndex = Math.max(0, placement.findCellIndex(peerId));
    cells.set(cellIndex, Stream.concat(cells.get(cellIndex).stream(), Stream.of(nodeId)).toList());
    return new Placement(
        placement.version(), placement.replicationFactor(), cells, placement.partitions());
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
