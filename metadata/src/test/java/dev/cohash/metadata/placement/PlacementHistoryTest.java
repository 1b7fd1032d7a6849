package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Five years of a cluster that starts with 2,000 nodes in 50 racks and three zones. Each month, 7
 * nodes fail (4% a year); twice a year, a rack fails with them; and each year a rack is added.
 * {@code -Dplacement.seeds=N} runs more seeds.
 */
class PlacementHistoryTest {
  private static final int RACK_SIZE = 40;
  private static final int MONTH_COUNT = 60;
  private static final int MONTHLY_FAILURE_COUNT = 7;

  private final PlacementModel model = new PlacementModel();
  private int rackCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("placement.seeds", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void zonesStaySeparateAndScansEven(long seed) {
    runMonths(seed, MONTH_COUNT);
  }

  /** In month 9 of this seed, the node with a surplus scan has only partners with few replicas. */
  @Test
  void surplusScanMovesAtTheCostOfItsPartnersReplica() {
    runMonths(4, 9);
  }

  private void runMonths(long seed, int monthCount) {
    RandomGenerator random = new SplittableRandom(seed);
    while (rackCount < 50) {
      addRack();
    }
    model.placePartitions(2);
    model.rowCount = 187_500_000;
    model.moveInvariant = ids -> model.countDomains(ids, Location::zone) == 2;
    for (int month = 1; month <= monthCount; month++) {
      failNodes(random, month % 6 == 3);
      model.runSteps();
      assertRepaired("after the failures of month " + month);

      replaceLostNodes(random);
      if (month % 12 == 0) {
        addRack();
      }
      model.runSteps();
      assertRepaired("after month " + month);
      IntSummaryStatistics scans = model.summarizeScanCounts();
      assertThat(10L * scans.getMax() * scans.getCount())
          .as("no node scans over 1.1 times the mean in month %d: %s", month, scans)
          .isLessThanOrEqualTo(11 * scans.getSum());
    }
  }

  private void addRack() {
    Location location = new Location("zone" + rackCount % 3, "rack" + rackCount);
    rackCount++;
    addNodes(RACK_SIZE, location);
  }

  private void addNodes(int count, Location location) {
    model.addNodes(count, id -> new NodeInfo(id, "host" + id, 1, location));
  }

  /** Spares the last replica of each partition, without which no placement could repair it. */
  private void failNodes(RandomGenerator random, boolean includesRack) {
    List<Integer> liveIds = List.copyOf(model.getLiveIds());
    if (includesRack) {
      String rack = "rack" + random.nextInt(rackCount);
      liveIds.stream()
          .filter(id -> model.nodes.get(id).location().rack().equals(rack))
          .forEach(model.lostIds::add);
    }
    int expectedCount = model.lostIds.size() + MONTHLY_FAILURE_COUNT;
    while (model.lostIds.size() < expectedCount) {
      int nodeId = liveIds.get(random.nextInt(liveIds.size()));
      if (model.lostIds.add(nodeId)
          && model.placement.partitions().stream()
              .anyMatch(partition -> model.lostIds.containsAll(partition.nodeIds()))) {
        model.lostIds.remove(nodeId);
      }
    }
  }

  /** Half return under their ids. The others are decommissioned, and new nodes join their racks. */
  private void replaceLostNodes(RandomGenerator random) {
    for (int nodeId : model.lostIds) {
      if (random.nextBoolean()) {
        model.decommissionedIds.add(nodeId);
        addNodes(1, model.nodes.get(nodeId).location());
      }
    }
    model.lostIds.clear();
  }

  private void assertRepaired(String description) {
    assertThat(model.placement.partitions())
        .filteredOn(partition -> !model.moveInvariant.test(partition.nodeIds()))
        .as("partitions in one zone %s", description)
        .isEmpty();
    IntSummaryStatistics replicas = model.summarizeReplicaCounts();
    IntSummaryStatistics scans = model.summarizeScanCounts();
    assertThat(replicas.getSum()).as("live replicas %s", description).isEqualTo(8_000);
    assertThat((double) replicas.getMax())
        .as("replicas of a node %s", description)
        .isLessThanOrEqualTo(
            model.lostIds.isEmpty()
                ? Math.ceil(replicas.getAverage()) + 1
                : 2 * replicas.getAverage());
    assertThat((double) scans.getMax())
        .as("scans of a node %s", description)
        .isEqualTo(Math.ceil(scans.getAverage()));
  }
}
