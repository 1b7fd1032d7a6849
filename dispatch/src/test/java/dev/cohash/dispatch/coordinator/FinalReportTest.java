package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition whose absence depends on its cost is never reported as missing at random. */
class FinalReportTest {
  private static final int NODE_COUNT = 16;
  private static final int PARTITION_INDEX = 5;
  private static final int HIGH_COST_FACTOR = 1 << 20;
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /**
   * With 16 partitions the round lasts until its deadline, and with 400 it ends early. Each pair of
   * runs differs only in the cost of one partition, which starts shortly before that end.
   */
  @ParameterizedTest
  @ValueSource(ints = {16, 400})
  void reportsAPartitionThatIsMissingOnlyForItsCostAsCutOff(int partitionCount) {
    int endMillis = (int) runQuery(partitionCount, 10_000, 1).getLatency().toMillis();
    List<SimulatedQuery> costlyQueries = new ArrayList<>();
    for (int delayMillis = endMillis - 240; delayMillis < endMillis; delayMillis += 3) {
      if (runQuery(partitionCount, delayMillis, 1).getIncludedCount() == partitionCount) {
        costlyQueries.add(runQuery(partitionCount, delayMillis, HIGH_COST_FACTOR));
      }
    }
    assertThat(costlyQueries)
        .hasSizeGreaterThan(60)
        .allSatisfy(
            query ->
                assertThat(query.getResult().missingPartitions())
                    .containsOnlyKeys(MissingReason.CUT_OFF));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 400})
  void reportsAPartitionThatNeverStartsAsLate(int partitionCount) {
    assertThat(runQuery(partitionCount, 10_000, HIGH_COST_FACTOR).getResult().missingPartitions())
        .containsOnlyKeys(MissingReason.LATE);
  }

  @Test
  void reportsNoPartitionOfPausedNodesAsCutOff() {
    SimulatedCluster cluster = createCluster(400, 10_000, 1);
    IntStream.range(8, NODE_COUNT).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    assertThat(runQuery(cluster).getResult().missingPartitions())
        .containsOnlyKeys(MissingReason.DOWN, MissingReason.LATE);
  }

  /** The partition may have started, and the node cannot say otherwise. */
  @Test
  void reportsAPartitionAsCutOffIfItsFinalReportDoesNotArrive() {
    Duration latency = runQuery(16, 10_000, 1).getLatency();
    SimulatedCluster cluster = createCluster(16, 10_000, 1);
    cluster.simulation.scheduleTask(
        latency.minusMillis(10),
        () -> cluster.getReplicas(PARTITION_INDEX).forEach(id -> cluster.nodes[id].pauseProcess()));
    SimulatedQuery query = runQuery(cluster);
    assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.CUT_OFF);
    assertThat(query.getLatency()).isLessThan(latency.plus(DEADLINE.dividedBy(32)));
  }

  private static SimulatedQuery runQuery(int partitionCount, int delayMillis, int costFactor) {
    return runQuery(createCluster(partitionCount, delayMillis, costFactor));
  }

  private static SimulatedQuery runQuery(SimulatedCluster cluster) {
    return cluster.awaitQuery(
        cluster.submitBudgetedQuery("analyst", 100, PARTITIONED_FRAGMENT, DEADLINE));
  }

  /** Each replica of {@link #PARTITION_INDEX} starts it {@code delayMillis} after its request. */
  private static SimulatedCluster createCluster(
      int partitionCount, int delayMillis, int costFactor) {
    SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, partitionCount).warmUp();
    cluster.configureBackends(
        backend -> backend.costFactor = index -> index == PARTITION_INDEX ? costFactor : 1);
    cluster
        .getReplicas(PARTITION_INDEX)
        .forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(PARTITION_INDEX, delayMillis)));
    cluster.simulation.runFor(ofMillis(1));
    return cluster;
  }
}
