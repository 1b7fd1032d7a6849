package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.simulation.NetworkFaults;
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
 * The property {@code cohash.simulation.seedCount} sets the number of seeds with small partitions;
 * half as many have bucketed ones, and queries that often cannot read them all.
 */
class DispatchSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.simulation.seedCount", 300);
  private static final int FAULT_PERIOD_MILLIS = 4_000;

  @Test
  void promisesHoldUnderRandomFaults() {
    LongStream.range(0, SEED_COUNT + SEED_COUNT / 2)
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

    private final List<Long> faultTimesNanos = new ArrayList<>();
    private final int resultByteCount;
    private final boolean isBucketed;

    Run(long seed) {
      resultByteCount = seed % 4 == 0 ? 100_000 : 0;
      int[] nodeCounts = {2, 3, 5, 16, 50};
      int nodeCount = nodeCounts[(int) (seed % 5)];
      isBucketed = seed >= SEED_COUNT;
      int partitionCount = isBucketed ? 2 * Math.min(nodeCount, 16) : 100 + (int) (seed % 101);
      cluster =
          new SimulatedCluster(seed, isBucketed ? partitionCount / 2 : nodeCount, partitionCount);
      random = cluster.simulation.getRandom();
    }

    void runScenario() {
      long rowCount = random.nextBoolean() ? 1_000 : 300_000;
      long partitionNanos =
          random.nextLong(
              10_000, isBucketed ? 40_000_000 : 20_000 * cluster.nodes.length + 500_000);
      cluster.configureBackends(
          backend -> {
            backend.partitionRowCount = rowCount;
            backend.isBucketed = isBucketed;
            backend.resultByteCount = resultByteCount;
            backend.stepNanos = _ -> random.nextLong(2 * partitionNanos);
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
      fullQueries.add(submitQuery("analyst", 100));
      sampledQueries.add(submitQuery("other", 10));
    }

    private SimulatedQuery submitQuery(String user, double samplePercent) {
      return isBucketed
          ? cluster.submitBudgetedQuery(user, samplePercent, PARTITIONED_FRAGMENT, ofSeconds(3))
          : cluster.submitQuery(user, samplePercent, PARTITIONED_FRAGMENT);
    }

    private void injectFault() {
      int nodeId = random.nextInt(cluster.nodes.length);
      int partitionIndex = nodeId + cluster.nodes.length * random.nextInt(2);
      faultyNodes.set(nodeId);
      faultTimesNanos.add(cluster.simulation.getTimeNanos());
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
        case 5 -> {
          cluster.backends[nodeId].corruptPartitions.add(partitionIndex);
          // A query that waits for a core may notice the damage much later.
          faultTimesNanos.add(cluster.simulation.getTimeNanos() + ofSeconds(1).toNanos());
        }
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
        if (isBucketed && hasLateFault(query)) {
          assertThat(query.getIncludedCount()).isGreaterThanOrEqualTo(healthy.isEmpty() ? 0 : 1);
        } else {
          assertThat(lost.stream()).as("lost: %s", query.getResult().missingPartitions()).isEmpty();
        }
      }
      int minimumCount = Math.min(healthy.cardinality(), Math.ceilDiv(cluster.partitionCount, 100));
      for (SimulatedQuery query : sampledQueries) {
        assertThat(query.getIncludedCount()).isGreaterThanOrEqualTo(minimumCount);
      }
    }

    /** A query that runs until its deadline has no time to fail over from a late fault. */
    private boolean hasLateFault(SimulatedQuery query) {
      long earliestNanos = query.startNanos + ofSeconds(1).toNanos();
      return faultTimesNanos.stream()
          .anyMatch(timeNanos -> timeNanos > earliestNanos && timeNanos < query.endNanos);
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
      if (isBucketed) {
        cluster.configureBackends(backend -> backend.stepNanos = _ -> 1_000_000);
      }
      assertThat(cluster.runQuery().getIncludedShare(cluster.partitionCount)).isOne();
    }
  }
}
