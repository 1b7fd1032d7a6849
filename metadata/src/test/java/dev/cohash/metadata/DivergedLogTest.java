package dev.cohash.metadata;

import static dev.cohash.metadata.Fixtures.assertSqlState;
import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static dev.cohash.metadata.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.raft.RatisSettings;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.MetadataVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators are restored from backups while the evidence of later commits is elsewhere. */
class DivergedLogTest {
  /** Covers several heartbeats, and an election. A slow machine can only hide a failure. */
  private static final Duration OBSERVATION_TIMEOUT = Duration.ofSeconds(3);

  @TempDir Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logIsNotTrustedWithoutHalfOfTheNodesAndNeverOverwritesThem(
      boolean isReturnedNodeDecommissioned) throws IOException {
    cluster = new InProcessCluster(directory, 1, 4, 4);
    cluster.loadBatch(0, "old");
    cluster.awaitFullReplication(0);
    Placement placement = cluster.getCoordinator(0).getLastKnownState().placement();
    List<Integer> staleIds =
        placement.partitions().stream()
            .map(partition -> partition.nodeIds().getFirst())
            .sorted()
            .distinct()
            .limit(2)
            .toList();
    List<Integer> currentIds =
        placement.getNodeIds().stream().filter(id -> !staleIds.contains(id)).toList();
    cluster.stopCoordinator(0);
    cluster.backUpCoordinator(0);
    cluster.startCoordinator(0);
    cluster.awaitReady();
    staleIds.forEach(cluster::stopNode);
    cluster.loadBatch(0, "acknowledged");
    currentIds.forEach(cluster::stopNode);
    cluster.stopCoordinator(0);
    cluster.restoreCoordinator(0);
    cluster.startCoordinator(0);
    staleIds.forEach(cluster::startNode);

    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();

    // The operator gives up one absent node, and the log reaches the same load version again.
    assertThat(cluster.getCoordinator(0).decommissionNode(currentIds.getFirst()))
        .singleElement()
        .asString()
        .contains("the metadata is not confirmed");
    int returnedId = currentIds.getLast();
    if (isReturnedNodeDecommissioned) {
      cluster.getCoordinator(0).decommissionNode(returnedId);
    } else {
      // The two that have restarted are a majority now, but the other witness is still absent.
      assertThat(cluster.getCoordinator(0).readState(OBSERVATION_TIMEOUT).linearizable()).isFalse();
      assertThat(cluster.getCoordinator(0).createQuorumHint())
          .contains("nodes [%d]".formatted(returnedId), "ACCEPT METADATA");
      cluster.getCoordinator(0).acceptMetadata();
    }
    cluster.awaitReady();
    cluster.loadBatch(0, "diverged");
    var contentIds = cluster.getDisk(returnedId).getContentIds();
    cluster.startNode(returnedId);

    waitUntil(() -> !cluster.getCoordinator(0).readState(TIMEOUT).linearizable());
    assertRollback(0);
    assertThat(cluster.getDisk(returnedId).getContentIds()).isEqualTo(contentIds);

    assertSqlState(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cluster.getCoordinator(0)::acceptMetadata);
    cluster.stopNode(returnedId);
    // The version of an absent node counts until the node is decommissioned or wiped.
    if (!isReturnedNodeDecommissioned) {
      assertSqlState(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cluster.getCoordinator(0)::acceptMetadata);
      startWipedNode(returnedId);
    }
    cluster.getCoordinator(0).acceptMetadata();
    cluster.loadBatch(0, "accepted");
  }

  @Test
  void decommissionOfTheNodeWithALaterVersionAllowsTheAcceptance() throws IOException {
    cluster = new InProcessCluster(directory, 1, 3, 3);
    cluster.stopCoordinator(0);
    cluster.backUpCoordinator(0);
    cluster.startCoordinator(0);
    cluster.awaitReady();
    cluster.loadBatch(0, "lost");
    cluster.awaitFullReplication(0);
    IntStream.range(0, 3).forEach(cluster::stopNode);
    cluster.stopCoordinator(0);
    cluster.restoreCoordinator(0);
    cluster.startCoordinator(0);
    IntStream.range(0, 2).forEach(this::startWipedNode);
    cluster.startNode(2);
    assertRollback(0);
    cluster.stopNode(2);

    assertThat(cluster.getCoordinator(0).decommissionNode(2))
        .singleElement()
        .asString()
        .contains("nodes [2]", "ACCEPT METADATA");

    assertRollback(0);
    waitUntil(
        () ->
            cluster.getCoordinator(0).checkHealth().nodes().stream()
                    .filter(ClusterHealth.NodeStatus::reachable)
                    .count()
                == 2);
    cluster.getCoordinator(0).acceptMetadata();
    cluster.awaitReady();
    assertThat(cluster.getCoordinator(0).readState(TIMEOUT).state().getLoadVersion()).isZero();
  }

  @Test
  void restartedNodesDoNotOutvoteACoordinatorWithALaterLog() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.backUpCoordinator(0);
    cluster.backUpCoordinator(1);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    // No node acts on an open batch, so their disks equal ones that were restored.
    cluster.getCoordinator(2).beginBatch();
    cluster.awaitReady();
    IntStream.range(0, 2).forEach(cluster::stopNode);
    cluster.isolateCoordinators(2);
    IntStream.range(0, 2).forEach(cluster::stopCoordinator);
    for (int index = 0; index < 2; index++) {
      cluster.restoreCoordinator(index);
      cluster.startCoordinator(index);
    }
    IntStream.range(0, 2).forEach(cluster::startNode);

    MetadataService restored = cluster.getCoordinator(0);
    waitUntil(() -> restored.createQuorumHint().contains("coordinators [2]"));
    assertThat(restored.readState(OBSERVATION_TIMEOUT).linearizable()).isFalse();

    cluster.isolateCoordinators();
    assertSqlState(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, restored::acceptMetadata);

    cluster.stopCoordinator(2);
    assertThat(restored.acceptMetadata()).last().asString().contains("coordinators [2] are down");
    cluster.awaitReady();
  }

  @Test
  void wipedNodeDoesNotConfirmARestoredLog() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2, 2);
    cluster.stopCoordinator(0);
    cluster.backUpCoordinator(0);
    cluster.startCoordinator(0);
    cluster.awaitReady();
    cluster.loadBatch(0, "acknowledged");
    IntStream.range(0, 2).forEach(cluster::stopNode);
    cluster.stopCoordinator(0);
    cluster.restoreCoordinator(0);
    cluster.startCoordinator(0);

    startWipedNode(0);

    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();
    assertThat(cluster.getDisk(0).readVersion()).isEqualTo(MetadataVersion.NONE);
    cluster.startNode(1);
    assertRollback(0);
  }

  @Test
  void wipedNodeDoesNotConfirmARestoredLogThroughACoordinatorThatLags() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    cluster.stopCoordinator(1);
    cluster.backUpCoordinator(1);
    cluster.startCoordinator(1);
    cluster.awaitReady();
    cluster.isolateCoordinators(0);
    cluster.loadBatch(2, "only on 1 and 2");
    IntStream.range(0, 2).forEach(cluster::stopNode);
    cluster.stopCoordinator(1);
    cluster.stopCoordinator(2);
    cluster.restoreCoordinator(1);
    cluster.isolateCoordinators();
    cluster.startCoordinator(1);

    startWipedNode(0);

    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(10)).linearizable())
        .isFalse();
  }

  @Test
  void restartWithHalfOfTheDisksWipedEndsOnceTheMetadataIsAccepted() {
    cluster = new InProcessCluster(directory, 1, 4, 4);
    cluster.loadBatch(0, "old");
    cluster.awaitFullReplication(0);
    List<Integer> wipedIds = listFirstReplicaIds();
    assertThat(wipedIds).hasSize(2);
    wipedIds.forEach(cluster::stopNode);
    cluster.stopCoordinator(0);
    cluster.startCoordinator(0);

    wipedIds.forEach(this::startWipedNode);
    assertThat(cluster.getCoordinator(0).readState(OBSERVATION_TIMEOUT).linearizable()).isFalse();

    cluster.getCoordinator(0).acceptMetadata();

    cluster.awaitFullReplication(0);
    cluster.assertReplicas(0, "old");
  }

  @Test
  void restoredLogIsNotTrustedAfterEveryWitnessIsWiped() throws IOException {
    cluster = new InProcessCluster(directory, 1, 4, 4);
    cluster.loadBatch(0, "old");
    cluster.awaitFullReplication(0);
    List<Integer> wipedIds = listFirstReplicaIds();
    List<Integer> staleIds =
        IntStream.range(0, 4).filter(id -> !wipedIds.contains(id)).boxed().toList();
    cluster.stopCoordinator(0);
    cluster.backUpCoordinator(0);
    cluster.startCoordinator(0);
    cluster.awaitReady();
    staleIds.forEach(cluster::stopNode);
    cluster.loadBatch(0, "acknowledged");
    wipedIds.forEach(cluster::stopNode);
    cluster.stopCoordinator(0);
    cluster.restoreCoordinator(0);
    cluster.startCoordinator(0);
    staleIds.forEach(cluster::startNode);

    wipedIds.forEach(this::startWipedNode);

    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();
    cluster.stopCoordinator(0);
    cluster.startCoordinator(0);
    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();

    // The operator gives up what only the wiped nodes could have seen.
    cluster.getCoordinator(0).decommissionNode(wipedIds.getFirst());
    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(3)).linearizable()).isFalse();
    cluster.getCoordinator(0).decommissionNode(wipedIds.getLast());
    cluster.awaitReady();
    assertThat(cluster.getCoordinator(0).readState(TIMEOUT).state().getLoadVersion()).isEqualTo(1);
  }

  @Test
  void restoredMajorityIsNotTrustedAfterAllNodesAreWiped() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.backUpCoordinator(0);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.awaitReady();
    cluster.loadBatch(2, "acknowledged");
    IntStream.range(0, 2).forEach(cluster::stopNode);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.restoreCoordinator(0);
    cluster.wipeCoordinator(1);
    cluster.wipeCoordinator(2);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);

    IntStream.range(0, 2).forEach(this::startWipedNode);

    // Coordinators 1 and 2 have new directories, with the log of the restored one.
    waitUntil(() -> cluster.getCoordinator(1).getLastKnownState().placement().isAssigned());
    assertThat(cluster.getCoordinator(1).readState(Duration.ofSeconds(7)).linearizable()).isFalse();
  }

  @Test
  void restartWithAllNodesWipedWaitsForTheOperator() {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    cluster.loadBatch(0, "lost");
    IntStream.range(0, 2).forEach(cluster::stopNode);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    IntStream.range(0, 2).forEach(cluster::startCoordinator);

    IntStream.range(0, 2).forEach(this::startWipedNode);

    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();
    cluster.startCoordinator(2);
    assertThat(cluster.getCoordinator(0).readState(OBSERVATION_TIMEOUT).linearizable()).isFalse();

    assertThat(cluster.getCoordinator(1).acceptMetadata())
        .containsExactly(
            "accepted load version 1 as the latest, with 2 running nodes, 2 of them empty");
    cluster.awaitReady();
    assertThat(cluster.getCoordinator(2).acceptMetadata())
        .containsExactly("the nodes have confirmed the metadata; nothing changed");
  }

  @Test
  void firstStartDoesNotWaitForANodeThatFailedAfterRegistering() {
    cluster = new InProcessCluster(directory, 3, 4, 4, ChannelSecurity.PLAINTEXT);
    cluster.startNode(0);
    waitUntil(cluster.getNode(0)::isRegistered);
    cluster.stopNode(0);

    IntStream.range(1, 4).forEach(cluster::startNode);

    cluster.awaitReady();
    assertThat(cluster.getCoordinator(0).readState(TIMEOUT).linearizable()).isTrue();
  }

  @Test
  void snapshotOfARestoredMajorityDoesNotReplaceTheIntactLog() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.backUpCoordinator(0);
    cluster.backUpCoordinator(1);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    // No node acts on an open batch, so the restored pair is trusted and accepts writes.
    cluster.getCoordinator(2).beginBatch();
    cluster.awaitReady();
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    for (int index = 0; index < 2; index++) {
      cluster.restoreCoordinator(index);
      cluster.startCoordinator(index);
    }
    for (int index = 0; index < 2; index++) {
      cluster.getCoordinator(0).changeCatalog(Fixtures.createRootTable("diverged_" + index));
      fillLogSegment();
      cluster.awaitReady();
      IntStream.range(0, 2).forEach(other -> cluster.getCoordinator(other).takeSnapshot());
    }

    cluster.startCoordinator(2);

    waitUntil(() -> cluster.getCoordinator(2).getLastKnownState().placement().isAssigned());
    var read = cluster.getCoordinator(2).readState(OBSERVATION_TIMEOUT);
    assertThat(read.linearizable()).isFalse();
    assertThat(read.state().catalog().tables()).hasSize(1);
    cluster.stopCoordinator(2);
    cluster.wipeCoordinator(2);
    cluster.startCoordinator(2);
    cluster.awaitReady();
    assertThat(cluster.getCoordinator(2).getLastKnownState().catalog().tables()).hasSize(3);
  }

  @Test
  void restoredCoordinatorFormsNoExactMajorityWithOneThatLags() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    cluster.stopCoordinator(1);
    cluster.backUpCoordinator(1);
    cluster.startCoordinator(1);
    cluster.awaitReady();
    cluster.isolateCoordinators(0);
    cluster.loadBatch(2, "only on 1 and 2");
    cluster.awaitFullReplication(2);
    IntStream.range(0, 2).forEach(cluster::stopNode);
    cluster.stopCoordinator(1);
    cluster.stopCoordinator(2);
    cluster.restoreCoordinator(1);
    cluster.isolateCoordinators();
    cluster.startCoordinator(1);

    // Coordinator 0 has run all the time, and trusts its own log.
    assertThat(cluster.getCoordinator(0).readState(Duration.ofSeconds(7)).linearizable()).isFalse();

    IntStream.range(0, 2).forEach(cluster::startNode);
    assertRollback(0);
    for (int index = 0; index < 2; index++) {
      cluster.stopCoordinator(index);
      cluster.wipeCoordinator(index);
    }
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.awaitReady();
    cluster.assertReplicas(0, "only on 1 and 2");
  }

  @Test
  void intactCoordinatorReportsTheRollbackOfTheOthers() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    cluster.backUpCoordinator(0);
    cluster.backUpCoordinator(1);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.awaitReady();
    cluster.loadBatch(2, "acknowledged");
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    for (int index = 0; index < 2; index++) {
      cluster.restoreCoordinator(index);
      cluster.startCoordinator(index);
    }
    assertRollback(0);

    cluster.startCoordinator(2);

    MetadataService intact = cluster.getCoordinator(2);
    waitUntil(() -> intact.getLastKnownState().placement().isAssigned());
    waitUntil(
        () ->
            catchThrowable(() -> intact.checkLinearizable(intact.readState(Duration.ofSeconds(1))))
                    instanceof SqlException error
                && error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  @Test
  void coordinatorsRestartedInTurnStayTrustedWithoutTheNodes() {
    cluster = new InProcessCluster(directory, 3, 2, 2);
    IntStream.range(0, 2).forEach(cluster::stopNode);

    for (int index = 0; index < 3; index++) {
      cluster.stopCoordinator(index);
      cluster.startCoordinator(index);
      cluster.awaitReady();
    }

    assertThat(cluster.getCoordinator(0).readState(TIMEOUT).linearizable()).isTrue();
  }

  @Test
  void diskOfAnotherClusterChangesNothing() throws IOException {
    cluster = new InProcessCluster(directory.resolve("other"), 3, 2, 2);
    cluster.getCoordinator(0).changeCatalog(Fixtures.createRootTable("foreign"));
    // Its term and its log exceed those of the next cluster.
    IntStream.range(0, 3).forEach(cluster::stopCoordinator);
    IntStream.range(0, 3).forEach(cluster::startCoordinator);
    cluster.loadBatch(2, "foreign");
    Path foreignDirectory = cluster.getDirectory(2);
    cluster.close();
    cluster = new InProcessCluster(directory.resolve("own"), 3, 2, 2);
    cluster.stopCoordinator(2);
    cluster.wipeCoordinator(2);
    InProcessCluster.copyDirectory(foreignDirectory, cluster.getDirectory(2));

    cluster.startCoordinator(2);

    waitUntil(() -> cluster.getCoordinator(2).getLastKnownState().placement().isAssigned());
    assertThat(cluster.getCoordinator(2).readState(OBSERVATION_TIMEOUT).linearizable()).isFalse();
    cluster.stopCoordinator(1);
    cluster.startCoordinator(1);
    cluster.loadBatch(1, "own");
    cluster.assertReplicas(0, "own");
    assertThat(cluster.getCoordinator(0).getLastKnownState().catalog().tables()).hasSize(1);
  }

  /** Returns one node of each pair. */
  private List<Integer> listFirstReplicaIds() {
    return cluster.getCoordinator(0).getLastKnownState().placement().partitions().stream()
        .map(partition -> Collections.min(partition.nodeIds()))
        .distinct()
        .toList();
  }

  private void startWipedNode(int nodeId) {
    cluster.replaceDisk(nodeId, new MemoryReplicaStorage());
    cluster.startNode(nodeId);
  }

  /** Lets a snapshot purge the earlier entries. */
  private void fillLogSegment() {
    for (int index = 0; index < RatisSettings.PRESERVED_ENTRY_COUNT; index++) {
      cluster.getCoordinator(0).beginBatch();
    }
    // A restart closes the open segment.
    IntStream.range(0, 2).forEach(cluster::stopCoordinator);
    IntStream.range(0, 2).forEach(cluster::startCoordinator);
  }

  private void assertRollback(int coordinatorIndex) {
    assertSqlState(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        cluster.getCoordinator(coordinatorIndex)::beginBatch);
  }
}
