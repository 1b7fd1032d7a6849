package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.Placement;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
  private final PlacementModel model = new PlacementModel();

  @ParameterizedTest
  @CsvSource({
    "2,1,2,2",
    "3,1,3,2",
    "4,1,3,2",
    "5,1,3,2",
    "7,1,3,2",
    "8,1,3,2",
    "9,1,3,3",
    "61,1,3,2",
    "100,10,2,2",
    "100,5,5,3",
    "2000,40,3,2",
    "2040,40,3,3"
  })
  void initialPlacementSeparatesZonesAndIsStable(
      int nodeCount, int rackSize, int zoneCount, int replicationFactor) {
    placeNodes(nodeCount, replicationFactor, id -> locateRack(id / rackSize, zoneCount));

    assertDomainCount(Location::zone, replicationFactor);
    model.runSteps();
    assertThat(model.copiedCount).isZero();
    assertEvenScans();
  }

  @Test
  void lostRackIsRebuiltInOtherRacksAndRegainsItsScans() {
    placeNodes(2_000, 2, id -> new Location("", "rack" + id / 40));
    model.moveInvariant = ids -> model.countDomains(ids, Location::rack) == 2;

    model.lostIds.addAll(selectNodes(id -> id < 40));
    model.runSteps();
    assertThat(model.summarizeReplicaCounts().getSum()).isEqualTo(8_000);
    model.lostIds.clear();
    model.runSteps();

    assertDomainCount(Location::rack, 2);
    assertEvenScans();
  }

  /** With racks of 20 in two zones, each initial cell is wholly in one zone. */
  @ParameterizedTest
  @CsvSource({"6,1,3,2", "12,1,2,2", "160,20,2,2", "240,20,3,2", "360,20,3,3", "2000,40,5,2"})
  void existingClusterConvergesOnceEveryNodeHasAZone(
      int nodeCount, int rackSize, int zoneCount, int replicationFactor) {
    placeNodes(nodeCount, replicationFactor, _ -> Location.NONE);
    model.moveInvariant = ids -> model.countDomains(ids, Location::zone) > 1;

    IntStream.range(1, nodeCount)
        .forEach(id -> model.nodes.put(id, createNode(id, locateRack(id / rackSize, zoneCount))));
    model.runSteps();
    assertThat(model.copiedCount).isZero();
    model.nodes.put(0, createNode(0, locateRack(0, zoneCount)));
    assertDomainCount(Location::zone, 1);
    model.runSteps();

    assertDomainCount(Location::zone, replicationFactor);
    assertEvenScans();
    int requiredCount = PlacementModel.PARTITION_COUNT * (replicationFactor - 1);
    assertThat(model.copiedCount).isLessThanOrEqualTo(2 * requiredCount);
  }

  @Test
  void lostZoneOfTwoIsRebuiltOnlyAfterItIsDecommissioned() {
    placeNodes(8, 2, id -> locateRack(id, 2));
    Placement initial = model.placement;

    model.lostIds.addAll(selectNodes(id -> id % 2 == 0));
    model.runSteps();
    assertThat(model.placement).isEqualTo(initial);
    model.decommissionedIds.addAll(model.lostIds);
    model.runSteps();

    assertThat(model.summarizeReplicaCounts().getSum()).isEqualTo(8_000);
    assertDomainCount(Location::rack, 2);
  }

  @Test
  void partitionsLeaveACellWhoseLiveNodesAreInOneZone() {
    placeNodes(120, 2, id -> locateRack(id, 3));
    model.moveInvariant = ids -> model.countDomains(ids, Location::zone) == 2;

    model.lostIds.addAll(selectNodes(id -> id % 3 > 0 && model.placement.findCellIndex(id) == 0));
    long survivingCount =
        model.placement.partitions().stream()
            .filter(partition -> !model.lostIds.containsAll(partition.nodeIds()))
            .count();
    model.runSteps();

    assertThat(model.summarizeReplicaCounts().getSum()).isEqualTo(2 * survivingCount);
  }

  @Test
  void threeReplicasReturnToThreeZones() {
    placeNodes(12, 3, id -> locateRack(id, 3));
    model.lostIds.addAll(selectNodes(id -> id % 3 == 0));
    model.runSteps();
    assertDomainCount(Location::zone, 2);

    model.lostIds.clear();
    model.runSteps();

    assertDomainCount(Location::zone, 3);
    assertEvenScans();
  }

  @ParameterizedTest
  @CsvSource({"6,1", "6,3", "60,20", "2000,40", "2000,200"})
  void nodesAddedToOneZoneTakeTheirShare(int nodeCount, int addedCount) {
    placeNodes(nodeCount, 2, id -> locateRack(id, 3));
    model.moveInvariant = ids -> model.countDomains(ids, Location::zone) == 2;

    model.addNodes(addedCount, id -> createNode(id, locateRack(0, 3)));
    model.runSteps();

    assertEvenScans();
  }

  private static Location locateRack(int rackIndex, int zoneCount) {
    return new Location("zone" + rackIndex % zoneCount, "rack" + rackIndex);
  }

  private static NodeInfo createNode(int nodeId, Location location) {
    return new NodeInfo(nodeId, "host" + nodeId, 1, location);
  }

  private void placeNodes(int nodeCount, int replicationFactor, IntFunction<Location> getLocation) {
    model.addNodes(nodeCount, id -> createNode(id, getLocation.apply(id)));
    model.placePartitions(replicationFactor);
  }

  private List<Integer> selectNodes(IntPredicate filter) {
    return model.nodes.keySet().stream().filter(filter::test).toList();
  }

  private void assertDomainCount(Function<Location, ?> getDomain, long expectedCount) {
    assertThat(
            model.placement.partitions().stream()
                .map(partition -> model.countDomains(partition.nodeIds(), getDomain))
                .distinct())
        .containsExactly(expectedCount);
  }

  private void assertEvenScans() {
    IntSummaryStatistics counts = model.summarizeScanCounts();
    assertThat((double) counts.getMax())
        .as("%s", counts)
        .isLessThanOrEqualTo(Math.max(Math.ceil(counts.getAverage()), 1.05 * counts.getAverage()));
    assertThat(counts.getMin()).as("%s", counts).isPositive();
  }
}
