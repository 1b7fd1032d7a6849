package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.repair.ReadConfirmer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch commits, and its coordinator and one of its two holders fail before it is confirmed. */
class EarlierBatchCopyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new SimulatedCluster.Settings(6, 3, 2, Duration.ofHours(1), 1));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);
  private final List<Integer> replicaIds = cluster.getState().placement().getReplicaNodeIds(0);

  @BeforeEach
  void commitWithOneCopy() {
    loader.sendFullBatch(cluster.coordinators.get(1));
    cluster.simulation.runUntil(() -> cluster.getState().getLoadVersion() == 1, TIMEOUT);
    cluster.startCoordinator(1);
    cluster.stopNode(replicaIds.getFirst());
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(countRunningCopies()).isEqualTo(1);
  }

  @Test
  void nextBatchIsAcknowledgedAfterTheSecondCopy() {
    loader.loadBatches(1);

    assertThat(countRunningCopies()).isEqualTo(2);
  }

  @Test
  void readIsConfirmedAfterTheSecondCopy() {
    assertThat(confirmRead(Fixtures.TABLE_ID)).isCompleted();

    assertThat(countRunningCopies()).isEqualTo(2);
  }

  @Test
  void deltaWithoutAnyCopyBlocksOnlyTheReadersOfItsTable() {
    cluster.stopNode(replicaIds.getLast());

    assertThat(confirmRead(Fixtures.TABLE_ID + 1)).isCompleted();
    loader.loadBatches(1);
    assertThat(confirmRead(Fixtures.TABLE_ID)).isCompletedExceptionally();
  }

  private CompletableFuture<Void> confirmRead(int tableId) {
    CompletableFuture<Void> confirmation =
        new ReadConfirmer(cluster.log.store, cluster.coordinators.get(2).submitter().publisher())
            .confirmTables(Set.of(tableId), 1);
    cluster.simulation.runUntil(confirmation::isDone, TIMEOUT);
    return confirmation;
  }

  private long countRunningCopies() {
    long stagingId = cluster.getState().staging().getPendingDeltas(0).getFirst().stagingId();
    return cluster.nodes.keySet().stream()
        .filter(nodeId -> cluster.disks.get(nodeId).getDeltaCount(stagingId, 0) > 0)
        .count();
  }
}
