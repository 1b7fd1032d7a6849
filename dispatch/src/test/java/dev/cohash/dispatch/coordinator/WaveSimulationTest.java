package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.simulation.NetworkFaults;
import dev.cohash.simulation.SimulatedTransport;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Overload of the nodes and of the coordinator's 8 cores, with crashes, pauses and a faulty
 * network. The cluster checks P1 and the deadline after every event. The properties {@code
 * cohash.simulation.nodeCount} and {@code .seedCount} scale it.
 */
class WaveSimulationTest {
  private static final int NODE_COUNT = Integer.getInteger("cohash.simulation.nodeCount", 200);
  private static final int PARTITION_COUNT = 2 * NODE_COUNT;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("cohash.simulation.seedCount", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void burstOf1000IsAnswered(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    List<SimulatedQuery> queries = runArrivals(cluster, 1_000, 1);
    assertThat(queries).filteredOn(query -> !hasAnswer(query)).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void threeTimesTheCapacityKeepsTheRateOfUsefulAnswers(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    List<SimulatedQuery> queries = runArrivals(cluster, 60, 5);
    assertThat(queries).filteredOn(query -> !hasAnswer(query)).isEmpty();
    // The nodes complete 100 in that time, less 4 for the first waves.
    assertThat(queries.stream().filter(WaveSimulationTest::isUseful).count())
        .isGreaterThanOrEqualTo(90);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void pastTheGuaranteedRateQueriesAreAnsweredOrRefusedAtOnce(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    List<SimulatedQuery> queries = runArrivals(cluster, 2_000, 5);
    // The guaranteed burst is admitted whether or not this cluster can answer it.
    assertThat(queries.subList(1_300, queries.size()))
        .filteredOn(query -> !hasAnswer(query))
        .isNotEmpty()
        .filteredOn(query -> query.getLatency().toMillis() > 100)
        .isEmpty();
    assertThat(runArrivals(cluster, 5, 1)).allMatch(WaveSimulationTest::isUseful);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void burstOf300IsAnsweredOverGigabitLinks(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    cluster.simulation.setBandwidth(125_000_000);
    // A fragment of this size costs the nodes 20 times as much, so they complete 20 a second.
    cluster.setCapacity(400, 200_000);
    String text =
        cluster
            .simulation
            .getRandom()
            .ints(8_192, 0, 16)
            .mapToObj(Integer::toHexString)
            .collect(Collectors.joining());
    Fragment fragment =
        new Fragment(
            PARTITIONED_FRAGMENT.plan(),
            null,
            List.of(),
            List.of(Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(text)))));
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(3_000, ofMillis(100), index -> "user" + index, fragment);
    cluster.simulation.runFor(cluster.timeout.plusMillis(100));
    assertThat(queries).hasSizeGreaterThan(250).allMatch(WaveSimulationTest::hasAnswer);
  }

  /** Slow nodes answer pings, so only a sample from other cells can replace theirs. */
  @Test
  void firstWavesOfABurstAvoidSlowCells() {
    SimulatedCluster cluster = new SimulatedCluster(1, 440, 880, 1);
    cluster.setCapacity(20, 200_000);
    for (int cellIndex = 0; cellIndex < 2; cellIndex++) {
      for (int nodeId : cluster.state.placement().cells().get(cellIndex)) {
        cluster.backends[nodeId].stepNanos = _ -> ofSeconds(5).toNanos();
      }
    }
    cluster.usefulShare = 1;
    assertThat(runArrivals(cluster, 150, 1))
        .filteredOn(query -> query.getIncludedCount() < 9)
        .isEmpty();
  }

  /** The nodes complete 20 queries a second, and the coordinator 800 waves. */
  private static SimulatedCluster createCluster(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, NODE_COUNT, PARTITION_COUNT, 1);
    cluster.setCapacity(20, 200_000);
    cluster.warmUp();
    cluster.timeout = ofSeconds(3);
    cluster.usefulShare = 1;
    cluster.finalStageTime = ofMillis(10);
    cluster.simulation.setNetworkFaults(new NetworkFaults(0.001, 0.01, 0.01, ofMillis(50)));
    RandomGenerator random = cluster.simulation.getRandom();
    for (int index = 0; index < NODE_COUNT / 100; index++) {
      SimulatedTransport node = cluster.nodes[random.nextInt(NODE_COUNT)];
      cluster.simulation.scheduleTask(
          ofMillis(random.nextInt(1_000)), index % 2 == 0 ? node::pauseProcess : node::close);
    }
    return cluster;
  }

  private static List<SimulatedQuery> runArrivals(
      SimulatedCluster cluster, int queriesPerSecond, int seconds) {
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            queriesPerSecond,
            ofSeconds(seconds),
            index -> "user" + index % 300,
            PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(cluster.timeout.plusSeconds(seconds));
    return queries;
  }

  private static boolean hasAnswer(SimulatedQuery query) {
    return 100 * query.getIncludedCount() >= PARTITION_COUNT;
  }

  private static boolean isUseful(SimulatedQuery query) {
    return query.getIncludedCount() >= 0.98 * PARTITION_COUNT;
  }
}
