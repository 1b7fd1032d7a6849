package dev.cohash.metadata.placement;

import com.google.common.collect.Sets;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes one step toward a placement in which every partition has its full count of replicas, in
 * one cell, in separate {@link FailureDomains}, on live nodes with equal loads. A move first copies
 * to its targets, and only a later step, once they are current, takes the old replicas out of
 * service. See journal/repair.md.
 */
public final class Rebalancer {
  /** A node joins no further move while the rows of its moves add up to this many. */
  static final long MAX_MOVING_ROW_COUNT = 50_000_000;

  /** The cost of moving a partition, in rows, however small it is. */
  static final long MIN_MOVE_ROW_COUNT = 200_000;

  /** How many overloaded nodes are searched for a move to each underloaded one. */
  private static final int MAX_SOURCE_COUNT = 8;

  /** A repair prefers another cell to a node that has this many times the mean load. */
  private static final int MAX_REPAIR_LOAD_FACTOR = 2;

  private final ClusterCondition condition;
  private final FailureDomains domains;
  private final long maxRepairLoad;
  private final int replicationFactor;
  private final int replicaCount;
  private final List<PartitionPlacement> partitions;
  private final ReplicaLayout layout;
  private final BalanceObjective objective;
  private final List<List<Integer>> cells;
  private final Map<Integer, Integer> cellIndexes = new HashMap<>();
  private final Map<Integer, List<Integer>> movablePartitions = new HashMap<>();
  private final Map<Integer, Long> movingRowCounts = new HashMap<>();

  private Rebalancer(Placement placement, ClusterCondition condition) {
    this.condition = condition;
    domains =
        new FailureDomains(
            condition.nodes(),
            Sets.difference(condition.nodes().keySet(), condition.decommissionedNodeIds()));
    long liveCount =
        condition.nodes().keySet().stream().filter(id -> !condition.mustEvacuate(id)).count();
    replicationFactor = placement.replicationFactor();
    replicaCount = (int) Math.min(replicationFactor, liveCount);
    partitions = new ArrayList<>(placement.partitions());
    for (int index = 0; index < partitions.size(); index++) {
      partitions.set(index, advanceMove(index));
      chargeMove(index);
    }
    maxRepairLoad =
        MAX_REPAIR_LOAD_FACTOR
            * Math.ceilDiv((long) replicaCount * partitions.size(), Math.max(1, liveCount));
    layout = new ReplicaLayout(partitions);
    objective = BalanceObjective.fromMeans(layout, condition.availableNodeIds());
    cells = new CellPlanner(partitions, layout).planCells(placement.cells(), condition);
    new CellMixer(domains, condition, replicaCount, this::countSeparatedPartitions)
        .swapNodes(cells);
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
        rebalancer.removeSurplusReplica(index);
        rebalancer.repairPartition(index);
      }
      new ScanBalancer(rebalancer.partitions, rebalancer.layout, condition).reorderReplicas();

      rebalancer.balanceLoads();
      if (rebalancer.movingRowCounts.isEmpty()) {
        rebalancer.moveSurplusScans();
      }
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
    List<Integer> currentIds = selectCurrentIds(partition.targetNodeIds(), partitionIndex);
    if (currentIds.containsAll(addedIds)) {
      List<Integer> removedIds =
          subtractIds(partition.nodeIds(), partition.targetNodeIds()).stream()
              .filter(id -> !condition.isAbandoned(id))
              .toList();
      // Only serving replicas answer queries. A removed one keeps its rows while they are needed.
      if (domains.keepsSeparation(currentIds, removedIds)
          || selectCurrentIds(partition.nodeIds(), partitionIndex).isEmpty()) {
        return new PartitionPlacement(partition.targetNodeIds(), List.of());
      }
      // The move waits for a target that lags, unless that one must be replaced too.
      return subtractIds(partition.targetNodeIds(), currentIds).stream()
              .anyMatch(condition::mustEvacuate)
          ? new PartitionPlacement(partition.nodeIds(), List.of())
          : partition;
    }
    // A move without a live source would only use up its nodes' share of concurrent moves.
    if (addedIds.stream().anyMatch(condition.stalledNodeIds()::contains)
        || addedIds.stream().anyMatch(condition.unwritableNodeIds()::contains)
        || (condition.stalledNodeIds().containsAll(partition.nodeIds())
            && !condition.isRebuildable().test(partitionIndex))) {
      return new PartitionPlacement(partition.nodeIds(), List.of());
    }
    return partition;
  }

  private List<Integer> selectCurrentIds(List<Integer> nodeIds, int partitionIndex) {
    return nodeIds.stream().filter(id -> condition.isCurrent().test(id, partitionIndex)).toList();
  }

  /**
   * After the replication factor was lowered, removes a replica whose partners are current, and as
   * separated as all of them were.
   */
  private void removeSurplusReplica(int partitionIndex) {
    List<Integer> nodeIds = partitions.get(partitionIndex).nodeIds();
    if (nodeIds.size() <= replicationFactor || partitions.get(partitionIndex).isMoving()) {
      return;
    }
    nodeIds.stream()
        .map(id -> subtractIds(nodeIds, List.of(id)))
        .filter(ids -> ids.stream().allMatch(id -> condition.isCurrent().test(id, partitionIndex)))
        .filter(ids -> domains.keepsSeparation(ids, nodeIds))
        .min(
            Comparator.comparing(
                    (List<Integer> ids) -> ids.stream().anyMatch(condition::mustEvacuate))
                .thenComparingInt(ids -> -domains.computeSpread(ids))
                .thenComparingInt(ids -> ids.stream().mapToInt(layout::getLoad).sum()))
        .ifPresent(
            keptIds -> {
              partitions.set(partitionIndex, new PartitionPlacement(keptIds, List.of()));
              layout.removePartition(partitionIndex, nodeIds);
              layout.addPartition(partitionIndex, keptIds);
            });
  }

  /**
   * Replaces the replicas that are lost, decommissioned, in another cell than the first, or
   * needlessly in one failure domain.
   */
  private void repairPartition(int partitionIndex) {
    List<Integer> nodeIds = partitions.get(partitionIndex).nodeIds();
    List<Integer> liveIds = nodeIds.stream().filter(id -> !condition.mustEvacuate(id)).toList();
    int cellIndex = getCellIndex(liveIds.isEmpty() ? nodeIds.getFirst() : liveIds.getFirst());
    List<Integer> targetIds = new ArrayList<>(liveIds);
    targetIds.removeIf(id -> getCellIndex(id) != cellIndex);
    int targetCount = Math.max(replicaCount, Math.min(replicationFactor, nodeIds.size()));
    if (targetIds.size() > targetCount) {
      return;
    }
    List<Integer> candidateIds = cells.get(cellIndex);
    if (targetIds.size() == targetCount && !domains.isFullySpread(targetIds)) {
      removeColocatedReplica(targetIds, candidateIds);
    }
    if (targetIds.size() == targetCount || !canMove(partitionIndex)) {
      return;
    }
    if (!canHoldPartition(candidateIds, targetIds, targetCount)) {
      List<Integer> otherIds =
          cells.stream()
              .filter(cell -> canHoldPartition(cell, List.of(), targetCount))
              .flatMap(List::stream)
              .toList();
      Optional<Integer> leastLoadedId = findCandidates(otherIds, List.of()).min(compareLoads());
      candidateIds = leastLoadedId.map(id -> cells.get(getCellIndex(id))).orElse(candidateIds);
      targetIds.retainAll(candidateIds);
    }
    // The move ends without the replicas that lag, if the others are separated.
    List<Integer> currentIds = new ArrayList<>(selectCurrentIds(targetIds, partitionIndex));
    while (targetIds.size() < targetCount) {
      Comparator<Integer> bySpread = domains.compareAdditions(targetIds);
      Optional<Integer> addedId =
          findCandidates(candidateIds, targetIds)
              .min(
                  bySpread
                      .thenComparing(id -> !domains.isUsefulCopy(id, currentIds, 0))
                      .thenComparing(compareLoads()));
      if (addedId.isEmpty()
          || findExpectedNodes(candidateIds)
              .anyMatch(id -> bySpread.compare(id, addedId.get()) < 0)) {
        return;
      }
      targetIds.add(addedId.get());
      currentIds.add(addedId.get());
    }
    if (domains.isSeparated(targetIds)) {
      startMove(partitionIndex, targetIds);
    }
  }

  /** Removes a replica if they are not separated, or a node of {@code cell} spreads them more. */
  private void removeColocatedReplica(List<Integer> nodeIds, List<Integer> cell) {
    nodeIds.stream()
        .filter(id -> !domains.isSeparated(nodeIds) || hasBetterReplacement(id, nodeIds, cell))
        .max(compareLoads())
        .ifPresent(nodeIds::remove);
  }

  private boolean hasBetterReplacement(int nodeId, List<Integer> nodeIds, List<Integer> cell) {
    Comparator<Integer> bySpread = domains.compareAdditions(subtractIds(nodeIds, List.of(nodeId)));
    return cell.stream()
        .filter(condition.availableNodeIds()::contains)
        .anyMatch(id -> bySpread.compare(id, nodeId) < 0);
  }

  /** Returns whether a cell has the nodes and the failure domains to complete {@code keptIds}. */
  private boolean canHoldPartition(List<Integer> cell, List<Integer> keptIds, int targetCount) {
    Stream<Integer> usableIds =
        findExpectedNodes(cell).filter(id -> layout.getLoad(id) < maxRepairLoad);
    return cell.stream()
                .filter(id -> keptIds.contains(id) || condition.availableNodeIds().contains(id))
                .count()
            >= targetCount
        && domains.isSeparated(Stream.concat(keptIds.stream(), usableIds).toList());
  }

  /** Returns the nodes that are available, if perhaps busy with moves, or only briefly down. */
  private Stream<Integer> findExpectedNodes(List<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(id -> !condition.mustEvacuate(id))
        .filter(id -> !condition.stalledNodeIds().contains(id))
        .filter(id -> !condition.unwritableNodeIds().contains(id));
  }

  private long countSeparatedPartitions(int nodeId) {
    return layout.getPartitions(nodeId).stream()
        .filter(index -> domains.isSeparated(partitions.get(index).getAssignedNodeIds()))
        .count();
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
          if (layout.getLoad(sourceIds.get(index)) >= layout.getLoad(targetId) + 2
              && moveAnyReplica(sourceIds.get(index), targetId)) {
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

  /** Moves partitions from the nodes whose scans no reordering brings down to the mean. */
  private void moveSurplusScans() {
    List<Integer> spareIds = new ArrayList<>(condition.availableNodeIds());
    spareIds.removeIf(id -> layout.getScanCount(id) >= objective.maxScanCount());
    spareIds.sort(compareLoads());
    for (int sourceId : condition.availableNodeIds()) {
      for (int index = 0;
          index < spareIds.size() && layout.getScanCount(sourceId) > objective.maxScanCount(); ) {
        if (!moveAnyReplica(sourceId, spareIds.get(index))) {
          index++;
        }
      }
    }
  }

  private boolean moveAnyReplica(int sourceId, int targetId) {
    if (!hasCapacity(targetId)) {
      return false;
    }
    Set<List<Integer>> triedNodeIds = new HashSet<>();
    for (int index : movablePartitions.computeIfAbsent(sourceId, this::listMovablePartitions)) {
      List<Integer> nodeIds = partitions.get(index).nodeIds();
      if (nodeIds.contains(targetId) || !canMove(index) || !triedNodeIds.add(nodeIds)) {
        continue;
      }
      List<Integer> targetIds = new ArrayList<>(List.of(targetId));
      for (int nodeId : subtractIds(nodeIds, List.of(sourceId))) {
        targetIds.add(selectCompanion(nodeId, nodeIds, targetIds));
      }
      targetIds.sort(Comparator.comparingInt(id -> layout.countOtherScans(id, nodeIds)));
      if (objective.isImprovement(nodeIds, targetIds)
          && domains.computeSpread(targetIds) >= domains.computeSpread(nodeIds)
          && domains.isSeparated(targetIds)
          && targetIds.stream().map(this::getCellIndex).distinct().count() == 1) {
        startMove(index, targetIds);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the node that holds {@code nodeId}'s replica after a move to {@code targetIds}. If two
   * nodes are underloaded, they take whole partitions together and so become a copyset.
   */
  private int selectCompanion(int nodeId, List<Integer> nodeIds, List<Integer> targetIds) {
    int cellIndex = getCellIndex(targetIds.getFirst());
    boolean mustMove =
        getCellIndex(nodeId) != cellIndex
            || (domains.isFullySpread(nodeIds) && !domains.isIdealAddition(nodeId, targetIds));
    Comparator<Integer> bySpread = domains.compareAdditions(targetIds);
    return findCandidates(cells.get(cellIndex), targetIds)
        .filter(id -> !nodeIds.contains(id))
        .filter(id -> mustMove || layout.getLoad(id) + 2 <= layout.getLoad(nodeId))
        .filter(id -> mustMove || bySpread.compare(id, nodeId) <= 0)
        .min(
            bySpread
                .thenComparing(id -> layout.getLoad(id) + 2 > layout.getLoad(nodeId))
                .thenComparing(id -> layout.getLoad(id) >= objective.maxLoad())
                .thenComparingInt(id -> -layout.countShared(id, targetIds))
                .thenComparing(compareLoads()))
        .orElse(nodeId);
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
    if (partition.isMoving()) {
      return false;
    }
    return partition.nodeIds().stream()
            .anyMatch(id -> hasCapacity(id) && canSupply(id, partitionIndex))
        || (partition.nodeIds().stream().allMatch(condition::mustEvacuate)
            && partition.nodeIds().stream().anyMatch(condition.decommissionedNodeIds()::contains)
            && partition.nodeIds().stream().noneMatch(id -> canSupply(id, partitionIndex))
            && condition.isRebuildable().test(partitionIndex));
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

  private int getCellIndex(int nodeId) {
    return cellIndexes.getOrDefault(nodeId, -1);
  }

  private static List<Integer> subtractIds(List<Integer> nodeIds, List<Integer> removedIds) {
    return nodeIds.stream().filter(id -> !removedIds.contains(id)).toList();
  }
}
