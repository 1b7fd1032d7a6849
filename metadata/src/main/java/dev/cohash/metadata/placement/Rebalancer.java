package dev.cohash.metadata.placement;

import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Computes one step toward a placement in which every partition has its full count of replicas, in
 * one cell, on live nodes with equal loads. A move first copies to its targets, and only a later
 * step, once they are current, takes the old replicas out of service. See journal/repair.md.
 */
public final class Rebalancer {
  /** A node joins no further move while the rows of its moves add up to this many. */
  static final long MAX_MOVING_ROW_COUNT = 50_000_000;

  /** The cost of moving a partition, in rows, however small it is. */
  static final long MIN_MOVE_ROW_COUNT = 200_000;

  /** How many overloaded nodes are searched for a move to each underloaded one. */
  private static final int MAX_SOURCE_COUNT = 8;

  private final ClusterCondition condition;
  private final int replicaCount;
  private final List<PartitionPlacement> partitions;
  private final ReplicaLayout layout;
  private final List<List<Integer>> cells;
  private final Map<Integer, Integer> cellIndexes = new HashMap<>();
  private final Map<Integer, List<Integer>> movablePartitions = new HashMap<>();
  private final Map<Integer, Long> movingRowCounts = new HashMap<>();

  private Rebalancer(Placement placement, ClusterCondition condition) {
    this.condition = condition;
    long liveCount =
        condition.nodes().keySet().stream().filter(id -> !condition.mustEvacuate(id)).count();
    replicaCount = (int) Math.min(placement.replicationFactor(), liveCount);
    partitions = new ArrayList<>(placement.partitions());
    for (int index = 0; index < partitions.size(); index++) {
      partitions.set(index, advanceMove(index));
      chargeMove(index);
    }
    layout = new ReplicaLayout(partitions);
    cells = new CellPlanner(partitions, layout).planCells(placement.cells(), condition);
    for (int cellIndex = 0; cellIndex < cells.size(); cellIndex++) {
      for (int nodeId : cells.get(cellIndex)) {
        cellIndexes.put(nodeId, cellIndex);
      }
    }
  }

  /**
   * Returns the next placement, with the same version; it is equal if there is nothing to do.
   *
   * @param mayStartMoves false to only finish and cancel moves
   */
  public static Placement planStep(
      Placement placement, ClusterCondition condition, boolean mayStartMoves) {
    Rebalancer rebalancer = new Rebalancer(placement, condition);
    if (mayStartMoves) {
      for (int index = 0; index < placement.partitions().size(); index++) {
        rebalancer.repairPartition(index);
      }
      rebalancer.balanceLoads();
    }
    return new Placement(
        placement.version(),
        placement.replicationFactor(),
        rebalancer.cells,
        rebalancer.partitions);
  }

  private PartitionPlacement advanceMove(int partitionIndex) {
    PartitionPlacement partition = partitions.get(partitionIndex);
    if (!partition.isMoving()) {
      return partition;
    }
    List<Integer> addedIds = subtractIds(partition.targetNodeIds(), partition.nodeIds());
    if (addedIds.stream().allMatch(id -> condition.isCurrent().test(id, partitionIndex))) {
      return new PartitionPlacement(partition.targetNodeIds(), List.of());
    }
    // A move without a live source would only use up its nodes' share of concurrent moves.
    if (addedIds.stream().anyMatch(condition.stalledNodeIds()::contains)
        || addedIds.stream().anyMatch(condition.unwritableNodeIds()::contains)
        || condition.stalledNodeIds().containsAll(partition.nodeIds())) {
      return new PartitionPlacement(partition.nodeIds(), List.of());
    }
    return partition;
  }

  /**
   * Replaces the replicas that are lost, decommissioned, in another cell than the first, or
   * needlessly on one host.
   */
  private void repairPartition(int partitionIndex) {
    List<Integer> nodeIds = partitions.get(partitionIndex).nodeIds();
    List<Integer> liveIds = nodeIds.stream().filter(id -> !condition.mustEvacuate(id)).toList();
    int cellIndex = getCellIndex(liveIds.isEmpty() ? nodeIds.getFirst() : liveIds.getFirst());
    List<Integer> targetIds = new ArrayList<>(liveIds);
    targetIds.removeIf(id -> getCellIndex(id) != cellIndex);
    int targetCount = Math.max(replicaCount, nodeIds.size());
    List<Integer> candidateIds = cells.get(cellIndex);
    if (targetIds.size() == targetCount
        && countHosts(targetIds) < targetCount
        && candidateIds.stream()
            .filter(condition.availableNodeIds()::contains)
            .anyMatch(id -> !sharesHost(id, targetIds))) {
      removeColocatedReplica(targetIds);
    }
    if (targetIds.size() == targetCount || !canMove(partitionIndex)) {
      return;
    }
    if (findCandidates(candidateIds, nodeIds).count() < targetCount - targetIds.size()
        && candidateIds.stream().filter(condition.availableNodeIds()::contains).count()
            < targetCount) {
      // The cell is too small to hold the partition, so it moves to the least loaded node's cell.
      Optional<Integer> leastLoadedId =
          findCandidates(List.copyOf(condition.availableNodeIds()), candidateIds)
              .min(compareLoads());
      candidateIds = leastLoadedId.map(id -> cells.get(getCellIndex(id))).orElse(candidateIds);
      targetIds.retainAll(candidateIds);
    }
    while (targetIds.size() < targetCount) {
      Optional<Integer> addedId =
          findCandidates(candidateIds, targetIds)
              .min(compareHosts(targetIds).thenComparing(compareLoads()));
      if (addedId.isEmpty()
          || (sharesHost(addedId.get(), targetIds) && expectsOtherHost(candidateIds, targetIds))) {
        return;
      }
      targetIds.add(addedId.get());
    }
    startMove(partitionIndex, targetIds);
  }

  private void removeColocatedReplica(List<Integer> nodeIds) {
    nodeIds.stream()
        .filter(id -> sharesHost(id, subtractIds(nodeIds, List.of(id))))
        .max(compareLoads())
        .ifPresent(nodeIds::remove);
  }

  /** Returns whether a candidate on a further host is only busy with moves, or briefly down. */
  private boolean expectsOtherHost(List<Integer> candidateIds, List<Integer> nodeIds) {
    return candidateIds.stream()
        .filter(id -> !condition.mustEvacuate(id))
        .filter(id -> !condition.stalledNodeIds().contains(id))
        .filter(id -> !condition.unwritableNodeIds().contains(id))
        .anyMatch(id -> !sharesHost(id, nodeIds));
  }

  /** Moves replicas only from above the mean load to below it, so that none moves twice. */
  private void balanceLoads() {
    List<Integer> availableIds = List.copyOf(condition.availableNodeIds());
    double meanLoad = availableIds.stream().mapToInt(layout::getLoad).average().orElse(0);
    boolean hasMoved;
    do {
      List<Integer> nodeIds =
          findCandidates(availableIds, List.of()).sorted(compareLoads()).toList();
      List<Integer> sourceIds = new ArrayList<>(nodeIds.reversed());
      sourceIds.removeIf(id -> layout.getLoad(id) <= meanLoad);
      hasMoved = false;
      for (int targetId : nodeIds) {
        int sourceCount =
            layout.getLoad(targetId) < meanLoad ? Math.min(MAX_SOURCE_COUNT, sourceIds.size()) : 0;
        for (int index = 0; index < sourceCount; index++) {
          if (moveAnyReplica(sourceIds.get(index), targetId)) {
            hasMoved = true;
            sourceIds.remove(/* index */ index);
            break;
          }
        }
      }
    } while (hasMoved);
  }

  /** Lists first the partitions whose nodes share few others; moving those restores copysets. */
  private List<Integer> listMovablePartitions(int sourceId) {
    Map<List<Integer>, Integer> sharedCounts = new HashMap<>();
    return layout.getPartitions(sourceId).stream()
        .filter(index -> condition.availableNodeIds().containsAll(partitions.get(index).nodeIds()))
        .sorted(
            Comparator.comparingInt(
                index ->
                    sharedCounts.computeIfAbsent(
                        partitions.get(index).nodeIds(), ids -> layout.countShared(sourceId, ids))))
        .toList();
  }

  private boolean moveAnyReplica(int sourceId, int targetId) {
    if (layout.getLoad(sourceId) < layout.getLoad(targetId) + 2 || !hasCapacity(targetId)) {
      return false;
    }
    Optional<Integer> partitionIndex =
        movablePartitions.computeIfAbsent(sourceId, this::listMovablePartitions).stream()
            .filter(index -> !partitions.get(index).nodeIds().contains(targetId) && canMove(index))
            .findFirst();
    if (partitionIndex.isEmpty()) {
      return false;
    }
    List<Integer> nodeIds = partitions.get(partitionIndex.get()).nodeIds();
    List<Integer> targetIds = new ArrayList<>(List.of(targetId));
    for (int nodeId : subtractIds(nodeIds, List.of(sourceId))) {
      targetIds.add(selectCompanion(nodeId, nodeIds, targetIds));
    }
    if (!isImprovement(nodeIds, targetIds)) {
      return false;
    }
    // The target takes the source's rank, which keeps the preferred replicas evenly spread.
    targetIds.add(nodeIds.indexOf(sourceId), targetIds.removeFirst());
    startMove(partitionIndex.get(), targetIds);
    return true;
  }

  /**
   * Returns the node that holds {@code nodeId}'s replica after a move to {@code targetIds}. If two
   * nodes are underloaded, they take whole partitions together and so become a copyset.
   */
  private int selectCompanion(int nodeId, List<Integer> nodeIds, List<Integer> targetIds) {
    int cellIndex = getCellIndex(targetIds.getFirst());
    boolean mustMove = getCellIndex(nodeId) != cellIndex;
    return findCandidates(cells.get(cellIndex), targetIds)
        .filter(id -> !nodeIds.contains(id))
        .filter(id -> mustMove || layout.getLoad(id) + 2 <= layout.getLoad(nodeId))
        .min(
            compareHosts(targetIds)
                .thenComparing(id -> layout.getLoad(id) + 2 > layout.getLoad(nodeId))
                .thenComparingInt(id -> -layout.countShared(id, targetIds))
                .thenComparing(compareLoads()))
        .orElse(nodeId);
  }

  /** Requires the sum of squared loads to fall, so that balancing ends. */
  private boolean isImprovement(List<Integer> nodeIds, List<Integer> targetIds) {
    int gain =
        subtractIds(nodeIds, targetIds).stream().mapToInt(id -> layout.getLoad(id) - 1).sum()
            - subtractIds(targetIds, nodeIds).stream().mapToInt(layout::getLoad).sum();
    return gain > 0
        && countHosts(targetIds) >= countHosts(nodeIds)
        && targetIds.stream().map(this::getCellIndex).distinct().count() == 1;
  }

  private void startMove(int partitionIndex, List<Integer> targetIds) {
    List<Integer> nodeIds = partitions.get(partitionIndex).nodeIds();
    partitions.set(partitionIndex, new PartitionPlacement(nodeIds, targetIds));
    layout.removePartition(partitionIndex, nodeIds);
    layout.addPartition(partitionIndex, targetIds);
    chargeMove(partitionIndex);
  }

  private void chargeMove(int partitionIndex) {
    PartitionPlacement partition = partitions.get(partitionIndex);
    if (partition.isMoving()) {
      long rowCount =
          Math.max(MIN_MOVE_ROW_COUNT, condition.rowCounts().applyAsLong(partitionIndex));
      partition.getAssignedNodeIds().forEach(id -> movingRowCounts.merge(id, rowCount, Long::sum));
    }
  }

  private boolean canMove(int partitionIndex) {
    PartitionPlacement partition = partitions.get(partitionIndex);
    return !partition.isMoving()
        && partition.nodeIds().stream()
            .anyMatch(id -> hasCapacity(id) && canSupply(id, partitionIndex));
  }

  /** A replica on a full disk can be read, and the target then fetches the deltas that it lacks. */
  private boolean canSupply(int nodeId, int partitionIndex) {
    return condition.isCurrent().test(nodeId, partitionIndex)
        || condition.unwritableNodeIds().contains(nodeId);
  }

  private boolean hasCapacity(int nodeId) {
    return movingRowCounts.getOrDefault(nodeId, 0L) < MAX_MOVING_ROW_COUNT;
  }

  private Stream<Integer> findCandidates(List<Integer> nodeIds, List<Integer> excludedIds) {
    return nodeIds.stream()
        .filter(condition.availableNodeIds()::contains)
        .filter(id -> !excludedIds.contains(id) && hasCapacity(id));
  }

  private Comparator<Integer> compareLoads() {
    return Comparator.<Integer>comparingInt(layout::getLoad).thenComparingInt(id -> id);
  }

  /** Orders first the nodes whose host has none of {@code nodeIds}. */
  private Comparator<Integer> compareHosts(List<Integer> nodeIds) {
    return Comparator.comparing(id -> sharesHost(id, nodeIds));
  }

  private boolean sharesHost(int nodeId, List<Integer> nodeIds) {
    return nodeIds.stream().map(this::getHost).anyMatch(getHost(nodeId)::equals);
  }

  private long countHosts(List<Integer> nodeIds) {
    return nodeIds.stream().map(this::getHost).distinct().count();
  }

  private String getHost(int nodeId) {
    return Optional.ofNullable(condition.nodes().get(nodeId)).map(NodeInfo::host).orElseThrow();
  }

  private int getCellIndex(int nodeId) {
    return cellIndexes.getOrDefault(nodeId, -1);
  }

  private static List<Integer> subtractIds(List<Integer> nodeIds, List<Integer> removedIds) {
    return nodeIds.stream().filter(id -> !removedIds.contains(id)).toList();
  }
}
