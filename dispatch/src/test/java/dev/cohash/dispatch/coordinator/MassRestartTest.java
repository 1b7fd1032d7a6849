package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * P3 after five of six nodes restart: they respond to pings at once, but execute and merge too
 * slowly for any query. The sixth node has enough partitions for every answer.
 */
class MassRestartTest {
  private static final int SURVIVOR_ID = 5;
  private static final int SEED_COUNT = 20;

  @ParameterizedTest
  @CsvSource({"400, 100, 4", "400, 1, 4", "16, 5, 1"})
  void answersFromTheSurvivor(int partitionCount, double samplePercent, int minIncludedCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createRestartedCluster(seed, partitionCount);
      List<SimulatedQuery> queries = new ArrayList<>();
      for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
        queries.add(submitQuery(cluster, samplePercent));
        cluster.simulation.runFor(ofMillis(400));
      }
      assertThat(queries)
          .as("included partitions with seed %d", seed)
          .map(query -> cluster.awaitQuery(query).getIncludedCount())
          .allMatch(includedCount -> includedCount >= minIncludedCount);
    }
  }

  @Test
  void keepsAggregatingOnTheSurvivorAlthoughItsLastSummaryIsOutdated() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createRestartedCluster(seed, 400);
      Topology.Cell cell = cluster.health.getTopology(cluster.state).getCells().getFirst();
      for (int stepIndex = 0; stepIndex < 50; stepIndex++) {
        cluster.simulation.runFor(ofMillis(100));
        assertThat(cluster.health.findAggregators(cell, ofSeconds(1)))
            .containsExactly(cluster.nodes[SURVIVOR_ID].getLocalAddress());
      }
    }
  }

  @Test
  void replacesARestartedAggregatorThatWasChosenWhileTheSurvivorWasSilent() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createRestartedCluster(seed, 400);
      // The results of several nodes need a merge.
      cluster.configureBackends(backend -> backend.stepNanos = _ -> 20_000);
      cluster.simulation.runFor(ofSeconds(4));
      cluster.nodes[SURVIVOR_ID].pauseProcess();
      SimulatedQuery query = submitQuery(cluster, 100);
      cluster.simulation.runFor(ofMillis(300));
      SimulatedQuery laterQuery = submitQuery(cluster, 100);
      cluster.simulation.runFor(ofMillis(50));
      cluster.nodes[SURVIVOR_ID].resumeProcess();
      assertThat(cluster.awaitQuery(query).getIncludedCount()).isEqualTo(400);
      assertThat(cluster.awaitQuery(laterQuery).getIncludedCount()).isEqualTo(400);
    }
  }

  @ParameterizedTest
  @CsvSource({"1499", "5000"})
  void mergesHashRangesOnTheSurvivor(int restartedRangeMillis) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = createRestartedCluster(seed, 24);
      cluster.configureBackends(
          backend -> {
            backend.groups = new SimulatedGroups(8 << 20);
            backend.stepNanos = _ -> 20_000;
            backend.mergeNanos = _ -> 1_000_000;
          });
      for (int nodeId = 0; nodeId < SURVIVOR_ID; nodeId++) {
        cluster.backends[nodeId].rangeNanos = ofMillis(restartedRangeMillis).toNanos();
      }
      cluster.simulation.runFor(ofSeconds(4));
      SimulatedQuery query = cluster.submitGrouping(false, ofSeconds(3));
      assertThat(cluster.awaitQuery(query).getResult().includedPartitions().stream())
          .containsExactlyElementsOf(
              IntStream.range(0, cluster.partitionCount)
                  .filter(index -> cluster.getReplicas(index).contains(SURVIVOR_ID))
                  .boxed()
                  .toList());
      assertThat(query.getLatency()).isLessThan(ofMillis(2_400));
    }
  }

  private static SimulatedCluster createRestartedCluster(int seed, int partitionCount) {
    SimulatedCluster cluster = new SimulatedCluster(seed, SURVIVOR_ID + 1, partitionCount).warmUp();
    IntStream.range(0, SURVIVOR_ID).forEach(nodeId -> cluster.nodes[nodeId].close());
    cluster.simulation.runFor(ofMillis(8_000 + 50L * seed));
    for (int nodeId = 0; nodeId < SURVIVOR_ID; nodeId++) {
      cluster.startNode(nodeId);
      cluster.backends[nodeId].stepNanos = _ -> ofSeconds(5).toNanos();
      cluster.backends[nodeId].mergeNanos = _ -> ofSeconds(5).toNanos();
    }
    return cluster;
  }

  private static SimulatedQuery submitQuery(SimulatedCluster cluster, double samplePercent) {
    return cluster.submitBudgetedQuery(
        "analyst", samplePercent, PARTITIONED_FRAGMENT, ofSeconds(3));
  }
}
