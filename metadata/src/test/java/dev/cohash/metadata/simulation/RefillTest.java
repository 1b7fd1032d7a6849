package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.MemoryReplicaStorage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The copy of a partition lasts for more batches than otherwise stay pending. */
class RefillTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

  /** Of partition 0 and of the replicated tables. */
  private static final int EXPECTED_IMPORT_COUNT = 2;

  enum Scenario {
    THIRD_REPLICA_DOWN(3, 100),
    THREE_REPLICAS(3, 1_200),
    TWO_REPLICAS(2, 1_200),
    MOVE(2, 1_200);

    final int replicationFactor;
    final int batchCount;

    Scenario(int replicationFactor, int batchCount) {
      this.replicationFactor = replicationFactor;
      this.batchCount = batchCount;
    }
  }

  @ParameterizedTest
  @EnumSource
  void partitionIsCopiedOnceWhileBatchesCommit(Scenario scenario) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            1,
            new SimulatedCluster.Settings(3, 1, scenario.replicationFactor, Duration.ofDays(1), 1));
    SimulatedLoader loader = new SimulatedLoader(cluster);
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<Integer> replicaIds = cluster.getState().placement().getReplicaNodeIds(0);
    if (scenario == Scenario.THIRD_REPLICA_DOWN) {
      cluster.stopNode(replicaIds.getLast());
      loader.loadBatches(50);
    }
    cluster.disks.values().forEach(disk -> disk.setExportsStalled(true));
    int nodeId = replicaIds.getFirst();
    if (scenario == Scenario.MOVE) {
      cluster.decommissionNode(nodeId);
      nodeId =
          cluster.disks.keySet().stream()
              .filter(id -> !replicaIds.contains(id))
              .findAny()
              .orElseThrow();
    }
    MemoryReplicaStorage emptyDisk = new MemoryReplicaStorage();
    cluster.checker.recordDiskLoss();
    cluster.disks.put(nodeId, emptyDisk);
    cluster.startNode(nodeId);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    sendBatches(cluster, loader, scenario.batchCount);

    cluster.disks.values().forEach(disk -> disk.setExportsStalled(false));
    sendBatches(cluster, loader, 100);

    long contentId = cluster.getState().manifest().getEntry(0).contentId();
    cluster.runUntil(() -> emptyDisk.getReplica(0).contentId() == contentId, TIMEOUT);
    assertThat(emptyDisk.getImportCount()).isEqualTo(EXPECTED_IMPORT_COUNT);
  }

  private static void sendBatches(
      SimulatedCluster cluster, SimulatedLoader loader, int batchCount) {
    long endVersion = cluster.getState().getLoadVersion() + batchCount;
    for (int count = 0; cluster.getState().getLoadVersion() < endVersion; count++) {
      assertThat(count).as("batches sent").isLessThan(2 * batchCount);
      loader.sendFullBatch();
      cluster.simulation.runFor(BATCH_INTERVAL);
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }
}
