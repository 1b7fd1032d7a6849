package dev.cohash.dispatch.coordinator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The faults and arrival rate of the peak scenario, in simulated time. The properties {@code
 * cohash.simulation.nodeCount}, {@code .seconds} and {@code .partitionMicros} scale it.
 */
class PeakSimulationTest {
  private static final int NODE_COUNT = Integer.getInteger("cohash.simulation.nodeCount", 200);
  private static final int SECONDS = Integer.getInteger("cohash.simulation.seconds", 50);
  private static final long PARTITION_MICROS =
      Long.getLong("cohash.simulation.partitionMicros", 2_000);
  private static final int PARTITION_COUNT = 4_000;
  private static final double QUERIES_PER_SECOND = 20_000 / 3_600.0;

  private record Replica(int nodeId, int partitionIndex) {}

  private final SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, PARTITION_COUNT);
  private final RandomGenerator random = cluster.simulation.getRandom();
  private final Set<Integer> downNodeIds = new HashSet<>();
  private final Set<Replica> slowReplicas = new HashSet<>();
  private final List<SimulatedQuery> queries = new ArrayList<>();
  private final Set<SimulatedQuery> unhealthyQueries = new HashSet<>();

  @Test
  void meetsTheTargetsForHedging() {
    cluster.configureBackends(
        backend ->
            backend.stepNanos =
                _ -> (long) (PARTITION_MICROS * 1_000 * Math.exp(0.3 * random.nextGaussian())));
    cluster.warmUp();
    for (int second = 0; second < SECONDS; second += 5) {
      boolean changesDownNodes = second % 45 == 0;
      cluster.simulation.scheduleTask(ofSeconds(second), () -> changeFaults(changesDownNodes));
    }
    for (double time = 0.01;
        time < SECONDS;
        time += random.nextExponential() / QUERIES_PER_SECOND) {
      cluster.simulation.scheduleTask(
          Duration.ofNanos((long) (time * 1e9)),
          () -> {
            queries.add(cluster.submitQuery());
            markUnhealthyQueries();
          });
    }
    cluster.simulation.runFor(ofSeconds(SECONDS + 3));

    List<SimulatedQuery> healthy =
        queries.stream().filter(query -> !unhealthyQueries.contains(query)).toList();
    double exactShare =
        healthy.stream().filter(query -> query.getIncludedCount() == PARTITION_COUNT).count()
            / (double) healthy.size();
    Map<Integer, Double> latencyMillis =
        Quantiles.percentiles()
            .indexes(50, 99)
            .compute(healthy.stream().map(query -> query.getLatency().toMillis()).toList());
    double executionRatio =
        queries.stream().mapToInt(query -> query.getResult().executionCount()).sum()
            / (double) (queries.size() * PARTITION_COUNT);
    System.out.printf(
        "%d queries, %d healthy: %.4f exact, latency %s ms; %.4f executions per partition%n",
        queries.size(), healthy.size(), exactShare, latencyMillis, executionRatio);
    assertThat(exactShare).isGreaterThanOrEqualTo(0.99);
    assertThat(latencyMillis.get(99)).isLessThan(1_000);
    assertThat(executionRatio).isLessThanOrEqualTo(1.05);
  }

  private void changeFaults(boolean changesDownNodes) {
    if (changesDownNodes) {
      changeDownNodes();
    }
    Map<Integer, Map<Integer, Integer>> delaysByNode = new HashMap<>();
    slowReplicas.forEach(replica -> delaysByNode.put(replica.nodeId(), new HashMap<>()));
    slowReplicas.clear();
    while (slowReplicas.size() < 2 * PARTITION_COUNT * 0.002) {
      int partitionIndex = random.nextInt(PARTITION_COUNT);
      int nodeId = cluster.getReplicas(partitionIndex).get(random.nextInt(2));
      slowReplicas.add(new Replica(nodeId, partitionIndex));
      delaysByNode
          .computeIfAbsent(nodeId, _ -> new HashMap<>())
          .put(partitionIndex, random.nextInt(1_000, 10_001));
    }
    delaysByNode.forEach(cluster::injectDelays);
    markUnhealthyQueries();
  }

  private void changeDownNodes() {
    for (int nodeId : downNodeIds) {
      if (cluster.nodes[nodeId].isClosed()) {
        cluster.startNode(nodeId);
      } else {
        cluster.nodes[nodeId].resumeProcess();
      }
    }
    downNodeIds.clear();
    while (downNodeIds.size() < NODE_COUNT / 100) {
      int nodeId = random.nextInt(NODE_COUNT);
      if (downNodeIds.add(nodeId) && downNodeIds.size() % 2 == 0) {
        cluster.nodes[nodeId].close();
      } else {
        cluster.nodes[nodeId].pauseProcess();
      }
    }
  }

  /** Marks the running queries if some partition now has no replica without a fault. */
  private void markUnhealthyQueries() {
    if (IntStream.range(0, PARTITION_COUNT).anyMatch(this::lacksHealthyReplica)) {
      queries.stream().filter(query -> !query.future.isDone()).forEach(unhealthyQueries::add);
    }
  }

  private boolean lacksHealthyReplica(int partitionIndex) {
    return cluster.getReplicas(partitionIndex).stream()
        .allMatch(
            nodeId ->
                downNodeIds.contains(nodeId)
                    || slowReplicas.contains(new Replica(nodeId, partitionIndex)));
  }
}
