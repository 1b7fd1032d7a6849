package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators start on new or copied directories, whose log may lack added nodes. */
class ReplacedDirectoryTest {
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void onlyAReplacedDirectoryWaitsForEveryNode(int nodeCount) {
    SimulatedCluster cluster = createCluster(nodeCount);
    cluster.stopNode(1);
    cluster.startCoordinator(0);
    assertLogTrusted(cluster, true);

    replaceDirectory(cluster);
    assertLogTrusted(cluster, false);

    cluster.startNode(1);
    assertLogTrusted(cluster, true);
  }

  @Test
  void destroyedNodeMayReportWithAnEmptyDisk() {
    SimulatedCluster cluster = createCluster(4);
    replaceDirectory(cluster);
    startWipedNode(cluster, 1);

    assertLogTrusted(cluster, true);
  }

  @Test
  void oneOfTwoNodesConfirmsOnlyAfterTheOtherIsDecommissioned() {
    SimulatedCluster cluster = createCluster(2);
    replaceDirectory(cluster);
    startWipedNode(cluster, 1);
    cluster.startNode(2);
    assertLogTrusted(cluster, false);

    cluster.decommissionNode(1);
    assertLogTrusted(cluster, true);
  }

  @Test
  void leaderPlacesNoNodeWithoutAVerifiedMajority() {
    SimulatedCluster cluster = createCluster(2);
    cluster.log.hasVerifiedMajority = false;
    cluster.startNode(2);
    assertLogTrusted(cluster, true);
    assertThat(cluster.getState().getServingNodeIds()).containsExactlyInAnyOrder(0, 1);

    cluster.log.hasVerifiedMajority = true;
    cluster.runUntil(
        () -> cluster.getState().getServingNodeIds().contains(2), OBSERVATION_DURATION);
  }

  private static SimulatedCluster createCluster(int nodeCount) {
    return new SimulatedCluster(
        1, new SimulatedCluster.Settings(nodeCount, 4, 2, Duration.ofMinutes(10), 1));
  }

  private static void replaceDirectory(SimulatedCluster cluster) {
    cluster.log.isDirectoryReplaced = true;
    for (int index = 0; index < SimulatedCluster.COORDINATOR_COUNT; index++) {
      cluster.startCoordinator(index);
    }
  }

  private static void startWipedNode(SimulatedCluster cluster, int nodeId) {
    cluster.disks.remove(nodeId);
    cluster.startNode(nodeId);
  }

  private static void assertLogTrusted(SimulatedCluster cluster, boolean expected) {
    cluster.simulation.runFor(OBSERVATION_DURATION);
    assertThat(cluster.coordinators.get(0).submitter().publisher().synchronizer().isLogTrusted())
        .isEqualTo(expected);
  }
}
