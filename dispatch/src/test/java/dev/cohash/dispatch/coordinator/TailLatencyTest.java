package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.REPLICATED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that die, stall or restart. All durations are simulated. */
class TailLatencyTest {
  /** The replicas of a partition are on nodes whose ids differ by 1 or 2. */
  @Test
  void partnersAnswerSoonAfterAThirdOfTheNodesFallSilent() {
    SimulatedCluster cluster = new SimulatedCluster(1, 39, 78).warmUp();
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            20, ofSeconds(3), _ -> "analyst", SimulatedCluster.PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofMillis(1_100));
    IntStream.range(0, 13).forEach(index -> cluster.nodes[3 * index].pauseProcess());
    cluster.simulation.runFor(ofSeconds(5));

    assertThat(queries).allMatch(query -> query.getIncludedCount() == 78);
    assertThat(
            queries.stream().mapToLong(query -> query.getLatency().toMillis()).max().orElseThrow())
        .isLessThan(450);
  }

  @Test
  void doesNotTakeBusyNodesForDownUnderAShortDeadline() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, 4_000).warmUp();
    cluster.timeout = ofMillis(700);
    List.of(5, 6, 7).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    SimulatedQuery query = cluster.submitQuery();
    cluster.simulation.runFor(ofMillis(550));
    List.of(5, 6, 7).forEach(nodeId -> cluster.nodes[nodeId].resumeProcess());

    assertThat(cluster.awaitQuery(query).getMissing(MissingReason.DOWN).cardinality()).isZero();
    assertThat(query.getIncludedCount()).isEqualTo(4_000);
  }

  /** Three nodes complete 16 queries a second, and the others 40. */
  @Test
  void movesLoadFromBackloggedNodesToTheOtherReplicas() {
    SimulatedCluster cluster = new SimulatedCluster(1, 40, 80, 1);
    cluster.setCapacity(40, 200_000);
    cluster.warmUp();
    List.of(3, 17, 29).forEach(nodeId -> cluster.backends[nodeId].stepNanos = _ -> 31_250_000L);
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            28, ofSeconds(20), _ -> "analyst", SimulatedCluster.PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(23));

    assertThat(queries).allMatch(query -> query.getIncludedCount() == 80);
    assertThat(cluster.getExecutionCount()).isLessThan((int) (1.05 * 80 * queries.size()));
  }

  @Test
  void givesARestartedNodeItsLoadGradually() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, 4_000).warmUp();
    IntStream.range(0, 100).forEach(_ -> cluster.runQuery());
    cluster.startNode(9);
    cluster.simulation.runFor(ofSeconds(2));
    List<Integer> partitionCounts = new ArrayList<>();
    for (int queryIndex = 0; queryIndex < 110; queryIndex++) {
      cluster.backends[9].executedStepCount = 0;
      assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(4_000);
      cluster.simulation.runFor(ofMillis(200));
      partitionCounts.add(cluster.backends[9].executedStepCount);
    }

    assertThat(partitionCounts.get(5)).isOne();
    assertThat(partitionCounts.get(16)).isBetween(25, 100);
    assertThat(partitionCounts.get(35)).isBetween(125, 200);
    assertThat(partitionCounts.getLast()).isEqualTo(250);
  }

  @Test
  void spreadsReplicatedRoundsAndHedgesASlowNode() {
    SimulatedCluster cluster = new SimulatedCluster(1, 8, 16).warmUp();
    cluster.backends[0].stepNanos = _ -> ofSeconds(10).toNanos();
    for (int queryIndex = 0; queryIndex < 60; queryIndex++) {
      SimulatedQuery query = cluster.submitQuery("analyst", 100, REPLICATED_FRAGMENT);
      assertThat(cluster.awaitQuery(query).getResult().partialResults()).hasSize(1);
      assertThat(query.getLatency()).isLessThan(ofMillis(400));
    }

    assertThat(cluster.backends).allMatch(backend -> backend.executedStepCount > 0);
  }
}
