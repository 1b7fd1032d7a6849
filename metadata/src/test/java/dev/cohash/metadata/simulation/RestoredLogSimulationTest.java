package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.repair.CommitSubmitter;
import dev.cohash.metadata.simulation.SimulatedCluster.Coordinator;
import dev.cohash.metadata.simulation.SimulatedConsensus.Log;
import dev.cohash.metadata.state.Command;
import dev.cohash.simulation.NetworkFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes fail, lose their disks, join and leave, while batches commit. The log is then replaced by
 * an earlier copy, which may itself be of a restored log. No coordinator may ever trust a log that
 * lacks or withholds an acknowledged batch. {@code -Dsimulation.seeds=10000} runs more seeds.
 */
class RestoredLogSimulationTest {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_MESSAGE_DELAY = Duration.ofSeconds(2);
  private static final int RESTORE_COUNT = 6;
  private static final int STEP_COUNT = 25;
  private static final int MAX_NODE_COUNT = 12;

  private final List<String> acknowledgedIds = new ArrayList<>();
  private final List<List<Log.Entry>> backups = new ArrayList<>();
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private int batchCount;

  /** Whether each batch is replaced by the creation of a schema, whose name is its id. */
  private boolean sendsSchemaChanges;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void trustedLogHasEveryAcknowledgedBatch(long seed) {
    runRestores(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void trustedLogHasEveryAcknowledgedSchemaChange(long seed) {
    sendsSchemaChanges = true;
    runRestores(seed);
  }

  /** One witness with the last change suffices, even while it is down. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void nodesThatAreRestoredWithTheLogDoNotConfirmIt(long seed) {
    startCluster(seed);
    cluster.simulation.addInvariant(this::checkTrustedLog);
    List<Log.Entry> earlierEntries = cluster.log.copyEntries();
    Map<Integer, MemoryReplicaStorage> earlierDisks =
        new TreeMap<>(Maps.transformValues(cluster.disks, MemoryReplicaStorage::copyDisk));
    cluster.runUntil(
        () ->
            cluster.coordinators.values().stream()
                .allMatch(RestoredLogSimulationTest::isLogTrusted),
        Duration.ofMinutes(1));
    sendBatch();
    cluster.runUntil(() -> !acknowledgedIds.isEmpty(), Duration.ofMinutes(1));
    stopCoordinators();
    List<Integer> informedIds =
        cluster.disks.keySet().stream()
            .filter(id -> cluster.disks.get(id).readVersion().loadVersion() > 0)
            .toList();
    int absentId = informedIds.get(random.nextInt(informedIds.size()));

    cluster.stopNode(absentId);
    earlierDisks.remove(absentId);
    cluster.disks.putAll(earlierDisks);
    earlierDisks.keySet().forEach(cluster::startNode);
    for (int count = 0; count < 2; count++) {
      startCoordinators(count == 0 ? earlierEntries : cluster.log.copyEntries());
      cluster.simulation.runFor(Duration.ofSeconds(10));
      stopCoordinators();
    }
  }

  private void runRestores(long seed) {
    startCluster(seed);
    cluster.simulation.addInvariant(this::checkTrustedLog);
    cluster.simulation.setNetworkFaults(new NetworkFaults(0.02, 0.02, 0.02, MAX_MESSAGE_DELAY));
    for (int restoreIndex = 0; restoreIndex < RESTORE_COUNT; restoreIndex++) {
      runSteps();
      stopCoordinators();
      List<Log.Entry> latestEntries = cluster.log.copyEntries();
      backups.add(latestEntries);
      int acknowledgedCount = acknowledgedIds.size();
      startCoordinators(backups.get(random.nextInt(backups.size())));
      selectUninformedNodes();
      cluster.simulation.runFor(Duration.ofSeconds(5));
      sendBatch();
      cluster.simulation.runFor(Duration.ofSeconds(2));
      stopCoordinators();
      boolean hasDiverged =
          acknowledgedIds.size() > acknowledgedCount || listMissingBatchIds().isEmpty();
      startCoordinators(hasDiverged ? cluster.log.copyEntries() : latestEntries);
      selectUninformedNodes();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void restartOnTheSameDisksNeedsNoOperator(long seed) {
    startCluster(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      changeNode(cluster.pickNode());
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(2_000)));
      if (random.nextInt(5) == 0) {
        IntStream.range(0, SimulatedCluster.COORDINATOR_COUNT).forEach(cluster::startCoordinator);
      }
    }
    selectUninformedNodes();

    cluster.runUntil(
        () -> {
          sendBatch();
          return !acknowledgedIds.isEmpty();
        },
        Duration.ofMinutes(1));
    cluster.runUntil(
        () ->
            cluster
                .getState()
                .resolveWitnesses()
                .nodeIds()
                .equals(cluster.getState().membership().getActiveNodeIds()),
        Duration.ofMinutes(2));
  }

  private void startCluster(long seed) {
    cluster =
        new SimulatedCluster(
            seed,
            new SimulatedCluster.Settings(2 + (int) (seed % 4), 2, 2, Duration.ofSeconds(20), 1));
    random = cluster.random;
    cluster.log.stateListener = _ -> {}; // HistoryChecker needs rows, and a log that only grows.
  }

  private void runSteps() {
    for (int step = 0; step < STEP_COUNT; step++) {
      backups.add(cluster.log.copyEntries());
      int nodeId = cluster.pickNode();
      if (random.nextInt(15) == 0 || hasOtherHistory(nodeId)) {
        cluster.disks.put(nodeId, new MemoryReplicaStorage());
        cluster.startNode(nodeId);
      } else {
        changeNode(nodeId);
      }
      if (random.nextInt(4) == 0) {
        sendBatch();
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
    }
  }

  private void changeNode(int nodeId) {
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> cluster.stopNode(nodeId);
      case 3, 4, 5 -> restartNode(nodeId);
      case 6, 7 -> cluster.startNode(Math.min(cluster.disks.size(), MAX_NODE_COUNT - 1));
      case 8 -> cluster.decommissionNode(nodeId);
      default -> cluster.disks.get(nodeId).failWritesAfter(0, () -> {});
    }
  }

  private void restartNode(int nodeId) {
    cluster.disks.get(nodeId).allowWrites();
    cluster.startNode(nodeId);
  }

  /** Runs exactly the nodes whose disks do not contradict the log, which is the worst case. */
  private void selectUninformedNodes() {
    for (int nodeId : cluster.disks.keySet()) {
      if (hasOtherHistory(nodeId)) {
        cluster.stopNode(nodeId);
      } else {
        restartNode(nodeId);
      }
    }
  }

  private boolean hasOtherHistory(int nodeId) {
    var version = cluster.disks.get(nodeId).readVersion();
    return version.clusterId() != 0 && !cluster.getState().includesVersion(version);
  }

  /** Also waits for their messages, which would otherwise reach the restored log. */
  private void stopCoordinators() {
    cluster.coordinators.values().forEach(coordinator -> coordinator.transport().close());
    cluster.coordinators.clear();
    cluster.simulation.runFor(MAX_MESSAGE_DELAY.multipliedBy(2));
  }

  private void startCoordinators(List<Log.Entry> entries) {
    cluster.log.restoreEntries(entries);
    IntStream.range(0, SimulatedCluster.COORDINATOR_COUNT).forEach(cluster::startCoordinator);
  }

  /** The batch has no rows, so that only the witnesses decide whether it is acknowledged. */
  private void sendBatch() {
    Coordinator coordinator =
        cluster.coordinators.get(random.nextInt(SimulatedCluster.COORDINATOR_COUNT));
    if (!isLogTrusted(coordinator)) {
      return;
    }
    CommitSubmitter submitter = coordinator.submitter();
    BatchIdentity identity = new BatchIdentity("batch" + batchCount++, "");
    if (sendsSchemaChanges) {
      CatalogChange change = new CatalogChange.CreateSchema(identity.batchId(), false, 0);
      var _ =
          submitter
              .consensus()
              .submitCommand(new Command.ChangeCatalog(random.nextLong(), change), COMMIT_TIMEOUT)
              .thenCompose(_ -> submitter.publisher().getWitnessConfirmer().confirmLatestVersion())
              .thenRun(() -> acknowledgedIds.add(identity.batchId()));
      return;
    }
    var _ =
        submitter
            .openBatches()
            .beginBatch(random.nextInt(), COMMIT_TIMEOUT)
            .thenApply(id -> new BatchCommit(id, identity, 0, List.of(), List.of(), 0, Map.of()))
            .thenCompose(commit -> submitter.commitBatch(commit, COMMIT_TIMEOUT))
            .thenRun(() -> acknowledgedIds.add(identity.batchId()));
  }

  private void checkTrustedLog() {
    if (cluster.coordinators.values().stream().anyMatch(RestoredLogSimulationTest::isLogTrusted)) {
      assertThat(listMissingBatchIds())
          .as("acknowledged batches that a trusted log lacks")
          .isEmpty();
    }
  }

  private List<String> listMissingBatchIds() {
    return acknowledgedIds.stream()
        .filter(id -> cluster.getState().catalog().findSchema(id).isEmpty())
        .filter(
            id ->
                cluster
                    .log
                    .store
                    .findBatch(id)
                    .filter(batch -> batch.loadVersion() <= cluster.getState().getVisibleVersion())
                    .isEmpty())
        .toList();
  }

  private static boolean isLogTrusted(Coordinator coordinator) {
    return coordinator.submitter().publisher().getSynchronizer().isLogTrusted();
  }
}
