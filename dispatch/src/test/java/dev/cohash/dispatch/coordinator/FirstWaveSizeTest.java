package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.protocol.Task;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answer of a query on 2 nodes and 200 partitions, of whose last wave no step ends. */
class FirstWaveSizeTest {
  private static final Duration DEADLINE = Duration.ofSeconds(15);

  private record Counts(int includedCount, int unsampledCount) {}

  @Test
  void readsThreePartitionsIfTheirStepsAreShort() {
    assertThat(collectCounts(Duration.ofMillis(10))).containsExactly(new Counts(3, 197));
  }

  @Test
  void endsWithTheMinimumAfterAQuarterOfItsRound() {
    assertThat(collectCounts(Duration.ofSeconds(2))).containsExactly(new Counts(2, 197));
  }

  @Test
  void requestsFurtherPartitionsIfItLacksTheMinimumAtHalfOfItsRound() {
    assertThat(collectCounts(Duration.ofSeconds(2), 1))
        .containsOnly(new Counts(3, 195), new Counts(2, 197));
  }

  /** Cold code differs from compiled code in its step time, and in the absence of measurements. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 300, 1000, 2000})
  void firstQueryOfAClusterRequestsThreePartitions(int stepMillis) {
    for (long seed = 0; seed < 20; seed++) {
      Counts counts =
          runQuery(new SimulatedCluster(seed, 2, 200), Duration.ofMillis(stepMillis), new int[0]);
      assertThat(counts).as("seed %d", seed).isIn(new Counts(3, 197), new Counts(2, 197));
    }
  }

  private static Set<Counts> collectCounts(Duration stepTime, int... slowNodeIds) {
    return LongStream.range(0, 20)
        .mapToObj(
            seed -> runQuery(new SimulatedCluster(seed, 2, 200).warmUp(), stepTime, slowNodeIds))
        .collect(Collectors.toSet());
  }

  /** The steps on {@code slowNodeIds} take ten times {@code stepTime}. */
  private static Counts runQuery(SimulatedCluster cluster, Duration stepTime, int[] slowNodeIds) {
    cluster.configureBackends(backend -> backend.stepNanos = task -> getStepNanos(task, stepTime));
    for (int nodeId : slowNodeIds) {
      cluster.backends[nodeId].costFactor = _ -> 10;
    }
    SimulatedQuery query =
        cluster.awaitQuery(cluster.queueQuery("analyst", 100, PARTITIONED_FRAGMENT, DEADLINE));
    return new Counts(
        query.getIncludedCount(), query.getMissing(MissingReason.SAMPLED).cardinality());
  }

  private static long getStepNanos(Task task, Duration firstWaveStepTime) {
    return (task.policy().goal().isSmallest() ? firstWaveStepTime : Duration.ofHours(1)).toNanos();
  }
}
