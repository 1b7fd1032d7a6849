package dev.cohash.metadata;

import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static dev.cohash.metadata.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommitResult.Committed;
import dev.cohash.metadata.commit.CommittedBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataServiceTest {
  @TempDir Path directory;

  @Test
  void commitIsVisibleOnEveryCoordinatorAndAppliedOnTheNodes() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 5, 20)) {
      for (int version = 1; version <= 6; version++) {
        assertThat(cluster.loadBatch(version % 3, "b" + version)).isEqualTo(new Committed(version));
        StateRead read = cluster.getCoordinator((version + 1) % 3).readState(TIMEOUT);
        assertThat(read.linearizable()).isTrue();
        assertThat(read.state().getLoadVersion()).isEqualTo(version);
      }
      cluster.assertReplicas(0, "b1", "b2", "b3", "b4", "b5", "b6");
      MetadataService service = cluster.getCoordinator(1);
      assertThat(service.findBatch("b2")).contains(new CommittedBatch(2, "digest"));
      Manifest pinned = service.getStateAtVersion(2).manifest();
      assertThat(pinned.getEntry(3).statistics().getTable(Fixtures.TABLE_ID).rowCount())
          .isEqualTo(2);
      assertSqlState(SqlState.INVALID_PARAMETER_VALUE, () -> service.getStateAtVersion(7));
      waitUntil(
          () ->
              IntStream.range(0, 5).allMatch(id -> cluster.getDisk(id).listStagingIds().isEmpty()));
    }
  }

  @Test
  void onlyTheBatchesOfAnEndedProcessAreOrphaned() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 2, 4)) {
      long orphanedId = cluster.getCoordinator(1).beginBatch();
      long claimedId = cluster.getCoordinator(2).beginBatch();
      cluster.stopCoordinator(1);
      cluster.startCoordinator(1);
      cluster.awaitReady();

      assertThat(
              cluster
                  .getCoordinator(1)
                  .openMaintenance(() -> false)
                  .openBatches()
                  .findOrphanedBatches(Set.of(orphanedId, claimedId), TIMEOUT)
                  .join())
          .containsExactly(orphanedId);
    }
  }

  @Test
  void oneCoordinatorAndOneNodeSurviveARestart() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1, 4)) {
      cluster.loadBatch(0, "first");
      cluster.stopCoordinator(0);
      cluster.stopNode(0);
      cluster.startCoordinator(0);
      cluster.startNode(0);
      cluster.awaitReady();
      assertThat(cluster.loadBatch(0, "first")).isEqualTo(new CommitResult.Duplicate(1));
      cluster.assertReplicas(0, "first");
    }
  }

  @Test
  void commitOfHundredColumnsInFourThousandPartitionsSurvivesSnapshotAndRestart() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 4, 4_000)) {
      assertThat(cluster.getCoordinator(1).commitBatch(cluster.stageBatch(1, "wide", 100)))
          .isEqualTo(new Committed(1));
      Manifest expected = cluster.getCoordinator(0).readState(TIMEOUT).state().manifest();
      assertThat(
              expected.getEntry(3_999).statistics().getTable(Fixtures.TABLE_ID).getColumn(99).sum())
          .isEqualTo(3_999);
      IntStream.range(0, 3).forEach(cluster::stopCoordinator);
      IntStream.range(0, 3).forEach(cluster::startCoordinator);
      cluster.awaitReady();
      assertThat(cluster.getCoordinator(2).readState(TIMEOUT).state().manifest().equals(expected))
          .isTrue();
    }
  }

  @Test
  void nodesCatchUpFromSubstitutesAndRefillWipedOrRestoredDisks() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 6, 30)) {
      cluster.loadBatch(0, "a");
      cluster.awaitFullReplication(0);
      MemoryReplicaStorage backup = cluster.getDisk(4).copyDisk();
      cluster.stopNode(0);
      cluster.loadBatch(0, "b");
      assertThat(cluster.getCoordinator(0).checkHealth().healthyPartitionCount())
          .isLessThanOrEqualTo(20);
      cluster.startNode(0);
      cluster.assertReplicas(0, "a", "b");
      assertThat(cluster.getDisk(0).getImportCount()).isZero();

      waitUntil(
          () ->
              IntStream.range(0, 6).allMatch(id -> cluster.getDisk(id).listStagingIds().isEmpty()));
      cluster.stopNode(2);
      cluster.stopNode(4);
      cluster.replaceDisk(2, new MemoryReplicaStorage());
      cluster.replaceDisk(4, backup);
      cluster.startNode(2);
      cluster.startNode(4);
      cluster.assertReplicas(0, "a", "b");
    }
  }

  @Test
  void fiveCoordinatorsTolerateTwoLostDisks() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 5, 2, 4)) {
      cluster.loadBatch(0, "a");
      for (int index = 0; index < 2; index++) {
        cluster.stopCoordinator(index);
        cluster.wipeCoordinator(index);
      }
      cluster.loadBatch(2, "b");
      IntStream.range(0, 2).forEach(cluster::startCoordinator);
      cluster.awaitReady();
      IntStream.range(2, 4).forEach(cluster::stopCoordinator);
      cluster.loadBatch(0, "c");
      cluster.assertReplicas(1, "a", "b", "c");
    }
  }

  @Test
  void abortedBatchIsCollectedAndCannotCommit() {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 4)) {
      BatchCommit commit = cluster.stageBatch(0, "abandoned", 1);
      cluster.getCoordinator(0).abortBatch(commit.stagingId());
      waitUntil(() -> cluster.getDisk(0).listStagingIds().isEmpty());
      assertSqlState(
          SqlState.SERIALIZATION_FAILURE, () -> cluster.getCoordinator(0).commitBatch(commit));
    }
  }
}
