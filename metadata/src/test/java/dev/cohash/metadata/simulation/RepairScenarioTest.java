package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.SyncRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairScenarioTest {
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new SimulatedCluster.Settings(16, 32, 2, GRACE_PERIOD, 2));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  @Test
  void deadNodeIsRebuiltOnlyAfterTheGracePeriod() {
    loader.loadBatches(1);
    Placement before = cluster.getState().placement();
    cluster.stopNode(3);
    cluster.simulation.runFor(GRACE_PERIOD.minusSeconds(5));
    assertThat(cluster.getState().placement()).isEqualTo(before);
    cluster.runUntil(
        () ->
            cluster.getState().placement().partitions().stream()
                .noneMatch(partition -> partition.nodeIds().contains(3)),
        TIMEOUT);
    cluster.disks.put(3, new MemoryReplicaStorage());
    cluster.checker.recordRecovery();
    cluster.checker.checkDisks();
  }

  @Test
  void massOutageMovesNothingEvenWhenNodesReturnSlowly() {
    loader.loadBatches(1);
    Placement before = cluster.getState().placement();
    IntStream.range(0, 8).forEach(index -> cluster.stopNode(2 * index));
    cluster.simulation.runFor(Duration.ofHours(1));
    for (int index = 0; index < 8; index++) {
      cluster.startNode(2 * index);
      cluster.simulation.runFor(Duration.ofMinutes(1));
    }
    assertThat(cluster.getState().placement()).isEqualTo(before);
    assertThat(cluster.disks.values()).allMatch(disk -> disk.getImportCount() == 0);
  }

  @Test
  void decommissioningEndsAMassOutage() {
    loader.loadBatches(1);
    List<Integer> deadIds = IntStream.range(0, 6).boxed().toList();
    deadIds.forEach(cluster::stopNode);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    deadIds.forEach(cluster::decommissionNode);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    assertThat(cluster.getState().placement().getNodeIds()).doesNotContainAnyElementsOf(deadIds);
  }

  @Test
  void rebuildAvoidsANodeWithAFullDisk() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    // Node 0 is the first choice among equally loaded nodes.
    cluster.disks.get(0).failWritesAfter(0, () -> {});
    cluster.stopNode(3);
    cluster.decommissionNode(3);
    cluster.runUntil(() -> !cluster.getState().membership().nodes().containsKey(3), TIMEOUT);
    cluster.disks.put(3, new MemoryReplicaStorage());
    cluster.checker.checkDisks();
  }

  @Test
  void growthToSeveralCellsKeepsTwoCopiesUnderLoads() {
    SimulatedCluster growing =
        new SimulatedCluster(1, new SimulatedCluster.Settings(30, 100, 2, GRACE_PERIOD, 2));
    SimulatedLoader growingLoader = new SimulatedLoader(growing);
    for (int nodeId = 30; nodeId < 70; nodeId++) {
      growing.startNode(nodeId);
      growingLoader.sendFullBatch();
      growing.simulation.runFor(Duration.ofMillis(700));
      growing.checker.checkDisks();
    }
    growing.runUntil(growing::isConverged, TIMEOUT);
    assertThat(growingLoader.getAcknowledgedCount()).isEqualTo(40);
    assertThat(growing.getState().placement().cells()).hasSize(2);
  }

  @Test
  void pausedLeaderDoesNotUseUpTheGracePeriod() {
    Placement before = cluster.getState().placement();
    cluster.stopNode(3);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.coordinators.get(0).transport().pauseProcess();
    cluster.simulation.runFor(Duration.ofHours(1));
    cluster.coordinators.get(0).transport().resumeProcess();
    cluster.simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getState().placement()).isEqualTo(before);
  }

  @Test
  void deltasKeptForADownNodeAreBoundedAndItThenCopiesWholePartitions() {
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    cluster.stopNode(3);
    loader.loadBatches(40);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getState().staging().getPendingDeltas(-1)).hasSize(32);
    cluster.startNode(3);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    assertThat(cluster.disks.get(3).getImportCount()).isPositive();
  }

  @Test
  void batchOfACrashedCoordinatorIsCollectedButAClaimedOneIsNot() {
    List<Long> stagingIds =
        IntStream.of(1, 2)
            .mapToObj(
                index ->
                    cluster
                        .coordinators
                        .get(index)
                        .submitter()
                        .openBatches()
                        .beginBatch(index, TIMEOUT))
            .peek(future -> cluster.runUntil(future::isDone, TIMEOUT))
            .map(future -> future.join())
            .toList();
    stagingIds.forEach(id -> cluster.disks.get(0).stageDeltas(id, 0, List.of("row")));
    cluster.startCoordinator(1);
    cluster.simulation.runFor(Duration.ofMinutes(30));
    assertThat(cluster.disks.get(0).listStagingIds()).containsExactly(stagingIds.getLast());
  }

  @Test
  void nodeOfAnotherClusterIsRefusedAndKeepsItsData() {
    MemoryReplicaStorage disk = new MemoryReplicaStorage();
    disk.writeVersion(new MetadataVersion(99, 1, 1, 5));
    disk.stageDeltas(1, 0, List.of("row"));
    cluster.disks.put(16, disk);
    cluster.startNode(16);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getState().membership().nodes()).doesNotContainKey(16);
    assertThat(cluster.getState().rollback()).isNull();
    assertThat(disk.listStagingIds()).containsExactly(1L);
  }

  @Test
  void familyBoundsReturnToTheMeasuredValues() {
    loader.loadBatches(20);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    TableStatistics table =
        cluster.getState().manifest().getEntry(7).statistics().getTable(Fixtures.TABLE_ID);
    assertThat(table.rowCount()).isEqualTo(20);
    assertThat(table.maxFamilyRowCount()).isEqualTo(1);
    assertThat(table.getColumn(0).maxFamilyAbsoluteSum()).isBetween(7.0, 7.000001);
  }

  @Test
  void outdatedReplicasDoNotOverwriteEachOther() {
    List<Integer> nodeIds = cluster.getState().placement().getReplicaNodeIds(0);
    Map<Integer, MemoryReplicaStorage> backups = new TreeMap<>();
    for (int nodeId : nodeIds) {
      loader.loadBatches(1);
      cluster.runUntil(cluster::isConverged, TIMEOUT);
      backups.put(nodeId, cluster.disks.get(nodeId).copyDisk());
    }
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    backups.forEach(
        (nodeId, backup) -> {
          cluster.disks.put(nodeId, backup.copyDisk());
          cluster.startNode(nodeId);
        });
    cluster.simulation.runFor(Duration.ofMinutes(1));
    backups.forEach(
        (nodeId, backup) ->
            assertThat(cluster.disks.get(nodeId).getReplica(0)).isEqualTo(backup.getReplica(0)));
  }

  @Test
  void replicaThatDiffersFromItsPeerAndItsStatisticsIsRefilled() {
    loader.loadBatches(2);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<MemoryReplicaStorage> disks =
        cluster.getState().placement().getReplicaNodeIds(5).stream()
            .map(cluster.disks::get)
            .toList();
    MemoryReplicaStorage.Replica intact = disks.getFirst().getReplica(5);

    disks.getFirst().damageReplica(5);

    cluster.runUntil(() -> disks.getFirst().getReplica(5).equals(intact), Duration.ofHours(1));
    assertThat(disks.getLast().getImportCount()).isZero();
  }

  @Test
  void replicasThatDifferInTextAreBothDisputedUntilOneIsRefilled() {
    loader.loadBatches(2);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<Integer> nodeIds = cluster.getState().placement().getReplicaNodeIds(5);
    List<MemoryReplicaStorage> disks = nodeIds.stream().map(cluster.disks::get).toList();
    MemoryReplicaStorage.Replica intact = disks.getLast().getReplica(5);

    disks.getFirst().damageText(5);

    cluster.runUntil(
        () -> disks.stream().allMatch(disk -> disk.getDisputedIndexes().contains(5)),
        Duration.ofHours(1));
    cluster.stopNode(nodeIds.getLast());
    cluster.startNode(nodeIds.getLast());
    cluster.simulation.runFor(Duration.ofMinutes(5));
    assertThat(disks)
        .allMatch(disk -> disk.getDisputedIndexes().contains(5) && disk.getImportCount() == 0);

    disks.getFirst().dropPartitions(Set.of(5));

    cluster.runUntil(
        () -> disks.stream().allMatch(disk -> disk.getDisputedIndexes().isEmpty()), TIMEOUT);
    assertThat(disks).allMatch(disk -> disk.getReplica(5).equals(intact));
  }

  @Test
  void disputedReplicaIsUnavailableAndNotCopiedToAnEmptyDisk() {
    loader.loadBatches(2);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<Integer> nodeIds = cluster.getState().placement().getReplicaNodeIds(5);
    List<MemoryReplicaStorage> disks = nodeIds.stream().map(cluster.disks::get).toList();
    disks.getFirst().damageText(5);
    cluster.runUntil(
        () -> disks.stream().allMatch(disk -> disk.getDisputedIndexes().contains(5)),
        Duration.ofHours(1));
    assertThat(listUnavailablePartitions()).containsExactly(5);

    MemoryReplicaStorage emptyDisk = new MemoryReplicaStorage();
    cluster.stopNode(nodeIds.getLast());
    cluster.disks.put(nodeIds.getLast(), emptyDisk);
    cluster.startNode(nodeIds.getLast());
    cluster.simulation.runFor(Duration.ofMinutes(5));

    assertThat(emptyDisk.getContentIds()).isNotEmpty().doesNotContainKey(5);
    assertThat(listUnavailablePartitions()).containsExactly(5);
  }

  private List<Integer> listUnavailablePartitions() {
    MetadataState state = cluster.getState();
    Transport transport = cluster.coordinators.get(0).transport();
    Map<Integer, NodeReport> reports = new TreeMap<>();
    for (NodeInfo node : state.membership().nodes().values()) {
      SyncRequest request =
          new SyncRequest(
              node.id(),
              state.revision(),
              transport.getLocalAddress(),
              1_000,
              state.getClusterId(),
              List.of(),
              List.of(),
              List.of(),
              Set.of(1L));
      CompletableFuture<NodeReport> report =
          transport.sendRequest(node.getAddress(), request, TIMEOUT);
      cluster.runUntil(report::isDone, TIMEOUT);
      reports.put(node.id(), report.join());
    }
    return new ReplicaInventory(state, reports).computeHealth(true).unavailablePartitionIndexes();
  }

  @Test
  void majorityOfReplicasReplacesOneWithOtherText() {
    SimulatedCluster triple =
        new SimulatedCluster(1, new SimulatedCluster.Settings(3, 8, 3, GRACE_PERIOD, 2));
    SimulatedLoader tripleLoader = new SimulatedLoader(triple);
    tripleLoader.sendFullBatch();
    triple.runUntil(() -> tripleLoader.getAcknowledgedCount() > 0 && triple.isConverged(), TIMEOUT);
    MemoryReplicaStorage.Replica intact = triple.disks.get(0).getReplica(5);

    triple.disks.get(0).damageText(5);

    triple.runUntil(
        () ->
            triple.disks.values().stream()
                .allMatch(
                    disk ->
                        disk.getReplica(5).equals(intact) && disk.getDisputedIndexes().isEmpty()),
        Duration.ofHours(1));
    assertThat(triple.disks.get(1).getImportCount() + triple.disks.get(2).getImportCount())
        .isZero();
  }

  @Test
  void replicaThatCannotApplyABatchIsCopiedFromItsPeer() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    MemoryReplicaStorage disk =
        cluster.disks.get(cluster.getState().placement().getReplicaNodeIds(5).getFirst());
    disk.failApplies(5);

    loader.loadBatches(1);

    cluster.runUntil(cluster::isConverged, TIMEOUT);
    assertThat(disk.getImportCount()).isEqualTo(1);
    cluster.checker.checkDisks();
  }
}
