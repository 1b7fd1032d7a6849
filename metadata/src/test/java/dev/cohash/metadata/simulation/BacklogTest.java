package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.metadata.MemoryReplicaStorage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three zones is down for more batches than the metadata lists. */
class BacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final List<Integer> DOWN_IDS = List.of(0, 3, 6);

  /** A backlog grows when 33 deltas are pending, and takes a few batches to do so. */
  private static final int MAX_PENDING_COUNT = 48;

  enum HolderFault {
    WIPED,
    RESTORED,
    DELTAS_LOST,
    DOWN,
    DISK_FULL,
    DECOMMISSIONED
  }

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new SimulatedCluster.Settings(9, 9, 2, Duration.ofDays(30), 1, 3));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  /** The replica of partition 0 that is up, and the other holder of its backlog. */
  private int survivorId;

  private int substituteId;

  @BeforeEach
  void beginOutage() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    DOWN_IDS.forEach(cluster::stopNode);
    loadBatches(70);
    survivorId = cluster.getState().staging().getBacklogHolderIds(0).getFirst();
    substituteId = cluster.getState().staging().getBacklogHolderIds(0).getLast();
  }

  /** {@code -Dbacklog.batches=N} sets the length. The checker's memory grows with its square. */
  @Test
  void metadataDoesNotGrowWithTheOutage() {
    for (int count = 0; count < Integer.getInteger("backlog.batches", 1_000); count++) {
      loadBatches(1);
    }
    cluster.checker.checkDisks();

    endOutage();
  }

  @Test
  void replicaReplaysTheBacklogAfterTheSurvivorIsDestroyed() {
    loadBatches(600);
    cluster.startNode(substituteId);

    destroySurvivor();

    endOutage();
  }

  @ParameterizedTest
  @EnumSource
  void secondCopyOfTheBacklogIsRestored(HolderFault fault) {
    MemoryReplicaStorage backup = cluster.disks.get(substituteId).copyDisk();
    loadBatches(50);

    switch (fault) {
      case WIPED -> replaceDisk(substituteId, new MemoryReplicaStorage());
      case RESTORED -> replaceDisk(substituteId, backup);
      case DELTAS_LOST -> cluster.disks.get(substituteId).loseStagedBatches();
      case DOWN -> cluster.stopNode(substituteId);
      case DISK_FULL -> cluster.disks.get(substituteId).failWritesAfter(0, () -> {});
      case DECOMMISSIONED -> cluster.decommissionNode(substituteId);
    }
    cluster.simulation.runFor(Duration.ofMinutes(1));
    loadBatches(100);

    destroySurvivor();
    cluster.disks.get(substituteId).allowWrites();
    DOWN_IDS.forEach(cluster::startNode);
    cluster.runUntil(() -> cluster.getState().staging().getPendingDeltas(0).isEmpty(), TIMEOUT);
  }

  @ParameterizedTest(name = "isDeleted={0}")
  @ValueSource(booleans = {true, false})
  void substituteWritesALostBacklogFileAgain(boolean isDeleted) {
    MemoryReplicaStorage disk = cluster.disks.get(substituteId);
    if (isDeleted) {
      disk.listBacklogFileIds().forEach(disk::dropBacklogEntries);
    } else {
      disk.emptyBacklogFiles();
    }
    cluster.simulation.runFor(Duration.ofSeconds(15));

    destroySurvivor();
    cluster.startNode(substituteId);

    endOutage();
  }

  @Test
  void survivorWithAFullDiskDeletesTheBacklogThatOtherNodesHold() {
    MemoryReplicaStorage disk = cluster.disks.get(survivorId);
    long firstStagingId = Collections.min(disk.listStagingIds());
    disk.failWritesAfter(0, () -> {});
    loader.loadBatches(100);
    assertThat(disk.listStagingIds()).contains(firstStagingId);

    DOWN_IDS.forEach(cluster::startNode);
    cluster.runUntil(() -> !disk.listStagingIds().contains(firstStagingId), TIMEOUT);

    cluster.checker.checkDisks();
    disk.allowWrites();
    endOutage();
  }

  @Test
  void replicaOnAFullDiskSuppliesTheBaseOfTheBacklog() {
    destroySurvivor();
    DOWN_IDS.forEach(id -> cluster.disks.get(id).failWritesAfter(0, () -> {}));

    DOWN_IDS.forEach(cluster::startNode);

    long expectedContentId = cluster.getState().manifest().getEntry(0).contentId();
    cluster.runUntil(
        () -> cluster.disks.get(survivorId).getReplica(0).contentId() == expectedContentId,
        TIMEOUT);
  }

  @Test
  void partitionIsLostOnlyWithoutTheNextDeltaOfItsBacklog() {
    destroySurvivor();
    // Full disks keep the returned replicas, and the one that could copy them, from replaying.
    cluster.disks.get(survivorId).failWritesAfter(0, () -> {});
    DOWN_IDS.forEach(id -> cluster.disks.get(id).failWritesAfter(0, () -> {}));
    DOWN_IDS.forEach(cluster::startNode);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    assertThatThrownBy(cluster.assessLoss(0)::join).hasMessageContaining("partition 0 is not lost");

    cluster.disks.values().forEach(MemoryReplicaStorage::loseStagedBatches);

    assertThat(cluster.assessLoss(0).join().orElseThrow().replica().loadVersion()).isEqualTo(1);
  }

  private void loadBatches(int batchCount) {
    loader.loadBatches(batchCount);
    assertThat(cluster.getState().staging().getPendingDeltas(0).size())
        .isLessThanOrEqualTo(MAX_PENDING_COUNT);
  }

  private void destroySurvivor() {
    cluster.checker.recordDiskLoss();
    replaceDisk(survivorId, new MemoryReplicaStorage());
  }

  private void replaceDisk(int nodeId, MemoryReplicaStorage disk) {
    cluster.stopNode(nodeId);
    cluster.disks.put(nodeId, disk);
    cluster.startNode(nodeId);
  }

  private void endOutage() {
    DOWN_IDS.forEach(cluster::startNode);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.checker.recordRecovery();
    cluster.checker.checkDisks();
    assertThat(cluster.getState().staging().backlogs()).isEmpty();
  }
}
