package dev.cohash.metadata;

import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult.Committed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests that repeat a fault on each coordinator in turn also apply it to the leader. */
class CoordinatorFailureTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

  private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new InProcessCluster(directory, 3, 4, 8);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitSurvivesTheLossOfAnotherCoordinator() {
    for (int index = 0; index < 3; index++) {
      MetadataService survivor = cluster.getCoordinator((index + 1) % 3);
      BatchCommit commit = cluster.stageBatch((index + 1) % 3, "b" + index, 1);
      var result =
          CompletableFuture.supplyAsync(
              () -> survivor.commitBatch(commit), Thread::startVirtualThread);
      cluster.stopCoordinator(index);
      assertThat(result.join()).isEqualTo(new Committed(index + 1));
      assertThat(survivor.commitBatch(commit)).isEqualTo(new Committed(index + 1));
      cluster.startCoordinator(index);
      cluster.awaitReady();
    }
    cluster.assertReplicas(0, "b0", "b1", "b2");
  }

  @Test
  void isolatedCoordinatorIsNotLinearizableEvenForAMoment() {
    for (int index = 0; index < 3; index++) {
      cluster.awaitReady();
      cluster.isolateCoordinators(index);
      assertThat(cluster.getCoordinator(index).readState(SHORT_TIMEOUT).linearizable()).isFalse();
      assertThat(cluster.loadBatch((index + 1) % 3, "b" + index))
          .isEqualTo(new Committed(index + 1));
      StateRead read = cluster.getCoordinator(index).readState(SHORT_TIMEOUT);
      assertThat(read.linearizable()).isFalse();
      assertThat(read.state().getLoadVersion()).isEqualTo(index);
      cluster.isolateCoordinators();
    }
  }

  @Test
  void wipedCoordinatorsRejoinFromTheLogAndFromASnapshot() throws IOException {
    for (int index = 0; index < 3; index++) {
      cluster.loadBatch(index, "b" + index);
      cluster.stopCoordinator(index);
      cluster.wipeCoordinator(index);
      cluster.startCoordinator(index);
      cluster.awaitReady();
      assertThat(cluster.getCoordinator(index).findBatch("b0")).isPresent();
      assertThat(cluster.getCoordinator(index).readState(TIMEOUT).state().getLoadVersion())
          .isEqualTo(index + 1);
      // Fills more than one log segment, so that the snapshots purge the start of the log.
      cluster
          .getCoordinator(index)
          .changeCatalog(Fixtures.createRootTable("t".repeat(2_900_000) + index));
      IntStream.range(0, 3).forEach(other -> cluster.getCoordinator(other).takeSnapshot());
    }
    cluster.assertReplicas(0, "b0", "b1", "b2");
  }

  @Test
  void wipedCoordinatorFormsNoMajorityWithOneThatLags() throws IOException {
    cluster.stopCoordinator(0);
    cluster.loadBatch(1, "only on 1 and 2");
    cluster.stopCoordinator(1);
    cluster.stopCoordinator(2);
    cluster.wipeCoordinator(2);
    cluster.startCoordinator(0);
    cluster.startCoordinator(2);
    for (int attemptIndex = 0; attemptIndex < 4; attemptIndex++) {
      // Each call waits a second for a quorum.
      assertThat(cluster.getCoordinator(0).checkHealth().quorumAvailable()).isFalse();
    }

    cluster.startCoordinator(1);
    cluster.awaitReady();
    assertThat(cluster.loadBatch(2, "next")).isEqualTo(new Committed(2));
  }

  @Test
  void restoredCoordinatorCatchesUp() throws IOException {
    cluster.stopCoordinator(2);
    cluster.backUpCoordinator(2);
    cluster.startCoordinator(2);
    cluster.loadBatch(2, "after the backup");
    cluster.stopCoordinator(2);
    cluster.restoreCoordinator(2);
    cluster.startCoordinator(2);
    cluster.awaitReady();
    cluster.stopCoordinator(0);
    assertThat(cluster.loadBatch(2, "next")).isEqualTo(new Committed(2));
  }

  @Test
  void clusterRestoredToAnOlderVersionIsNeverExactAndRecoversFromANewerDisk() throws IOException {
    cluster.loadBatch(0, "old");
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.backUpCoordinator(0);
    cluster.backUpCoordinator(1);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.loadBatch(2, "new");
    cluster.awaitFullReplication(2);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.restoreCoordinator(0);
    cluster.restoreCoordinator(1);
    cluster.startCoordinator(0);
    cluster.startCoordinator(1);

    assertSqlState(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cluster.getCoordinator(0)::beginBatch);
    assertThat(cluster.getCoordinator(0).readState(TIMEOUT).linearizable()).isFalse();
    assertThat(cluster.getCoordinator(1).readState(TIMEOUT).linearizable()).isFalse();

    for (int index = 0; index < 2; index++) {
      cluster.stopCoordinator(index);
      cluster.wipeCoordinator(index);
    }
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.awaitReady();
    cluster.assertReplicas(0, "old", "new");
  }
}
