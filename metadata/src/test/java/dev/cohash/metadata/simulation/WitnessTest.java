package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.repair.NodeSynchronizer;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.LogComparison;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.VerifyProcess;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes confirm the log of restarted coordinators, and which acknowledge a batch. */
class WitnessTest {
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(20);

  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"2, 1, false", "3, 1, true", "4, 1, true", "4, 2, false", "5, 2, true"})
  void restartNeedsMoreThanHalfOfTheDisks(int nodeCount, int lostCount, boolean expected) {
    startCluster(nodeCount);
    IntStream.range(0, lostCount).forEach(cluster::stopNode);
    restartCoordinators();
    assertLogTrusted(expected);

    IntStream.range(0, lostCount).forEach(this::startWipedNode);
    restartCoordinators();
    assertLogTrusted(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void restartWaitsForAnUnreachableNodeToRegister(int stoppedCount, boolean expected) {
    startCluster(3);
    IntStream.range(0, stoppedCount).forEach(cluster::stopNode);
    restartCoordinators();
    cluster.simulation.runFor(AssignmentRequest.MAX_RETRY_DELAY);
    assertThat(isLogTrusted()).isEqualTo(expected);
    assertLogTrusted(true);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "4, false"})
  void absentNodeIsAwaitedUnlessMostNodesKeptRunning(int restartedCount, boolean expected) {
    startCluster(5);
    stopCoordinators();
    cluster.stopNode(4);
    IntStream.range(0, restartedCount).forEach(cluster::startNode);
    restartCoordinators();
    assertLogTrusted(expected);
    assertThat(getSynchronizer().getAbsentWitnessIds()).isEqualTo(expected ? Set.of() : Set.of(4));

    // Following an unconfirmed log verifies no process.
    restartCoordinators();
    assertLogTrusted(expected);

    cluster.startNode(4);
    assertLogTrusted(true);
  }

  @Test
  void acceptanceEndsTheWaitForAnAbsentNode() {
    startCluster(3);
    stopCoordinators();
    cluster.stopNode(2);
    IntStream.range(0, 2).forEach(cluster::startNode);
    restartCoordinators();
    assertLogTrusted(false);

    cluster.acceptLog(List.of(0, 1));
    assertLogTrusted(true);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "4, false"})
  void absentCoordinatorIsAwaitedUnlessMostNodesKeptRunning(int restartedCount, boolean expected) {
    startCluster(4);
    restartAllProcesses();
    assertLogTrusted(true);
    stopCoordinators();
    cluster.simulation.runFor(VerifyProcess.VALIDITY.multipliedBy(2));
    IntStream.range(0, restartedCount).forEach(cluster::startNode);
    cluster.log.comparison = new LogComparison(Set.of(0, 1, 2), Set.of(0, 1), Set.of());
    restartCoordinators();
    assertLogTrusted(expected);
    assertThat(getSynchronizer().getAwaitedCoordinatorIds())
        .isEqualTo(expected ? Set.of() : Set.of(2));

    cluster.log.comparison = new LogComparison(Set.of(0, 1, 2), Set.of(0, 1), Set.of(2));
    assertLogTrusted(expected);

    cluster.log.comparison = new LogComparison(Set.of(0, 1, 2), Set.of(0, 1, 2), Set.of());
    assertLogTrusted(true);
  }

  @Test
  void acceptanceEndsTheWaitForAnAbsentCoordinator() {
    startCluster(3);
    cluster.log.comparison = new LogComparison(Set.of(0, 1, 2), Set.of(0, 1), Set.of());
    restartAllProcesses();
    assertLogTrusted(false);

    cluster.acceptLog(List.of(0, 1, 2));
    assertLogTrusted(true);
  }

  @Test
  void memberThatIsNoWitnessIsAwaitedAfterTheNextPowerLoss() {
    startCluster(3);
    cluster.stopNode(2);
    cluster.acceptLog(List.of(0, 1));
    assertLogTrusted(true);

    restartAllProcesses();
    assertLogTrusted(false);
    assertThat(getSynchronizer().getAbsentWitnessIds()).containsExactly(2);

    cluster.startNode(2);
    assertLogTrusted(true);
  }

  @Test
  void nodeThatWasRebuiltElsewhereIsNotAwaited() {
    startCluster(5);
    cluster.stopNode(4);
    cluster.simulation.runFor(Duration.ofMinutes(12));

    restartAllProcesses();
    assertLogTrusted(true);
  }

  @Test
  void rollbackListsEveryNodeThatHasALaterVersion() {
    startCluster(3);
    cluster.log.stateListener = _ -> {};
    var earlierEntries = cluster.log.copyEntries();
    cluster.log.appendCommand(new Command.ReserveTableId());
    cluster.simulation.runFor(OBSERVATION_DURATION);
    stopCoordinators();
    IntStream.range(1, 3).forEach(cluster::stopNode);
    cluster.log.restoreEntries(earlierEntries);
    restartCoordinators();
    cluster.runUntil(() -> cluster.getState().rollback() != null, OBSERVATION_DURATION);

    cluster.startNode(1);
    cluster.simulation.runFor(OBSERVATION_DURATION);

    assertThat(cluster.getState().rollback().listNodeIds()).containsExactly(0, 1);
  }

  @Test
  void decommissionedWitnessIsNotAwaited() {
    startCluster(4);
    cluster.stopNode(3);
    stopCoordinators();
    cluster.log.appendCommand(new Command.DecommissionNode(3));
    assertThat(cluster.getState().witnesses().nodeIds()).contains(3);

    restartAllProcesses();
    assertLogTrusted(true);
  }

  @Test
  void emptyWitnessDoesNotCompleteAQuorumOfRestartedNodes() {
    startCluster(3);
    cluster.stopNode(2);
    cluster.disks.remove(2);
    restartAllProcesses();
    cluster.startNode(2);
    assertLogTrusted(false);

    cluster.acceptLog(List.of(0, 1, 2));
    assertLogTrusted(true);
  }

  @Test
  void nodesThatWereCutOffDuringAnAcceptanceDoNotConfirmAnEarlierLog() {
    startCluster(5);
    cluster.log.stateListener = _ -> {};
    var earlierEntries = cluster.log.copyEntries();
    Set<Address> cutAddresses =
        IntStream.range(0, 3)
            .mapToObj(id -> cluster.nodes.get(id).getLocalAddress())
            .collect(Collectors.toSet());
    cluster.simulation.setNetworkPartition(
        (source, destination) ->
            cutAddresses.contains(source) != cutAddresses.contains(destination));
    cluster.simulation.runFor(VerifyProcess.VALIDITY);
    cluster.acceptLog(List.of(3, 4));
    stopCoordinators();
    IntStream.range(3, 5).forEach(cluster::stopNode);

    cluster.log.restoreEntries(earlierEntries);
    cluster.simulation.setNetworkPartition((_, _) -> false);
    restartCoordinators();

    assertLogTrusted(false);
    assertThat(cluster.getState().rollback()).isNull();
  }

  @Test
  void idleNodesStayVerifiedThroughAShortOutageOfTheCoordinators() {
    startCluster(3);
    cluster.simulation.runFor(VerifyProcess.VALIDITY.multipliedBy(5));
    stopCoordinators();
    cluster.stopNode(2);
    cluster.simulation.runFor(Duration.ofSeconds(40));

    restartCoordinators();
    assertLogTrusted(true);
  }

  @Test
  void nodeThatRestartedUnderATrustedLogCountsAsRunning() {
    startCluster(3);
    IntStream.range(0, 2).forEach(cluster::startNode);
    cluster.simulation.runFor(OBSERVATION_DURATION);

    cluster.stopNode(2);
    restartCoordinators();
    assertLogTrusted(true);
  }

  @Test
  void nodesThatWerePausedDuringAnAcceptanceDoNotConfirmAnEarlierLog() {
    startCluster(5);
    cluster.log.stateListener = _ -> {};
    var earlierEntries = cluster.log.copyEntries();
    IntStream.range(0, 3).forEach(id -> cluster.nodes.get(id).pauseProcess());
    cluster.log.appendCommand(new Command.ReplaceWitnesses(0, null, List.of(3, 4), List.of()));
    cluster.simulation.runFor(OBSERVATION_DURATION);
    stopCoordinators();
    IntStream.range(3, 5).forEach(cluster::stopNode);

    cluster.log.restoreEntries(earlierEntries);
    IntStream.range(0, 3).forEach(id -> cluster.nodes.get(id).resumeProcess());
    restartCoordinators();

    assertLogTrusted(false);
    assertThat(cluster.getState().rollback()).isNull();
  }

  @Test
  void nodesThatWereRefilledConfirmTheLog() {
    startCluster(2);
    IntStream.range(0, 2).forEach(this::startWipedNode);
    cluster.simulation.runFor(OBSERVATION_DURATION);

    restartCoordinators();
    assertLogTrusted(true);
  }

  @Test
  void oneOfTwoNodesConfirmsOnlyAfterTheOtherIsDropped() {
    startCluster(2);
    startWipedNode(1);
    restartCoordinators();
    cluster.startNode(2);
    assertLogTrusted(false);

    cluster.log.appendCommand(new Command.DropWitness(1));
    assertLogTrusted(true);
  }

  @Test
  void acceptanceDoesNotCoverALaterEmptyDisk() {
    startCluster(2);
    IntStream.range(0, 2).forEach(this::startWipedNode);
    restartCoordinators();
    assertLogTrusted(false);
    List<Long> processIds =
        IntStream.range(0, 2)
            .mapToObj(id -> cluster.getState().membership().getIncarnation(id).processId())
            .toList();
    cluster.log.appendCommand(new Command.ReplaceWitnesses(0, null, List.of(0, 1), processIds));
    assertLogTrusted(true);

    IntStream.range(0, 2).forEach(this::startWipedNode);
    restartCoordinators();
    assertLogTrusted(false);
  }

  @Test
  void leaderPlacesNoNodeWithoutAVerifiedMajority() {
    startCluster(2);
    cluster.log.hasVerifiedMajority = false;
    cluster.startNode(2);
    assertLogTrusted(true);
    assertThat(cluster.getState().getServingNodeIds()).containsExactlyInAnyOrder(0, 1);

    cluster.log.hasVerifiedMajority = true;
    cluster.runUntil(
        () -> cluster.getState().getServingNodeIds().contains(2), OBSERVATION_DURATION);
  }

  @Test
  void addedNodesCountOnceHalfOfThePreviousOnesHaveStoredTheChange() {
    startCluster(2);
    cluster.stopNode(0);
    cluster.disks.get(1).failWritesAfter(0, () -> {});
    IntStream.range(2, 4).forEach(cluster::startNode);
    cluster.simulation.runFor(OBSERVATION_DURATION);
    IntStream.range(0, 2).forEach(cluster::decommissionNode);
    cluster.simulation.runFor(OBSERVATION_DURATION);
    assertThat(cluster.getState().witnesses().nodeIds()).containsExactly(0, 1);

    cluster.disks.get(1).allowWrites();
    cluster.runUntil(cluster::isConverged, Duration.ofMinutes(2));
    assertThat(cluster.getState().witnesses().nodeIds()).containsExactly(2, 3);
    cluster.stopNode(1);
    restartCoordinators();
    assertLogTrusted(true);
  }

  @Test
  void logWithoutThePublicationOfAnAcknowledgedBatchIsTrustedOnceItIsRepeated() {
    startCluster(2);
    restartCoordinators();
    new SimulatedLoader(cluster).loadBatches(1);
    cluster.coordinators.values().forEach(coordinator -> coordinator.transport().close());
    cluster.simulation.runFor(OBSERVATION_DURATION);
    cluster.log.stateListener = _ -> {};
    cluster.log.restoreEntries(
        cluster.log.copyEntries().stream()
            .takeWhile(entry -> !(entry.command() instanceof Command.PublishVersion))
            .toList());
    cluster.leaderMask = 0;
    restartCoordinators();
    assertLogTrusted(false);

    cluster.leaderMask = 1;
    assertLogTrusted(true);
    assertThat(cluster.getState().getVisibleVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void oneRunningNodeContradictsNodesThatWereRestoredWithTheLog(int currentNodeId) {
    startCluster(5);
    cluster.simulation.runFor(OBSERVATION_DURATION);
    cluster.log.stateListener = _ -> {};
    var earlierEntries = cluster.log.copyEntries();
    // A disk that missed the change equals one that was restored from before it.
    int[] restoredIds = IntStream.range(0, 5).filter(id -> id != currentNodeId).toArray();
    IntStream.of(restoredIds).forEach(cluster::stopNode);
    cluster.log.appendCommand(new Command.ReserveTableId());
    cluster.simulation.runFor(OBSERVATION_DURATION);
    cluster.coordinators.values().forEach(coordinator -> coordinator.transport().close());
    IntStream.of(restoredIds).forEach(cluster::startNode);
    cluster.simulation.runFor(OBSERVATION_DURATION);
    cluster.log.restoreEntries(earlierEntries);
    for (int nodeId : restoredIds) {
      var address = cluster.nodes.get(nodeId).getLocalAddress();
      cluster.log.appendCommand(
          new Command.RegisterNode(new NodeInfo(nodeId, address.host(), address.port()), null));
    }

    restartCoordinators();

    var synchronizer = cluster.coordinators.get(0).submitter().publisher().getSynchronizer();
    cluster.simulation.addInvariant(() -> assertThat(synchronizer.isLogTrusted()).isFalse());
    cluster.runUntil(() -> cluster.getState().rollback() != null, OBSERVATION_DURATION);
  }

  private void startCluster(int nodeCount) {
    cluster =
        new SimulatedCluster(
            1, new SimulatedCluster.Settings(nodeCount, 4, 2, Duration.ofMinutes(10), 1));
  }

  private void restartCoordinators() {
    IntStream.range(0, SimulatedCluster.COORDINATOR_COUNT).forEach(cluster::startCoordinator);
  }

  /** Restarts the coordinators and the running nodes, as after a power loss. */
  private void restartAllProcesses() {
    stopCoordinators();
    List.copyOf(cluster.nodes.keySet()).forEach(cluster::startNode);
    restartCoordinators();
  }

  /** Also waits for their messages. */
  private void stopCoordinators() {
    cluster.coordinators.values().forEach(coordinator -> coordinator.transport().close());
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private void startWipedNode(int nodeId) {
    cluster.disks.remove(nodeId);
    cluster.startNode(nodeId);
  }

  private void assertLogTrusted(boolean expected) {
    cluster.simulation.runFor(OBSERVATION_DURATION);
    assertThat(isLogTrusted()).isEqualTo(expected);
  }

  private boolean isLogTrusted() {
    return getSynchronizer().isLogTrusted();
  }

  private NodeSynchronizer getSynchronizer() {
    return cluster.coordinators.get(0).submitter().publisher().getSynchronizer();
  }
}
