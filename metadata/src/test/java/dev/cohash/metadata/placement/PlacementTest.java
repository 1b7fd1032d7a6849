package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final Set<Integer> lostIds = new HashSet<>();
  private final Set<Integer> decommissionedIds = new HashSet<>();
  private Placement placement;
  private long rowCount;
  private int copiedCount;

  @ParameterizedTest
  @CsvSource({
    "1,1,2",
    "2,1,2",
    "3,1,2",
    "3,3,2",
    "2,2,3",
    "4,2,3",
    "7,7,3",
    "16,1,2",
    "61,61,2",
    "200,1,2",
    "1999,200,2",
    "2000,200,2",
    "2000,1000,3"
  })
  void initialPlacementIsBalancedAndStable(int nodeCount, int hostCount, int replicationFactor) {
    placeNodes(nodeCount, hostCount, replicationFactor);
    assertValidPlacement(1);
    assertThat(placement.cells()).hasSize(Math.max(1, Math.round(nodeCount / 40f)));
    runSteps();
    assertThat(copiedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200,2", "201,3"})
  void eachHostSharesItsPartitionsWithOneGroupOfDistantHosts(int hostCount, int replicationFactor) {
    IntStream.range(0, hostCount * 10)
        .forEach(id -> nodes.put(id, new NodeInfo(id, "host" + id / 10, id)));
    placement = InitialPlacement.computePlacement(nodes.values(), 4_000, replicationFactor);
    int stride = hostCount / replicationFactor;
    for (PartitionPlacement partition : placement.partitions()) {
      assertThat(partition.nodeIds().stream().map(id -> id / 10 % stride).distinct()).hasSize(1);
    }
    assertValidPlacement(1);
  }

  @Test
  void hostWithMostNodesNeverHoldsBothReplicas() {
    addNodes(3, 1);
    nodes.put(3, new NodeInfo(3, "other", 1));
    placement = InitialPlacement.computePlacement(nodes.values(), 60, 2);
    runSteps();
    assertThat(placement.partitions()).allMatch(partition -> partition.nodeIds().contains(3));
  }

  @Test
  void lostNodeIsRebuiltAndTheCopysetsReturnWithIt() {
    placeNodes(40, 40, 2);
    Set<Set<Integer>> initialCopysets = Set.copyOf(listCopysets());
    lostIds.add(5);
    runSteps();
    assertValidPlacement(1);
    assertThat(countReplicas(5)).isZero();
    assertThat(copiedCount).isLessThanOrEqualTo(220);

    lostIds.clear();
    runSteps();
    assertValidPlacement(1);
    assertThat(listCopysets().stream().filter(initialCopysets::contains).count())
        .isGreaterThan(3_960);
  }

  @ParameterizedTest
  @CsvSource({"1,1,2", "2,1,2", "2,3,3", "8,2,2", "16,1,2", "30,100,2", "39,60,3", "1000,1000,2"})
  void addedNodesTakeTheirShare(int nodeCount, int addedCount, int replicationFactor) {
    placeNodes(nodeCount, nodeCount + addedCount, replicationFactor);
    addNodes(addedCount, nodeCount + addedCount);
    runSteps();
    assertValidPlacement(2);
    int requiredCount = IntStream.range(nodeCount, nodes.size()).map(this::countReplicas).sum();
    assertThat(copiedCount).isLessThanOrEqualTo(requiredCount * 3 / 2);
  }

  @Test
  void cellsSplitAsNodesJoinOneByOneAndMergeAsTheyLeave() {
    placeNodes(40, 1_000, 2);
    while (nodes.size() < 70) {
      addNodes(1, 1_000);
      runSteps();
    }
    assertValidPlacement(2);
    assertThat(placement.cells()).hasSize(2);

    decommissionedIds.addAll(placement.cells().getFirst());
    runSteps();
    assertValidPlacement(2);
    assertThat(placement.cells()).hasSize(1);
    assertThat(placement.getNodeIds()).doesNotContainAnyElementsOf(decommissionedIds);
  }

  @Test
  void repairWaitsForTheBusyNodeOfTheOtherHost() {
    placeNodes(6, 2, 2);
    decommissionedIds.addAll(List.of(3, 5));

    for (Placement next = planStep(); !next.equals(placement); next = planStep()) {
      placement = next;
      assertThat(placement.partitions()).allMatch(partition -> countHosts(partition) == 2);
    }

    assertThat(countReplicas(1)).isEqualTo(4_000);
  }

  @Test
  void replicasOnOneHostAreSeparatedWhenTheOtherReturns() {
    placeNodes(4, 2, 2);
    lostIds.addAll(List.of(1, 3));
    runSteps();
    assertThat(placement.partitions()).allMatch(partition -> countHosts(partition) == 1);

    lostIds.remove(1);
    runSteps();

    assertThat(placement.partitions()).allMatch(partition -> countHosts(partition) == 2);
  }

  @Test
  void survivorOfLargePartitionsServesOneMoveAtATime() {
    placeNodes(8, 8, 2);
    rowCount = 150_000_000;
    lostIds.add(0);
    Placement next = planStep();
    assertThat(next.partitions().stream().filter(PartitionPlacement::isMoving)).hasSize(1);
  }

  @Test
  void partitionWithoutALiveReplicaStaysAssigned() {
    placeNodes(8, 8, 2);
    List<Integer> nodeIds = placement.getReplicaNodeIds(0);
    lostIds.addAll(nodeIds);
    runSteps();
    assertThat(placement.getReplicaNodeIds(0)).isEqualTo(nodeIds);
  }

  private void addNodes(int count, int hostCount) {
    IntStream.range(nodes.size(), nodes.size() + count)
        .forEach(id -> nodes.put(id, new NodeInfo(id, "host" + id % hostCount, id)));
  }

  private void placeNodes(int nodeCount, int hostCount, int replicationFactor) {
    addNodes(nodeCount, hostCount);
    placement = InitialPlacement.computePlacement(nodes.values(), 4_000, replicationFactor);
  }

  private Placement planStep() {
    Set<Integer> availableIds = new TreeSet<>(nodes.keySet());
    availableIds.removeAll(lostIds);
    availableIds.removeAll(decommissionedIds);
    ClusterCondition condition =
        new ClusterCondition(
            nodes,
            availableIds,
            lostIds,
            Set.of(),
            lostIds,
            decommissionedIds,
            (id, _) -> !lostIds.contains(id),
            _ -> rowCount);
    return Rebalancer.planStep(placement, condition, true);
  }

  /** Runs the rebalancer until it changes nothing; each move finishes in the next step. */
  private void runSteps() {
    copiedCount = 0;
    for (int stepCount = 0; ; stepCount++) {
      assertThat(stepCount).isLessThan(200);
      Placement next = planStep();
      if (next.equals(placement)) {
        return;
      }
      placement = next;
      for (PartitionPlacement partition : next.partitions()) {
        copiedCount += partition.getAssignedNodeIds().size() - partition.nodeIds().size();
      }
    }
  }

  private long countHosts(PartitionPlacement partition) {
    return partition.nodeIds().stream().map(id -> nodes.get(id).host()).distinct().count();
  }

  private int countReplicas(int nodeId) {
    return (int)
        placement.partitions().stream()
            .filter(partition -> partition.nodeIds().contains(nodeId))
            .count();
  }

  private List<Set<Integer>> listCopysets() {
    return placement.partitions().stream()
        .map(partition -> Set.copyOf(partition.nodeIds()))
        .toList();
  }

  private void assertValidPlacement(int maxLoadDifference) {
    List<Integer> liveIds =
        nodes.keySet().stream()
            .filter(id -> !lostIds.contains(id) && !decommissionedIds.contains(id))
            .toList();
    int replicaCount = Math.min(placement.replicationFactor(), liveIds.size());
    long hostCount = nodes.values().stream().map(NodeInfo::host).distinct().count();
    for (PartitionPlacement partition : placement.partitions()) {
      List<Integer> nodeIds = partition.nodeIds();
      assertThat(nodeIds).hasSize(replicaCount).doesNotHaveDuplicates();
      assertThat(nodeIds.stream().map(placement::findCellIndex).distinct()).hasSize(1);
      assertThat(nodeIds.stream().map(id -> nodes.get(id).host()).distinct().count())
          .isEqualTo(Math.min(hostCount, replicaCount));
    }
    assertThat(placement.getNodeIds()).doesNotHaveDuplicates().containsAll(liveIds);
    assertThat(placement.cells()).allMatch(cell -> cell.size() <= CellPlanner.MAX_CELL_SIZE);
    IntSummaryStatistics loads = liveIds.stream().mapToInt(this::countReplicas).summaryStatistics();
    assertThat(loads.getMax() - loads.getMin())
        .as("%s", loads)
        .isLessThanOrEqualTo(maxLoadDifference);
  }
}
