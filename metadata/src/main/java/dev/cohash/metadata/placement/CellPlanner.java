package dev.cohash.metadata.placement;

import static dev.cohash.metadata.placement.InitialPlacement.TARGET_CELL_SIZE;

import dev.cohash.rpc.cluster.PartitionPlacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Adds new nodes to cells, removes drained ones, and keeps the cells near their target size. */
record CellPlanner(List<PartitionPlacement> partitions, ReplicaLayout layout) {
  static final int MAX_CELL_SIZE = TARGET_CELL_SIZE * 3 / 2;
  static final int MIN_CELL_SIZE = TARGET_CELL_SIZE / 4;

  List<List<Integer>> planCells(List<List<Integer>> currentCells, ClusterCondition condition) {
    Set<Integer> drainedIds = new HashSet<>(condition.decommissionedNodeIds());
    partitions.forEach(partition -> partition.getAssignedNodeIds().forEach(drainedIds::remove));
    Set<Integer> newIds = new TreeSet<>(condition.availableNodeIds());
    List<List<Integer>> cells = new ArrayList<>();
    for (List<Integer> cell : currentCells) {
      cell.forEach(newIds::remove);
      cells.add(new ArrayList<>(cell));
      cells.getLast().removeAll(drainedIds);
    }
    cells.removeIf(List::isEmpty);
    for (int nodeId : newIds) {
      Collections.max(cells, Comparator.comparingDouble(this::computeMeanLoad)).add(nodeId);
    }
    Comparator<List<Integer>> bySize = Comparator.comparingInt(List::size);
    while (cells.size() > 1 && Collections.min(cells, bySize).size() < MIN_CELL_SIZE) {
      List<Integer> smallest = Collections.min(cells, bySize);
      cells.remove(smallest);
      Collections.min(cells, bySize).addAll(smallest);
    }
    while (Collections.max(cells, bySize).size() > MAX_CELL_SIZE) {
      List<Integer> largest = Collections.max(cells, bySize);
      List<Integer> half = selectHalf(largest);
      largest.removeAll(half);
      cells.add(half);
    }
    return cells;
  }

  private double computeMeanLoad(List<Integer> cell) {
    return cell.stream().mapToInt(layout::getLoad).average().orElse(0);
  }

  /**
   * Selects about half of a cell, keeping nodes that share partitions together where possible. The
   * partitions that the cut divides are moved afterwards.
   */
  private List<Integer> selectHalf(List<Integer> cell) {
    Set<Integer> remainingIds = new TreeSet<>(cell);
    Deque<Integer> queue = new ArrayDeque<>();
    List<Integer> half = new ArrayList<>();
    while (half.size() < cell.size() * (queue.isEmpty() ? 0.5 : 0.6)) {
      int nodeId = queue.isEmpty() ? remainingIds.iterator().next() : queue.remove();
      remainingIds.remove(nodeId);
      half.add(nodeId);
      for (int partitionIndex : layout.getPartitions(nodeId)) {
        for (int peerId : partitions.get(partitionIndex).getAssignedNodeIds()) {
          if (remainingIds.remove(peerId)) {
            queue.add(peerId);
          }
        }
      }
    }
    return half;
  }
}
