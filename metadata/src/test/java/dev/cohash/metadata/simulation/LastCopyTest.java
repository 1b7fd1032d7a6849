package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.MemoryReplicaStorage.Replica;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.VersionLease;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies outside a partition's replicas: former replicas, and the holders of pending deltas. */
class LastCopyTest {
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new SimulatedCluster.Settings(16, 8, 2, GRACE_PERIOD, 1));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  @ParameterizedTest(name = "areReplicasReplaced={0}")
  @ValueSource(booleans = {true, false})
  void formerReplicaRestoresAPartitionWhoseReplicasWereDestroyed(boolean areReplicasReplaced) {
    loader.loadBatches(1);
    int formerId = rebuildFirstReplica();
    Replica expected = cluster.disks.get(formerId).getReplica(0);
    for (int nodeId : getReplicaIds()) {
      wipeNode(nodeId);
      if (!areReplicasReplaced) {
        cluster.stopNode(nodeId);
      }
    }

    cluster.startNode(formerId);

    cluster.runUntil(() -> getReplicaIds().contains(formerId), TIMEOUT);
    cluster.runUntil(() -> countReplicas(expected) >= 2, TIMEOUT.plus(GRACE_PERIOD));
  }

  @Test
  void formerReplicaStaysWhileAStatementUsesItsPlacement() {
    loader.loadBatches(1);
    int formerId = rebuildFirstReplica();
    List<Integer> earlierIds = getReplicaIds();
    VersionLease lease = new VersionLease(Set.of(1L), cluster.getState().placement().version());
    cluster.startNode(formerId);

    for (int renewalIndex = 0; renewalIndex < 60; renewalIndex++) {
      for (int nodeId : earlierIds) {
        cluster.nodes.get(formerId).sendMessage(cluster.nodes.get(nodeId).getLocalAddress(), lease);
      }
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }

    int unassignedId =
        earlierIds.stream().filter(id -> !getReplicaIds().contains(id)).findFirst().orElseThrow();
    MemoryReplicaStorage disk = cluster.disks.get(unassignedId);
    assertThat(disk.getContentIds()).containsKey(0);
    cluster.runUntil(() -> !disk.getContentIds().containsKey(0), TIMEOUT);
  }

  @Test
  void outdatedFormerReplicaStaysWhileNoLaterOneExists() {
    loader.loadBatches(1);
    int formerId = rebuildFirstReplica();
    Replica expected = cluster.disks.get(formerId).getReplica(0);
    loader.loadBatches(1);
    cluster.runUntil(() -> cluster.getState().staging().getPendingDeltas(0).isEmpty(), TIMEOUT);
    getReplicaIds().forEach(this::wipeNode);

    cluster.startNode(formerId);
    cluster.simulation.runFor(Duration.ofHours(1));

    assertThat(cluster.disks.get(formerId).getReplica(0)).isEqualTo(expected);
    assertThat(cluster.assessLoss(0).join().orElseThrow().replica().entry().contentId())
        .isEqualTo(expected.contentId());
    cluster.stopNode(formerId);
    assertThatThrownBy(cluster.assessLoss(0)::join)
        .hasMessageContaining("node %d is unreachable", formerId);
  }

  @ParameterizedTest(name = "isResent={0}")
  @ValueSource(booleans = {false, true})
  void holderThatIsDestroyedAtTheCommitIsReplacedBeforeTheAcknowledgement(boolean isResent) {
    int lostId = getReplicaIds().getFirst();
    loader.sendFullBatch(cluster.coordinators.get(1));
    assertThat(cluster.simulation.runUntil(() -> cluster.getState().getLoadVersion() == 1, TIMEOUT))
        .isTrue();
    long stagingId = cluster.getState().staging().getPendingDeltas(0).getFirst().stagingId();
    cluster.stopNode(lostId);
    cluster.disks.put(lostId, new MemoryReplicaStorage());

    if (isResent) {
      cluster.startCoordinator(1);
      var publication = cluster.coordinators.get(2).submitter().publisher().publishVersion(1);
      assertThat(cluster.simulation.runUntil(publication::isDone, TIMEOUT)).isTrue();
      assertThat(publication).isCompleted();
    } else {
      assertThat(cluster.simulation.runUntil(() -> loader.getAcknowledgedCount() == 1, TIMEOUT))
          .isTrue();
    }

    assertThat(countStagedCopies(stagingId)).isEqualTo(2);
  }

  @Test
  void batchIsAcknowledgedOnlyOnceHalfOfTheNodesHaveSeenIt() {
    // The simulated loader tries only three substitutes, so its staging may fail.
    List<Integer> downIds = IntStream.rangeClosed(0, 8).boxed().toList();
    downIds.forEach(cluster::stopNode);
    while (cluster.getState().getLoadVersion() == 0) {
      loader.sendFullBatch();
      cluster.simulation.runFor(Duration.ofSeconds(20));
    }
    assertThat(loader.getAcknowledgedCount()).isZero();

    cluster.startNode(0);

    cluster.runUntil(() -> loader.getAcknowledgedCount() == 1, Duration.ofSeconds(20));
  }

  @Test
  void wipedSubstituteFetchesItsDeltasAgain() {
    cluster.stopNode(getReplicaIds().getFirst());
    loader.loadBatches(1);
    PendingDelta delta = cluster.getState().staging().getPendingDeltas(0).getFirst();

    wipeNode(findSubstitute(delta));

    cluster.runUntil(() -> countStagedCopies(delta.stagingId()) == 2, Duration.ofSeconds(30));
  }

  @Test
  void runningSubstituteFetchesTheDeltasThatItLost() {
    cluster.stopNode(getReplicaIds().getFirst());
    loader.loadBatches(1);
    PendingDelta delta = cluster.getState().staging().getPendingDeltas(0).getFirst();
    // The next assignments omit the deltas that the substitute has.
    loader.loadBatches(2);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    cluster.disks.get(findSubstitute(delta)).loseStagedBatches();

    cluster.runUntil(() -> countStagedCopies(delta.stagingId()) == 2, Duration.ofSeconds(30));
  }

  @Test
  void lostSubstituteIsReplacedWhileTheReplicasAreDown() {
    List<Integer> replicaIds = getReplicaIds();
    replicaIds.forEach(cluster::stopNode);
    loader.loadBatches(1);
    PendingDelta delta = cluster.getState().staging().getPendingDeltas(0).getFirst();
    int lostId = findSubstitute(delta);

    cluster.stopNode(lostId);
    cluster.disks.put(lostId, new MemoryReplicaStorage());

    cluster.runUntil(() -> countStagedCopies(delta.stagingId()) == 2, GRACE_PERIOD.plus(TIMEOUT));
  }

  @Test
  void decommissionedHolderLeavesWhileAnotherNodeIsDown() {
    rebuildFirstReplica();
    loader.loadBatches(1);
    int leavingId =
        cluster.getState().staging().getPendingDeltas(-1).getFirst().holderNodeIds().getFirst();

    cluster.decommissionNode(leavingId);

    cluster.runUntil(
        () -> !cluster.getState().membership().nodes().containsKey(leavingId), TIMEOUT);
  }

  @ParameterizedTest(name = "isSubstitute={0}")
  @ValueSource(booleans = {true, false})
  void holderOfDeltasThatOneReplicaHasAppliedLeaves(boolean isSubstitute) {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    cluster.stopNode(getReplicaIds().getFirst());
    loader.loadBatches(3);
    PendingDelta delta = cluster.getState().staging().getPendingDeltas(0).getFirst();
    int leavingId = isSubstitute ? findSubstitute(delta) : getReplicaIds().getLast();

    cluster.decommissionNode(leavingId);

    cluster.runUntil(
        () -> !cluster.getState().membership().nodes().containsKey(leavingId), TIMEOUT);
    cluster.stopNode(leavingId);
    cluster.disks.remove(leavingId);
    cluster.checker.checkDisks();
  }

  @ParameterizedTest(name = "missedBatchCount={0}")
  @ValueSource(ints = {0, 1})
  void pairThatRestartsOnFullDisksIsNotLost(int missedBatchCount) {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<Integer> fullIds = getReplicaIds();
    fullIds.forEach(cluster::stopNode);
    fullIds.forEach(id -> cluster.disks.get(id).failWritesAfter(0, () -> {}));
    loader.loadBatches(missedBatchCount);
    // A changed placement makes each pass begin with a write.
    cluster.decommissionNode(
        IntStream.range(0, 16).filter(id -> !fullIds.contains(id)).max().orElseThrow());

    fullIds.forEach(cluster::startNode);
    cluster.simulation.runFor(Duration.ofMinutes(1));

    assertThatThrownBy(cluster.assessLoss(0)::join).hasMessageContaining("partition 0 is not lost");
  }

  @Test
  void pairWithFullDisksIsDecommissioned() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    List<Integer> fullIds = getReplicaIds();
    fullIds.forEach(id -> cluster.disks.get(id).failWritesAfter(0, () -> {}));
    loader.loadBatches(1);

    fullIds.forEach(cluster::decommissionNode);

    cluster.runUntil(() -> cluster.getState().membership().nodes().size() == 14, TIMEOUT);
    assertThat(cluster.disks.get(getReplicaIds().getFirst()).getReplica(0).contentId())
        .isEqualTo(cluster.getState().manifest().getEntry(0).contentId());
  }

  @ParameterizedTest(name = "batchCount={0}")
  @ValueSource(ints = {5, 50})
  void partitionThatWasEmptyIsRebuiltFromItsSubstitute(int batchCount) {
    List<Integer> replicaIds = getReplicaIds();
    cluster.stopNode(replicaIds.getFirst());
    loader.loadBatches(batchCount);
    cluster.stopNode(replicaIds.getLast());
    // Without a leader, no move begins before the assessment.
    cluster.leaderMask = 0;
    replicaIds.forEach(cluster::decommissionNode);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(cluster.assessLoss(0)::join).hasMessageContaining("partition 0 is not lost");

    cluster.leaderMask = 1;

    cluster.runUntil(() -> Collections.disjoint(replicaIds, getReplicaIds()), TIMEOUT);
    assertThat(cluster.disks.get(getReplicaIds().getFirst()).getReplica(0).contentId())
        .isEqualTo(cluster.getState().manifest().getEntry(0).contentId());
  }

  @Test
  void decommissionedNodeRestoresAPartitionThatIsDestroyedAfterItsMove() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    int leavingId = getReplicaIds().getFirst();
    Replica expected = cluster.disks.get(leavingId).getReplica(0);
    cluster.decommissionNode(leavingId);
    cluster.runUntil(() -> cluster.getState().placement().findCellIndex(leavingId) < 0, TIMEOUT);

    getReplicaIds().forEach(this::wipeNode);

    cluster.runUntil(cluster::isConverged, TIMEOUT);
    assertThat(cluster.getState().membership().nodes()).doesNotContainKey(leavingId);
    assertThat(getReplicaIds())
        .allMatch(id -> cluster.disks.get(id).getReplica(0).equals(expected));
  }

  /** Returns the node of partition 0 that stays down for the grace period. */
  private int rebuildFirstReplica() {
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    int nodeId = getReplicaIds().getFirst();
    cluster.stopNode(nodeId);
    cluster.runUntil(() -> !getReplicaIds().contains(nodeId), GRACE_PERIOD.plus(TIMEOUT));
    return nodeId;
  }

  private List<Integer> getReplicaIds() {
    return cluster.getState().placement().getReplicaNodeIds(0);
  }

  private int findSubstitute(PendingDelta delta) {
    return delta.holderNodeIds().stream()
        .filter(id -> !getReplicaIds().contains(id))
        .findFirst()
        .orElseThrow();
  }

  private long countReplicas(Replica expected) {
    return cluster.disks.values().stream()
        .filter(disk -> disk.getReplica(0).equals(expected))
        .count();
  }

  private long countStagedCopies(long stagingId) {
    return cluster.disks.values().stream()
        .filter(disk -> disk.getDeltaCount(stagingId, 0) > 0)
        .count();
  }

  private void wipeNode(int nodeId) {
    cluster.checker.recordDiskLoss();
    cluster.disks.put(nodeId, new MemoryReplicaStorage());
    cluster.startNode(nodeId);
  }
}
