package dev.cohash.metadata.simulation;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.repair.ReplicaInventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Pauses a coordinator at a random event of a commit. Meanwhile up to three disks are lost, each
 * once the cluster reports that the previous one is repaired, as in a rolling replacement. {@code
 * -Dsimulation.seeds=10000} runs more seeds.
 */
class CommitFaultSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(8);

  /** More events than a commit takes in the largest cluster, its application included. */
  private static final int MAX_EVENT_COUNT = 400;

  private final Map<Integer, MemoryReplicaStorage> backups = new TreeMap<>();
  private final Set<Integer> destroyedNodeIds = new TreeSet<>();
  private SimulatedCluster cluster;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 200));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void batchCommitsOnlyOnTwoIntactDisks(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    cluster =
        new SimulatedCluster(
            seed,
            new SimulatedCluster.Settings(
                random.nextInt(2, 7), random.nextInt(1, 5), 2, GRACE_PERIOD, 1));
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    SimulatedLoader loader = new SimulatedLoader(cluster);
    loadBatch(loader);
    cluster.disks.forEach((nodeId, disk) -> backups.put(nodeId, disk.copyDisk()));
    loadBatch(loader);

    SimulatedCluster.Coordinator coordinator = cluster.coordinators.get(1);
    loader.sendFullBatch(coordinator);
    AtomicInteger eventCount =
        new AtomicInteger(random.nextInt(1 + random.nextInt(MAX_EVENT_COUNT)));
    cluster.simulation.runUntil(() -> eventCount.getAndDecrement() == 0, TIMEOUT);
    coordinator.transport().pauseProcess();
    List<Integer> nodeIds = new ArrayList<>(cluster.getState().placement().getReplicaNodeIds(0));
    nodeIds.add(cluster.pickNode());
    for (int nodeId : nodeIds.subList(0, random.nextInt(1, 4))) {
      if (!destroyedNodeIds.contains(nodeId)) {
        loseDisk(nodeId, random);
      }
    }
    coordinator.transport().resumeProcess();

    cluster.simulation.runFor(Duration.ofSeconds(10));
    destroyedNodeIds.forEach(cluster::decommissionNode);
    loadBatch(loader);
  }

  /** Returns when an operator would see every partition fully replicated again. */
  private void loseDisk(int nodeId, RandomGenerator random) {
    cluster.checker.recordDiskLoss();
    cluster.stopNode(nodeId);
    cluster.disks.put(nodeId, new MemoryReplicaStorage());
    switch (random.nextInt(4)) {
      case 0 -> cluster.startNode(nodeId);
      case 1 -> {
        cluster.disks.put(
            nodeId, backups.getOrDefault(nodeId, new MemoryReplicaStorage()).copyDisk());
        cluster.startNode(nodeId);
      }
      default -> {
        destroyedNodeIds.add(nodeId);
        cluster.startNode(cluster.disks.size());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        if (random.nextBoolean()) {
          cluster.decommissionNode(nodeId);
        }
        // A node without replicas leaves the cluster's health as it is, so its loss needs the grace
        // period.
        cluster.simulation.runFor(GRACE_PERIOD.multipliedBy(3));
      }
    }
    cluster.runUntil(this::isFullyReplicated, TIMEOUT);
    cluster.checker.recordRecovery();
  }

  private boolean isFullyReplicated() {
    CompletableFuture<ReplicaInventory> inventory =
        cluster.coordinators.get(0).submitter().publisher().getSynchronizer().requestInventory();
    cluster.simulation.runUntil(inventory::isDone, TIMEOUT);
    return inventory.join().computeHealth(true).healthyPartitionCount()
            == cluster.settings.partitionCount()
        && inventory.join().state().getLoadVersion() == cluster.getState().getLoadVersion()
        && cluster.nodes.keySet().stream()
            .filter(inventory.join().state().membership().nodes()::containsKey)
            .map(inventory.join().reports()::get)
            .allMatch(
                report ->
                    report != null
                        && report.canServe(
                            REPLICATED_PARTITION_INDEX, cluster.getState().getLoadVersion()));
  }

  private void loadBatch(SimulatedLoader loader) {
    int acknowledgedCount = loader.getAcknowledgedCount();
    cluster.runUntil(
        () -> {
          if (loader.getAcknowledgedCount() == acknowledgedCount) {
            loader.sendFullBatch();
          }
          return loader.getAcknowledgedCount() > acknowledgedCount;
        },
        TIMEOUT);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
  }
}
