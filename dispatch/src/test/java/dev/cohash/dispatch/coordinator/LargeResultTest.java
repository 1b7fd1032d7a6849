package dev.cohash.dispatch.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** One cell whose nodes return a megabyte each, at different times. Durations are simulated. */
class LargeResultTest {
  private static final int NODE_COUNT = 40;
  private static final int PARTITION_COUNT = 80;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, NODE_COUNT, PARTITION_COUNT).warmUp();

  LargeResultTest() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      long partitionNanos = ofMillis(5L * nodeId).toNanos();
      cluster.backends[nodeId].stepNanos = _ -> partitionNanos;
      cluster.backends[nodeId].resultByteCount = 1 << 20;
    }
  }

  @Test
  void cellReturnsOneResult() {
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getIncludedCount()).isEqualTo(PARTITION_COUNT);
    assertThat(query.getResult().partialResults()).hasSize(1);
  }

  @Test
  void blockedPartitionDoesNotHoldBackTheOthers() {
    cluster.getReplicas(7).forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(7, 10_000)));
    cluster.simulation.runFor(ofMillis(10));
    assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(PARTITION_COUNT - 1);
  }

  @Test
  void partitionsThatOutlastTheDeadlineDoNotHoldBackTheOthers() {
    for (int nodeId : cluster.getReplicas(7)) {
      cluster.backends[nodeId].stepNanos = _ -> ofSeconds(10).toNanos();
    }
    assertThat(cluster.runQuery().getIncludedCount()).isBetween(60, PARTITION_COUNT - 1);
  }
}
