package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.rpc.Address;
import dev.cohash.simulation.NetworkFaults;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads batches under random faults, checks P4 after every event, and then checks that the cluster
 * converges. {@code -Dsimulation.seeds=10000} runs more seeds, from {@code -Dsimulation.firstSeed}.
 */
class ReplicationSimulationTest {
  private static final int PHASE_COUNT = 2;
  private static final int STEP_COUNT = 60;

  private final Map<Integer, MemoryReplicaStorage> backups = new TreeMap<>();
  private SimulatedCluster cluster;
  private RandomGenerator random;

  /** The node that no fault may restart, or -1. */
  private int downNodeId = -1;

  /** Since the cluster was last healed. */
  private final Set<Integer> restartedCoordinatorIndexes = new HashSet<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void committedBatchesSurviveFaults(long seed) {
    runSimulation(seed, 0, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void committedBatchesSurviveFaultsInThreeZones(long seed) {
    runSimulation(seed, 3, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void committedBatchesSurviveFaultsDuringALongOutage(long seed) {
    runSimulation(seed, seed % 2 == 0 ? 0 : 3, true);
  }

  private void runSimulation(long seed, int zoneCount, boolean hasLongOutage) {
    RandomGenerator settingsRandom = new SplittableRandom(seed);
    int replicationFactor = settingsRandom.nextInt(4) == 0 ? 3 : 2;
    cluster =
        new SimulatedCluster(
            seed,
            new SimulatedCluster.Settings(
                settingsRandom.nextInt(replicationFactor, 9),
                settingsRandom.nextInt(1, 9),
                replicationFactor,
                Duration.ofSeconds(settingsRandom.nextInt(2, 40))
                    .multipliedBy(hasLongOutage ? 20 : 1),
                2,
                zoneCount));
    random = cluster.random;
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    SimulatedLoader loader = new SimulatedLoader(cluster);
    try {
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        if (hasLongOutage) {
          runLongOutage(loader);
        }
        runFaults(loader);
        healCluster();
      }
      int acknowledgedCount = loader.getAcknowledgedCount();
      loader.sendFullBatch();
      cluster.runUntil(
          () -> loader.getAcknowledgedCount() > acknowledgedCount, Duration.ofSeconds(30));
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed %d failed with %s".formatted(seed, cluster.settings), failure);
    }
  }

  /** Keeps a node down until its partitions have backlogs, and then under random faults. */
  private void runLongOutage(SimulatedLoader loader) {
    downNodeId = cluster.pickNode();
    cluster.stopNode(downNodeId);
    for (int step = 0; step < STEP_COUNT; step++) {
      loader.sendFullBatch();
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(500)));
    }
    runFaults(loader);
    downNodeId = -1;
  }

  private void runFaults(SimulatedLoader loader) {
    cluster.simulation.setNetworkFaults(
        new NetworkFaults(
            random.nextDouble(0.1),
            random.nextDouble(0.1),
            random.nextDouble(0.1),
            Duration.ofSeconds(5)));
    for (int step = 0; step < STEP_COUNT; step++) {
      loader.sendRandomBatch();
      if (random.nextInt(40) == 0) {
        loader.sendDiscard(random.nextInt(cluster.settings.partitionCount()));
      }
      cluster.simulation.runFor(
          Duration.ofMillis(random.nextInt(random.nextBoolean() ? 5 : 3_000)));
      int nodeId = cluster.pickNode();
      if (nodeId != downNodeId) {
        injectFault(nodeId);
      }
    }
  }

  private void injectFault(int nodeId) {
    int coordinatorIndex = random.nextInt(SimulatedCluster.COORDINATOR_COUNT);
    switch (random.nextInt(40)) {
      case 0, 1 -> cluster.stopNode(nodeId);
      case 2, 3, 4, 5, 6, 7 -> cluster.startNode(nodeId);
      case 8 -> pauseProcess(cluster.nodes.get(nodeId));
      case 9 -> pauseProcess(cluster.coordinators.get(coordinatorIndex).transport());
      case 10 -> {
        restartedCoordinatorIndexes.add(coordinatorIndex);
        cluster.startCoordinator(coordinatorIndex);
      }
      case 11, 12 -> cluster.leaderMask = random.nextInt(8);
      case 13 -> partitionNetwork();
      case 14, 15, 16 -> cluster.simulation.setNetworkPartition((_, _) -> false);
      case 17, 18, 19 -> backups.put(nodeId, cluster.disks.get(nodeId).copyDisk());
      case 20 -> loseDisk(nodeId);
      case 21 -> cluster.startNode(cluster.disks.size());
      case 22 -> cluster.decommissionNode(nodeId);
      case 23, 24, 25 -> cutPower(nodeId);
      case 26 -> cluster.disks.get(nodeId).failWritesAfter(random.nextInt(5), () -> {});
      case 27, 28 -> cluster.disks.get(nodeId).allowWrites();
      case 29 -> cluster.disks.get(nodeId).failNextSync();
      default -> {}
    }
  }

  /**
   * Stops a node at one of its next writes, which may be in the middle of a pass, and restarts it.
   */
  private void cutPower(int nodeId) {
    MemoryReplicaStorage disk = cluster.disks.get(nodeId);
    disk.failWritesAfter(
        random.nextInt(5),
        () -> {
          cluster.stopNode(nodeId);
          cluster.simulation.execute(disk::dropUnsyncedWrites);
          cluster.simulation.scheduleTask(
              Duration.ofMillis(random.nextInt(1, 5_000)),
              () -> {
                disk.allowWrites();
                cluster.startNode(nodeId);
              });
        });
  }

  private void pauseProcess(SimulatedTransport process) {
    if (process != null) {
      process.pauseProcess();
      cluster.simulation.scheduleTask(
          Duration.ofSeconds(random.nextInt(1, 200)), process::resumeProcess);
    }
  }

  /** Cuts a random set of addresses off from the others, in one direction or in both. */
  private void partitionNetwork() {
    int salt = random.nextInt();
    boolean isOneWay = random.nextBoolean();
    Predicate<Address> isCutOff =
        address -> new SplittableRandom(address.hashCode() ^ salt).nextInt(4) == 0;
    cluster.simulation.setNetworkPartition(
        (sender, receiver) ->
            isCutOff.test(sender) != isCutOff.test(receiver)
                && (!isOneWay || isCutOff.test(sender)));
  }

  /** Two copies tolerate one lost disk, so each phase loses at most one. */
  private void loseDisk(int nodeId) {
    if (cluster.checker.isDiskLost()) {
      return;
    }

    cluster.checker.recordDiskLoss();
    if (random.nextInt(3) == 0) {
      // The store drops a replica that fails a checksum, while the node runs.
      cluster
          .disks
          .get(nodeId)
          .dropPartitions(Set.of(random.nextInt(-1, cluster.settings.partitionCount())));
      return;
    }
    cluster.stopNode(nodeId);
    cluster.disks.put(nodeId, backups.getOrDefault(nodeId, new MemoryReplicaStorage()).copyDisk());
  }

  /**
   * If most coordinators have restarted, an erased witness may have been the only one with a later
   * version. No other state may need ACCEPT METADATA.
   */
  private void acceptLogIfOnlyTheErasedWitnessIsAwaited() {
    boolean needsOperator =
        cluster.checker.isDiskLost()
            && restartedCoordinatorIndexes.size() > SimulatedCluster.COORDINATOR_COUNT / 2
            && cluster.coordinators.values().stream()
                .map(coordinator -> coordinator.submitter().publisher().getSynchronizer())
                .map(synchronizer -> List.copyOf(synchronizer.getAbsentWitnessIds()))
                .allMatch(
                    ids ->
                        ids.size() == 1
                            && !cluster.disks.get(ids.getFirst()).readVersion().hasPlacement());
    if (needsOperator) {
      cluster.acceptLog(List.copyOf(cluster.getState().membership().getActiveNodeIds()));
    }
  }

  private void healCluster() {
    cluster.simulation.setNetworkFaults(NetworkFaults.NONE);
    cluster.simulation.setNetworkPartition((_, _) -> false);
    cluster.leaderMask = 1;
    cluster.disks.values().forEach(MemoryReplicaStorage::allowWrites);
    cluster.coordinators.values().forEach(coordinator -> coordinator.transport().resumeProcess());
    cluster.nodes.values().forEach(SimulatedTransport::resumeProcess);
    List.copyOf(cluster.disks.keySet()).stream()
        .filter(id -> !cluster.nodes.containsKey(id))
        .forEach(cluster::startNode);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    acceptLogIfOnlyTheErasedWitnessIsAwaited();
    cluster.runUntil(cluster::isConverged, Duration.ofMinutes(5));
    cluster.checker.recordRecovery();
    restartedCoordinatorIndexes.clear();

    assertThat(cluster.getState().rollback()).isNull();
    assertThat(cluster.getState().placement().partitions())
        .allMatch(
            partition ->
                Set.copyOf(partition.nodeIds()).size() == cluster.settings.replicationFactor());
  }
}
