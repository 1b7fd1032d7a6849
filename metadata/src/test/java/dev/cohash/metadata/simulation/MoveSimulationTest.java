package dev.cohash.metadata.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds and decommissions nodes while others miss enough batches for a backlog. After every event,
 * each commit must be on the disks of members in two zones. Takes the seeds of {@link
 * ReplicationSimulationTest}.
 */
class MoveSimulationTest {
  private static final int STEP_COUNT = 14;
  private static final int MAX_DOWN_COUNT = 2;

  private SimulatedCluster cluster;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("dev.cohash.metadata.simulation.ReplicationSimulationTest#listSeeds")
  void everyCommitStaysInTwoZones(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    cluster =
        new SimulatedCluster(
            seed,
            new SimulatedCluster.Settings(
                random.nextInt(5, 10),
                random.nextInt(3, 9),
                random.nextInt(2, 4),
                Duration.ofSeconds(random.nextBoolean() ? 60 : 3_600),
                1,
                random.nextInt(2, 4)));
    cluster.simulation.addInvariant(() -> cluster.checker.checkZones(cluster.getState()));
    SimulatedLoader loader = new SimulatedLoader(cluster);
    try {
      loader.loadBatches(1);
      cluster.stopNode(cluster.pickNode());
      for (int step = 0; step < STEP_COUNT; step++) {
        int batchCount = step == 0 || random.nextInt(6) == 0 ? 40 : random.nextInt(3);
        for (int index = 0; index < batchCount; index++) {
          loader.sendFullBatch();
          cluster.simulation.runFor(Duration.ofMillis(100));
        }
        changeNode(cluster.pickNode(), random);
        cluster.simulation.runFor(
            Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1_000 : 50_000)));
      }
      listDownNodes().forEach(cluster::startNode);
      cluster.runUntil(cluster::isConverged, Duration.ofMinutes(5));
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed %d failed with %s".formatted(seed, cluster.settings), failure);
    }
  }

  private void changeNode(int nodeId, RandomGenerator random) {
    Set<Integer> activeIds = cluster.getState().membership().getActiveNodeIds();
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        // An operator who stops a decommissioned node gives up its disk.
        if (activeIds.contains(nodeId) && listDownNodes().size() < MAX_DOWN_COUNT) {
          cluster.stopNode(nodeId);
        }
      }
      case 2 -> cluster.startNode(nodeId);
      case 3 -> cluster.startNode(cluster.disks.size());
      case 4 -> cluster.startCoordinator(0);
      default -> {
        if (cluster.nodes.containsKey(nodeId)
            && activeIds.stream()
                    .filter(id -> id != nodeId)
                    .map(cluster::getLocation)
                    .distinct()
                    .count()
                > 1) {
          cluster.decommissionNode(nodeId);
        }
      }
    }
  }

  private List<Integer> listDownNodes() {
    return cluster.disks.keySet().stream().filter(id -> !cluster.nodes.containsKey(id)).toList();
  }
}
