package dev.cohash.coordinator.dispatch;

import static dev.cohash.coordinator.dispatch.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.rpc.simulation.NetworkFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random clusters under random faults. {@link SimulatedCluster} checks P1 and P3 after every event.
 * The property {@code cohash.simulation.seedCount} sets the number of seeds.
 */
class DispatchSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.simulation.seedCount", 300);
  private static final int FAULT_PERIOD_MILLIS = 4_000;

  @Test
  void promisesHoldUnderRandomFaults() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new Run(seed).runScenario();
              } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + " failed", failure);
              }
            });
  }

  private static final class Run {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final BitSet faultyNodes = new BitSet();
    private final List<SimulatedQuery> fullQueries = new ArrayList<>();
    private final List<SimulatedQuery> sampledQueries = new ArrayList<>();

    private final int resultByteCount;

    Run(long seed) {
      resultByteCount = seed % 4 == 0 ? 100_000 : 0;
      int[] nodeCounts = {2, 3, 5, 16, 50};
      cluster = new SimulatedCluster(seed, nodeCounts[(int) (seed % 5)], 100 + (int) (seed % 101));
      random = cluster.simulation.getRandom();
    }

    void runScenario() {
      long rowCount = random.nextBoolean() ? 1_000 : 300_000;
      long partitionNanos = random.nextLong(10_000, 20_000 * cluster.nodes.length + 500_000);
      cluster.configureBackends(
          backend -> {
            backend.partitionRowCount = rowCount;
            backend.resultByteCount = resultByteCount;
            backend.partitionNanos = _ -> random.nextLong(2 * partitionNanos);
          });
      boolean losesMessages = random.nextBoolean();
      cluster.simulation.setNetworkFaults(
          new NetworkFaults(
              losesMessages ? random.nextDouble(0.2) : 0,
              random.nextDouble(0.3),
              random.nextDouble(0.3),
              ofMillis(losesMessages ? 1_000 : 60)));
      for (int queryIndex = 0; queryIndex < 4; queryIndex++) {
        Duration start = ofMillis(random.nextInt(FAULT_PERIOD_MILLIS));
        cluster.simulation.scheduleTask(start, this::submitQueries);
        for (int faultIndex = random.nextInt(cluster.nodes.length / 4 + 2);
            faultIndex > 0;
            faultIndex--) {
          cluster.simulation.scheduleTask(
              start.plusMillis(random.nextInt(-50, 150)), this::injectFault);
        }
      }
      cluster.simulation.runFor(ofMillis(FAULT_PERIOD_MILLIS).plusSeconds(3));
      if (!losesMessages) {
        checkAvailability();
      }
      int sampleSize = Math.ceilDiv(cluster.partitionCount, 10);
      assertThat(sampledQueries).allMatch(query -> query.getIncludedCount() <= sampleSize);
      checkRecovery();
    }

    private void submitQueries() {
      fullQueries.add(cluster.submitQuery());
      sampledQueries.add(cluster.submitQuery("other", 10, PARTITIONED_FRAGMENT));
    }

    private void injectFault() {
      int nodeId = random.nextInt(cluster.nodes.length);
      int partitionIndex = nodeId + cluster.nodes.length * random.nextInt(2);
      faultyNodes.set(nodeId);
      Duration duration = ofMillis(random.nextInt(random.nextBoolean() ? 300 : 3_000));
      switch (random.nextInt(7)) {
        case 0, 1 -> {
          cluster.nodes[nodeId].pauseProcess();
          cluster.simulation.scheduleTask(duration, cluster.nodes[nodeId]::resumeProcess);
        }
        case 2 -> {
          cluster.nodes[nodeId].close();
          cluster.simulation.scheduleTask(duration, () -> cluster.startNode(nodeId));
        }
        case 3 -> cluster.injectDelays(nodeId, Map.of(partitionIndex, (int) duration.toMillis()));
        case 4 -> cluster.backends[nodeId].absentPartitions.add(partitionIndex);
        case 5 -> cluster.backends[nodeId].corruptPartitions.add(partitionIndex);
        default ->
            cluster.backends[nodeId].applyTimeNanos =
                cluster.simulation.getTimeNanos() + duration.toNanos();
      }
    }

    /** Every requested partition that has a replica without faults is included. */
    private void checkAvailability() {
      BitSet healthy = new BitSet();
      for (int partitionIndex = 0; partitionIndex < cluster.partitionCount; partitionIndex++) {
        healthy.set(
            partitionIndex,
            !cluster.getReplicas(partitionIndex).stream().allMatch(faultyNodes::get));
      }
      for (SimulatedQuery query : fullQueries) {
        BitSet lost = (BitSet) healthy.clone();
        lost.andNot(query.getResult().includedPartitions());
        lost.andNot(query.getMissing(MissingReason.SAMPLED));
        assertThat(lost.stream()).as("lost: %s", query.getResult().missingPartitions()).isEmpty();
      }
      int minimumCount = Math.min(healthy.cardinality(), Math.ceilDiv(cluster.partitionCount, 100));
      for (SimulatedQuery query : sampledQueries) {
        assertThat(query.getIncludedCount()).isGreaterThanOrEqualTo(minimumCount);
      }
    }

    /** Once the faults end, all work stops and the next query is exact. */
    private void checkRecovery() {
      cluster.simulation.setNetworkFaults(NetworkFaults.NONE);
      cluster.simulation.runFor(ofSeconds(3));
      IntStream.range(0, cluster.nodes.length)
          .forEach(nodeId -> cluster.injectDelays(nodeId, Map.of()));
      for (SimulatedBackend backend : cluster.backends) {
        backend.absentPartitions.clear();
        backend.corruptPartitions.clear();
      }
      cluster.simulation.runFor(ofMillis(10));
      assertThat(cluster.getRunningCount()).isZero();
      assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(cluster.partitionCount);
    }
  }
}
