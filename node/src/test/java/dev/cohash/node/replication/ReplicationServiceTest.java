package dev.cohash.node.replication;

import static dev.cohash.node.ReplicaFixture.CATALOG;
import static dev.cohash.node.ReplicaFixture.TABLE_ID;
import static dev.cohash.node.ReplicaFixture.computeContentId;
import static dev.cohash.node.ReplicaFixture.encodeInsertion;
import static dev.cohash.node.ReplicaFixture.stageDelta;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.node.ReplicaFixture;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.CheckBackup;
import dev.cohash.rpc.backup.CheckRestoreEnded;
import dev.cohash.rpc.backup.PartitionBackup;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.CopyAssignment;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReplicaAssignment;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two replicas of one partition on real stores, with a scripted coordinator. Batch n adds key n.
 */
class ReplicationServiceTest {
  private static final List<NodeInfo> NODES =
      List.of(new NodeInfo(0, "node-0", 1), new NodeInfo(1, "node-1", 1));

  @TempDir Path directory;
  private final Simulation simulation = new Simulation(1);
  private final ReplicaFixture fixture = new ReplicaFixture(simulation);
  private final Transport coordinator = simulation.startProcess(new Address("coordinator", 1));
  private final ReplicaStore[] stores = new ReplicaStore[NODES.size()];
  private final Transport[] transports = new Transport[NODES.size()];
  private long loadVersion;
  private long releasedVersion;
  private @Nullable String restoreSource;

  @BeforeEach
  void startProcesses() {
    coordinator.registerBlockingHandler(AssignmentRequest.class, this::createAssignment);
    startNode(0);
    startNode(1);
  }

  @AfterEach
  void stopNodes() {
    stopNode(0);
    stopNode(1);
  }

  @Test
  void appliesAStagedBatchOnlyAfterItsCommit() {
    stageDelta(stores[0], 1, encodeInsertion(1));
    assertReplicaVersion(0, 0);
    assertThat(stores[0].getReplicaStates()).isEmpty();

    loadVersion = 1;

    assertReplicaVersion(0, 1);
  }

  @Test
  void fetchesMissedDeltasFromTheirHolder() {
    commitBatches(3);

    assertReplicaVersion(1, 3);
    assertThat(stores[1].listStagingIds()).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void wipedNodeCopiesThePartitionAfterItsDeltasAreReleased() throws IOException {
    commitBatches(3);
    assertReplicaVersion(0, 3);
    releasedVersion = 3;
    assertReplicaVersion(0, 3);
    assertThat(stores[0].listStagingIds()).isEmpty();

    stopNode(1);
    MoreFiles.deleteRecursively(directory.resolve("1"));
    startNode(1);

    assertReplicaVersion(1, 3);
  }

  @Test
  void reportsAnOldVersionUntilItReachesTheHolder() {
    commitBatches(1);
    assertReplicaVersion(1, 1);
    simulation.setNetworkPartition(
        (_, destination) -> destination.equals(NODES.getFirst().getAddress()));
    commitBatches(1);
    assertReplicaVersion(1, 1);

    simulation.setNetworkPartition((_, _) -> false);

    assertReplicaVersion(1, 2);
  }

  @Test
  void restartedNodeIgnoresACoordinatorThatLags() {
    commitBatches(2);
    assertReplicaVersion(1, 2);
    stopNode(1);
    loadVersion = 1;
    startNode(1);

    assertThat(requestReport(1).version().loadVersion()).isEqualTo(2);
    assertThat(stores[1].getReplicaStates().get(0).contentId()).isEqualTo(computeContentId(2));
  }

  @Test
  void refusesTheDirectoryOfAnotherNode() {
    assertReplicaVersion(0, 0);

    assertThatThrownBy(
            new DiskReplicaStorage(1, directory.resolve("0/identity"), stores[0])::readVersion)
        .hasMessageContaining("belongs to node 0, not to node 1");
  }

  @Test
  void diskWithoutIdentityKeepsCommittedContent() throws IOException {
    commitAndReleaseBatch();
    stopNode(0);
    stopNode(1);
    Files.writeString(directory.resolve("1/identity"), "damaged");

    startNode(1);

    assertReplicaVersion(1, 1);
    startNode(0);
  }

  @Test
  void diskWithoutIdentityForgetsThatAnAssignedTableIsDropped() throws IOException {
    commitAndReleaseBatch();
    stores[1].dropTables(Set.of(TABLE_ID));
    stores[1].compactReplicas();
    stopNode(1);
    Files.delete(directory.resolve("1/identity"));

    startNode(1);

    assertReplicaVersion(1, 1);
    assertThat(stores[1].getTableIds()).containsExactly(TABLE_ID);
  }

  @Test
  void diskWithoutIdentityOffersNoForeignContentToADiscard() {
    long foreignStagingId = 77;
    stageDelta(stores[1], foreignStagingId, encodeInsertion(5));
    stores[1].applyBatch(
        foreignStagingId, 9, Map.of(0, PartitionEntry.computeContentId(0, foreignStagingId)));
    loadVersion = 1;
    releasedVersion = 1;

    assertThat(requestReport(1).getLoadVersion(0)).isEqualTo(NodeReport.UNKNOWN);

    assertThat(fixture.sendRequest(transports[1], new DescribeReplica(0)))
        .isEqualTo(DescribeReplica.Description.ABSENT);
    assertThat(directory.resolve("1/corrupt-partition-0")).isNotEmptyDirectory();
  }

  @Test
  void restoreOfAPartitionEndsWhenItsBackupFails() throws IOException {
    String indexFile = writeUnreadableBackup();
    assertReplicaVersion(1, 0);
    assertThatThrownBy(() -> fixture.sendRequest(transports[1], new CheckRestoreEnded(0)))
        .hasMessageContaining("node 1 is restoring it");

    loadVersion = 1;
    releasedVersion = 1;
    requestReport(1);

    assertThatCode(() -> fixture.sendRequest(transports[1], new CheckRestoreEnded(0)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> fixture.sendRequest(transports[1], new CheckBackup(indexFile, false)))
        .hasMessageContaining("cannot restore partition 0");
  }

  @Test
  void restoreFailureEndsWhenAPeerSuppliesThePartition() throws IOException {
    commitAndReleaseBatch();
    String indexFile = writeUnreadableBackup();
    stopNode(1);
    MoreFiles.deleteRecursively(directory.resolve("1"));

    startNode(1);

    assertReplicaVersion(1, 1);
    assertThatCode(() -> fixture.sendRequest(transports[1], new CheckBackup(indexFile, false)))
        .doesNotThrowAnyException();
  }

  /**
   * Begins the restore of a backup of version 1 whose data file is absent; returns its index file.
   */
  private String writeUnreadableBackup() throws IOException {
    Path indexFile = directory.resolve("backup.index");
    PartitionBackup partition =
        new PartitionBackup(
            0, computeContentId(1), 0, List.of(new PartitionBackup.Piece("absent", 0, 1, "")));
    BackupIndex.FORMAT.writeRecord(indexFile, new BackupIndex(2, 1, Map.of(0, partition)));
    restoreSource = indexFile.toString();
    return restoreSource;
  }

  private void commitAndReleaseBatch() {
    commitBatches(1);
    assertReplicaVersion(1, 1);
    releasedVersion = 1;
    assertReplicaVersion(0, 1);
    assertReplicaVersion(1, 1);
  }

  /** Stages the batches on node 0 only. */
  private void commitBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      loadVersion++;
      stageDelta(stores[0], loadVersion, encodeInsertion(loadVersion));
    }
  }

  private NodeAssignment createAssignment(AssignmentRequest request) {
    List<PendingDelta> deltas =
        LongStream.rangeClosed(releasedVersion + 1, loadVersion)
            .mapToObj(
                version ->
                    new PendingDelta(version, version, computeContentId(version - 1), List.of(0)))
            .toList();
    ReplicaAssignment replica =
        new ReplicaAssignment(
            0,
            computeContentId(loadVersion),
            deltas,
            List.of(),
            false,
            List.of(1 - request.node().id()));
    return new NodeAssignment(
        new MetadataVersion(1, 1, 1, loadVersion),
        getRevision(),
        List.of(replica),
        new CopyAssignment(Map.of(), loadVersion, Map.of(), Map.of(), null),
        NODES,
        Set.of(TABLE_ID),
        DistributionKeys.fromCatalog(CATALOG),
        TABLE_ID,
        loadVersion,
        deltas.stream().map(PendingDelta::stagingId).collect(Collectors.toSet()),
        restoreSource,
        List.of());
  }

  private long getRevision() {
    return 1 + loadVersion + releasedVersion;
  }

  /** First leaves the node time to fetch its assignment and to catch up. */
  private NodeReport requestReport(int nodeId) {
    simulation.runFor(Duration.ofMinutes(2));
    return fixture.sendRequest(
        transports[nodeId],
        new SyncRequest(
            nodeId,
            getRevision(),
            coordinator.getLocalAddress(),
            1_000,
            1,
            List.of(),
            List.of(),
            List.of(),
            Set.of()));
  }

  private void assertReplicaVersion(int nodeId, long expected) {
    assertThat(requestReport(nodeId).getLoadVersion(0)).isEqualTo(expected);
    assertThat(
            stores[nodeId].findSnapshot(0, computeContentId(expected)).orElseThrow().getRowCount())
        .isEqualTo(expected);
  }

  private void startNode(int nodeId) {
    Path nodeDirectory = directory.resolve(String.valueOf(nodeId));
    stores[nodeId] = ReplicaStore.open(nodeDirectory);
    transports[nodeId] = simulation.startProcess(NODES.get(nodeId).getAddress());
    ReplicaStorage storage =
        new DiskReplicaStorage(nodeId, nodeDirectory.resolve("identity"), stores[nodeId]);
    var _ =
        ReplicationService.start(
            new ReplicationContext(
                nodeId,
                Location.NONE,
                transports[nodeId],
                storage,
                transports[nodeId].getEventLoop(),
                simulation.getRandom()),
            List.of(coordinator.getLocalAddress()));
  }

  private void stopNode(int nodeId) {
    transports[nodeId].close();
    stores[nodeId].close();
  }
}
