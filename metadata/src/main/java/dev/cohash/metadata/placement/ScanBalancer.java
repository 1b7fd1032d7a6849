package dev.cohash.metadata.placement;

import dev.cohash.rpc.cluster.PartitionPlacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reorders the replicas of partitions, so that the nodes scan equally many: a query reads the first
 * replica unless it is down or slow. This copies no data. A scan passes along an alternating path,
 * on which each node gives one partition to the next, so the result is an optimal semi-matching.
 */
record ScanBalancer(
    List<PartitionPlacement> partitions, ReplicaLayout layout, ClusterCondition condition) {
  /** Leaves alone the partitions that are moving, and the replicas that are not current. */
  void reorderReplicas() {
    boolean hasChanged;
    do {
      List<Integer> nodeIds = new ArrayList<>(condition.availableNodeIds());
      long minCost = nodeIds.stream().mapToLong(id -> computeScanCost(id, 1)).min().orElse(0);
      nodeIds.removeIf(id -> computeScanCost(id, 0) <= minCost);
      nodeIds.sort(Comparator.comparingLong(id -> -computeScanCost(id, 0)));
      // A search that failed from a busier node would fail again, so a pass visits each node once.
      Set<Integer> visitedIds = new HashSet<>();
      hasChanged = false;
      for (int nodeId : nodeIds) {
        hasChanged |= visitedIds.add(nodeId) && shiftScan(nodeId, visitedIds);
      }
    } while (hasChanged);
  }

  private boolean shiftScan(int sourceId, Set<Integer> visitedIds) {

    Map<Integer, Integer> incomingIndexes = new HashMap<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(sourceId));
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      for (int index : layout.getPartitions(nodeId)) {
        PartitionPlacement partition = partitions.get(index);
        if (partition.isMoving() || partition.nodeIds().getFirst() != nodeId) {
          continue;
        }
        for (int peerId : partition.nodeIds()) {
          if (!visitedIds.contains(peerId) && canScan(peerId, index)) {
            visitedIds.add(peerId);
            incomingIndexes.put(peerId, index);
            if (computeScanCost(peerId, 1) < computeScanCost(sourceId, 0)) {
              reversePath(peerId, incomingIndexes);
              return true;
            }
            queue.add(peerId);
          }
        }
      }
    }
    return false;
  }

  private boolean canScan(int nodeId, int partitionIndex) {
    return condition.availableNodeIds().contains(nodeId)
        && condition.isCurrent().test(nodeId, partitionIndex);
  }

  private void reversePath(int lastId, Map<Integer, Integer> incomingIndexes) {
    for (int nodeId = lastId; incomingIndexes.containsKey(nodeId); ) {
      int index = incomingIndexes.get(nodeId);
      List<Integer> nodeIds = partitions.get(index).nodeIds();
      List<Integer> reorderedIds = new ArrayList<>(nodeIds);
      Collections.swap(reorderedIds, 0, nodeIds.indexOf(nodeId));
      partitions.set(index, new PartitionPlacement(reorderedIds, List.of()));
      layout.removePartition(index, nodeIds);
      layout.addPartition(index, reorderedIds);
      nodeId = nodeIds.getFirst();
    }
  }

  /**
   * Returns the cost of a node's last scan, after {@code addedCount} more. Among equal counts it is
   * lower with more replicas, so that a surplus ends on a node that can also spare a replica.
   */
  private long computeScanCost(int nodeId, int addedCount) {
    return ((long) (layout.getScanCount(nodeId) + addedCount) << Integer.SIZE)
        - layout.getLoad(nodeId);
  }
}
