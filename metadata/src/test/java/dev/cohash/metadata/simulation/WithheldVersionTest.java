package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Queries read a batch only once the replicas have applied it. */
class WithheldVersionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int PARTITION_COUNT = 8;

  private SimulatedCluster cluster;
  private SimulatedLoader loader;

  private void startCluster(long seed) {
    cluster =
        new SimulatedCluster(
            seed, new SimulatedCluster.Settings(4, PARTITION_COUNT, 2, TIMEOUT, 2));
    loader = new SimulatedLoader(cluster);
    cluster.startCoordinator(1);
    cluster.simulation.runFor(Duration.ofSeconds(3));
  }

  @Test
  void acknowledgesNoBatchBeforeTheNodesHaveAppliedTheWithheldOne() {
    commitSlowBatch();
    loader.sendFullBatch(cluster.coordinators.get(2));
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getState().getLoadVersion()).isEqualTo(2);
    assertThat(cluster.getState().getVisibleVersion()).isZero();
    assertThat(loader.getAcknowledgedCount()).isZero();
    cluster.runUntil(() -> loader.getAcknowledgedCount() == 2, Duration.ofMinutes(2));
  }

  @Test
  void manyConcurrentBatchesPublishNoUnappliedVersion() {
    commitSlowBatch();
    int batchCount = 40;
    for (int index = 0; index < batchCount; index++) {
      loader.sendFullBatch(cluster.coordinators.get(1));
    }
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getState().getVisibleVersion()).isZero();
  }

  @Test
  void publishesTheBatchOfACoordinatorThatCrashed() {
    commitSlowBatch();
    cluster.startCoordinator(1);
    cluster.runUntil(() -> cluster.getState().getVisibleVersion() == 1, Duration.ofMinutes(2));
    assertThat(loader.getAcknowledgedCount()).isZero();
  }

  @Test
  void publishesWithoutPausedNodesButAcknowledgesOnlyWithThem() {
    commitSlowBatch();
    cluster.nodes.values().forEach(SimulatedTransport::pauseProcess);
    cluster.runUntil(() -> cluster.getState().getVisibleVersion() == 1, Duration.ofSeconds(10));
    // A paused node cannot be told from a destroyed one.
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(loader.getAcknowledgedCount()).isZero();
    cluster.nodes.values().forEach(SimulatedTransport::resumeProcess);
    cluster.runUntil(() -> loader.getAcknowledgedCount() == 1, Duration.ofSeconds(10));
  }

  @Test
  void nodesLearnAVersionFromAnotherCoordinatorWhileTheAnnouncingOneIsPaused() {
    startCluster(1);
    // Node 1 last heard from the leader, coordinator 0.
    loader.sendFullBatch(cluster.coordinators.get(0));
    assertThat(cluster.simulation.runUntil(() -> cluster.getState().getLoadVersion() == 1, TIMEOUT))
        .isTrue();
    cluster.coordinators.get(0).transport().pauseProcess();

    CompletableFuture<Void> version = cluster.services.get(1).awaitVersion(1);

    assertThat(cluster.simulation.runUntil(version::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(cluster.disks.get(1).readVersion().loadVersion()).isEqualTo(1);
  }

  @Test
  void neverHidesAVersionAgainUnderRestarts() {
    for (long seed = 0; seed < 30; seed++) {
      startCluster(seed);
      AtomicLong visibleVersion = new AtomicLong();
      cluster.simulation.addInvariant(
          () -> {
            long version = cluster.getState().getVisibleVersion();
            assertThat(version).isGreaterThanOrEqualTo(visibleVersion.getAndSet(version));
          });
      for (int step = 0; step < 30; step++) {
        switch (cluster.random.nextInt(8)) {
          case 0 ->
              cluster.startCoordinator(cluster.random.nextInt(SimulatedCluster.COORDINATOR_COUNT));
          case 1 -> cluster.startNode(cluster.pickNode());
          default -> loader.sendRandomBatch();
        }
        cluster.simulation.runFor(Duration.ofMillis(cluster.random.nextInt(200)));
      }
      cluster.runUntil(cluster::isConverged, TIMEOUT);
      assertThat(loader.getAcknowledgedCount()).as("seed %d", seed).isPositive();
    }
  }

  /** Returns when version 1 has committed, which the nodes take 20 s to apply. */
  private void commitSlowBatch() {
    startCluster(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.simulation.runFor(Duration.ofSeconds(7));
    cluster.diskDelay = Duration.ofSeconds(20);
    loader.sendFullBatch(cluster.coordinators.get(1));
    cluster.runUntil(() -> cluster.getState().getLoadVersion() == 1, TIMEOUT);
  }
}
