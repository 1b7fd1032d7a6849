package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step that a failure or a replacement interrupts is not reported as missing at random. */
class InterruptedStepTest {
  private static final int NODE_COUNT = 16;
  private static final int PARTITION_INDEX = 5;
  private static final int HIGH_COST_FACTOR = 1 << 20;
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAStartedPartitionAsCutOffAfterItsLastReplicaFails(boolean isCrash) {
    SimulatedCluster cluster = createCluster(400);
    setCostFactor(cluster, HIGH_COST_FACTOR);
    cluster.simulation.scheduleTask(
        ofMillis(400),
        () -> {
          for (int nodeId : cluster.getReplicas(PARTITION_INDEX)) {
            if (isCrash) {
              cluster.nodes[nodeId].close();
            } else {
              cluster.nodes[nodeId].pauseProcess();
            }
          }
        });
    assertThat(runQuery(cluster, 100).getMissing(MissingReason.CUT_OFF).stream())
        .contains(PARTITION_INDEX);
  }

  @Test
  void reportsAStartedPartitionAsCutOffAfterItsReplicaRestarts() {
    SimulatedCluster cluster = createCluster(400);
    setCostFactor(cluster, HIGH_COST_FACTOR);
    int nodeId = cluster.getReplicas(PARTITION_INDEX).getFirst();
    cluster.backends[cluster.getReplicas(PARTITION_INDEX).getLast()].absentPartitions.add(
        PARTITION_INDEX);
    cluster.simulation.scheduleTask(
        ofMillis(400),
        () -> {
          cluster.nodes[nodeId].close();
          cluster.startNode(nodeId);
          cluster.backends[nodeId].absentPartitions.add(PARTITION_INDEX);
        });
    assertThat(runQuery(cluster, 100).getMissing(MissingReason.CUT_OFF).stream())
        .contains(PARTITION_INDEX);
  }

  @Test
  void reportsAPartitionAsCutOffIfItsStepSilencesBothReplicas() {
    SimulatedCluster cluster = createCluster(400);
    for (int nodeId : cluster.getReplicas(PARTITION_INDEX)) {
      cluster.backends[nodeId].costFactor =
          index -> {
            if (index == PARTITION_INDEX) {
              cluster.nodes[nodeId].pauseProcess();
            }
            return 1;
          };
    }
    assertThat(runQuery(cluster, 100).getMissing(MissingReason.CUT_OFF).stream())
        .contains(PARTITION_INDEX);
  }

  @Test
  void reportsAPartitionAsDownIfItsReplicasFailedBeforeTheQuery() {
    SimulatedCluster cluster = createCluster(400);
    cluster.getReplicas(PARTITION_INDEX).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    assertThat(runQuery(cluster, 100).getResult().missingPartitions())
        .doesNotContainKey(MissingReason.CUT_OFF);
  }

  /** The partition is still queued on its other replica when the round ends. */
  @Test
  void reportsAnUnstartedPartitionAsLateIfOneReplicaFails() {
    SimulatedCluster cluster = createCluster(400);
    List<Integer> replicas = cluster.getReplicas(PARTITION_INDEX);
    replicas.forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(PARTITION_INDEX, 10_000)));
    cluster.simulation.runFor(ofMillis(1));
    cluster.simulation.scheduleTask(
        ofMillis(200), cluster.nodes[replicas.getFirst()]::pauseProcess);
    assertThat(runQuery(cluster, 100).getResult().missingPartitions())
        .containsOnlyKeys(MissingReason.LATE);
  }

  /**
   * The runs of a pair differ only in the cost of one partition, which starts shortly before a
   * sample of 90% replaces its stalled partitions.
   */
  @Test
  void reportsAPartitionThatIsReplacedOnlyForItsCostAsCutOff() {
    List<SimulatedQuery> costlyQueries = new ArrayList<>();
    for (int delayMillis = 300; delayMillis < 800; delayMillis += 5) {
      if (runDelayedSample(delayMillis, 1).getResult().includedPartitions().get(PARTITION_INDEX)) {
        costlyQueries.add(runDelayedSample(delayMillis, HIGH_COST_FACTOR));
      }
    }
    assertThat(costlyQueries)
        .hasSizeBetween(40, 90)
        .allSatisfy(
            query ->
                assertThat(query.getMissing(MissingReason.CUT_OFF).stream())
                    .containsExactly(PARTITION_INDEX));
  }

  @Test
  void replacesAStalledPartitionThatNeverStarts() {
    SimulatedQuery query = runDelayedSample(10_000, HIGH_COST_FACTOR);
    assertThat(query.getIncludedCount()).isEqualTo(36);
    assertThat(query.getResult().missingPartitions())
        .containsOnlyKeys(MissingReason.SAMPLED, MissingReason.DOWN);
  }

  /** Each replica of {@link #PARTITION_INDEX} starts it {@code delayMillis} after its request. */
  private static SimulatedQuery runDelayedSample(int delayMillis, int costFactor) {
    SimulatedCluster cluster = createCluster(40);
    setCostFactor(cluster, costFactor);
    cluster
        .getReplicas(PARTITION_INDEX)
        .forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(PARTITION_INDEX, delayMillis)));
    cluster.simulation.runFor(ofMillis(1));
    return runQuery(cluster, 90);
  }

  private static SimulatedCluster createCluster(int partitionCount) {
    return new SimulatedCluster(1, NODE_COUNT, partitionCount).warmUp();
  }

  private static void setCostFactor(SimulatedCluster cluster, int costFactor) {
    cluster.configureBackends(
        backend -> backend.costFactor = index -> index == PARTITION_INDEX ? costFactor : 1);
  }

  private static SimulatedQuery runQuery(SimulatedCluster cluster, double samplePercent) {
    return cluster.awaitQuery(
        cluster.submitBudgetedQuery("analyst", samplePercent, PARTITIONED_FRAGMENT, DEADLINE));
  }
}
