package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private final PlacementModel model = new PlacementModel();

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
    assertThat(model.placement.cells()).hasSize(Math.max(1, Math.round(nodeCount / 40f)));
    model.runSteps();
    assertThat(model.copiedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200,2", "201,3"})
  void eachHostSharesItsPartitionsWithOneGroupOfDistantHosts(int hostCount, int replicationFactor) {
    IntStream.range(0, hostCount * 10)
        .forEach(id -> model.nodes.put(id, new NodeInfo(id, "host" + id / 10, id)));
    model.placePartitions(replicationFactor);
    int stride = hostCount / replicationFactor;
    for (PartitionPlacement partition : model.placement.partitions()) {
      assertThat(partition.nodeIds().stream().map(id -> id / 10 % stride).distinct()).hasSize(1);
    }
    assertValidPlacement(1);
  }

  @Test
  void hostWithMostNodesNeverHoldsBothReplicas() {
    addNodes(3, 1);
    model.nodes.put(3, new NodeInfo(3, "other", 1));
    model.placement = InitialPlacement.computePlacement(model.nodes.values(), 60, 2);
    model.runSteps();
    assertThat(model.placement.partitions()).allMatch(partition -> partition.nodeIds().contains(3));
  }

  @Test
  void lostNodeIsRebuiltAndTheCopysetsReturnWithIt() {
    placeNodes(40, 40, 2);
    Set<Set<Integer>> initialCopysets = Set.copyOf(listCopysets());
    model.lostIds.add(5);
    model.runSteps();
    assertValidPlacement(1);
    assertThat(countReplicas(5)).isZero();
    assertThat(model.copiedCount).isLessThanOrEqualTo(220);

    model.lostIds.clear();
    model.runSteps();
    assertValidPlacement(1);
    assertThat(listCopysets().stream().filter(initialCopysets::contains).count())
        .isGreaterThan(3_960);
  }

  @ParameterizedTest
  @CsvSource({"1,1,2", "2,1,2", "2,3,3", "8,2,2", "16,1,2", "30,100,2", "39,60,3", "1000,1000,2"})
  void addedNodesTakeTheirShare(int nodeCount, int addedCount, int replicationFactor) {
    placeNodes(nodeCount, nodeCount + addedCount, replicationFactor);
    addNodes(addedCount, nodeCount + addedCount);
    model.runSteps();
    assertValidPlacement(2);
    int requiredCount =
        IntStream.range(nodeCount, model.nodes.size()).map(this::countReplicas).sum();
    assertThat(model.copiedCount).isLessThanOrEqualTo(requiredCount * 3 / 2);
  }

  @Test
  void cellsSplitAsNodesJoinOneByOneAndMergeAsTheyLeave() {
    placeNodes(40, 1_000, 2);
    while (model.nodes.size() < 70) {
      addNodes(1, 1_000);
      model.runSteps();
    }
    assertValidPlacement(2);
    assertThat(model.placement.cells()).hasSize(2);

    model.decommissionedIds.addAll(model.placement.cells().getFirst());
    model.runSteps();
    assertValidPlacement(2);
    assertThat(model.placement.cells()).hasSize(1);
    assertThat(model.placement.getNodeIds()).doesNotContainAnyElementsOf(model.decommissionedIds);
  }

  @Test
  void repairWaitsForTheBusyNodeOfTheOtherHost() {
    placeNodes(6, 2, 2);
    model.decommissionedIds.addAll(List.of(3, 5));

    for (Placement next = model.planStep();
        !next.equals(model.placement);
        next = model.planStep()) {
      model.placement = next;
      assertThat(model.placement.partitions()).allMatch(partition -> countHosts(partition) == 2);
    }

    assertThat(countReplicas(1)).isEqualTo(4_000);
  }

  @Test
  void replicasOnOneHostAreSeparatedWhenTheOtherReturns() {
    placeNodes(4, 2, 2);
    model.lostIds.addAll(List.of(1, 3));
    model.runSteps();
    assertThat(model.placement.partitions()).allMatch(partition -> countHosts(partition) == 1);

    model.lostIds.remove(1);
    model.runSteps();

    assertThat(model.placement.partitions()).allMatch(partition -> countHosts(partition) == 2);
  }

  @Test
  void survivorOfLargePartitionsServesOneMoveAtATime() {
    placeNodes(8, 8, 2);
    model.rowCount = 150_000_000;
    model.lostIds.add(0);
    Placement next = model.planStep();
    assertThat(next.partitions().stream().filter(PartitionPlacement::isMoving)).hasSize(1);
  }

  @Test
  void partitionWithoutALiveReplicaStaysAssigned() {
    placeNodes(8, 8, 2);
    List<Integer> nodeIds = model.placement.getReplicaNodeIds(0);
    model.lostIds.addAll(nodeIds);
    model.runSteps();
    assertThat(model.placement.getReplicaNodeIds(0)).isEqualTo(nodeIds);
  }

  private void addNodes(int count, int hostCount) {
    model.addNodes(count, id -> new NodeInfo(id, "host" + id % hostCount, id));
  }

  private void placeNodes(int nodeCount, int hostCount, int replicationFactor) {
    addNodes(nodeCount, hostCount);
    model.placePartitions(replicationFactor);
  }

  private long countHosts(PartitionPlacement partition) {
    return partition.nodeIds().stream().map(id -> model.nodes.get(id).host()).distinct().count();
  }

  private int countReplicas(int nodeId) {
    return (int)
        model.placement.partitions().stream()
            .filter(partition -> partition.nodeIds().contains(nodeId))
            .count();
  }

  private List<Set<Integer>> listCopysets() {
    return model.placement.partitions().stream()
        .map(partition -> Set.copyOf(partition.nodeIds()))
        .toList();
  }

  private void assertValidPlacement(int maxLoadDifference) {
    Set<Integer> liveIds = model.getLiveIds();
    int replicaCount = Math.min(model.placement.replicationFactor(), liveIds.size());
    long hostCount = model.nodes.values().stream().map(NodeInfo::host).distinct().count();
    for (PartitionPlacement partition : model.placement.partitions()) {
      List<Integer> nodeIds = partition.nodeIds();
      assertThat(nodeIds).hasSize(replicaCount).doesNotHaveDuplicates();
      assertThat(nodeIds.stream().map(model.placement::findCellIndex).distinct()).hasSize(1);
      assertThat(nodeIds.stream().map(id -> model.nodes.get(id).host()).distinct().count())
          .isEqualTo(Math.min(hostCount, replicaCount));
    }
    assertThat(model.placement.getNodeIds()).doesNotHaveDuplicates().containsAll(liveIds);
    assertThat(model.placement.cells()).allMatch(cell -> cell.size() <= CellPlanner.MAX_CELL_SIZE);
    IntSummaryStatistics loads = model.summarizeReplicaCounts();
    assertThat(loads.getMax() - loads.getMin())
        .as("%s", loads)
        .isLessThanOrEqualTo(maxLoadDifference);
  }
}
