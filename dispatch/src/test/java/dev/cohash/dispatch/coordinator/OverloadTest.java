package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.HEAVY_FRAGMENT;
import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open-loop arrivals on a simulated cluster of known capacity. */
class OverloadTest {
  private static final int NODE_COUNT = 16;
  private static final int PARTITION_COUNT = 800;

  private final SimulatedCluster cluster = new SimulatedCluster(1, NODE_COUNT, PARTITION_COUNT);

  private void setCapacity(double queriesPerSecond) {
    cluster.setCapacity(queriesPerSecond, 200_000);
    cluster.warmUp();
  }

  private static double getIncludedShare(List<SimulatedQuery> queries) {
    return queries.stream().mapToInt(SimulatedQuery::getIncludedCount).average().orElseThrow()
        / PARTITION_COUNT;
  }

  /** Every query has {@code minShare}, and lacks only partitions that no node had started. */
  private static void assertUnbiasedAnswers(List<SimulatedQuery> queries, double minShare) {
    assertThat(queries)
        .allMatch(query -> query.getIncludedCount() >= minShare * PARTITION_COUNT)
        .allMatch(query -> query.getMissing(MissingReason.CUT_OFF).isEmpty())
        .allMatch(query -> query.getMissing(MissingReason.DOWN).isEmpty());
  }

  @ParameterizedTest(name = "capacity {0}/s, {1}/s for {2} s from {3} users")
  @CsvSource({
    "10, 150, 2, 300",
    "10, 150, 2, 1",
    "10, 100, 8, 1",
    "10, 100, 8, 300",
    "2, 20, 30, 20"
  })
  void overloadShrinksSamples(int capacity, int rate, int seconds, int userCount) {
    setCapacity(capacity);
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            rate, ofSeconds(seconds), index -> "user" + index % userCount, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(seconds + 3));
    double share = getIncludedShare(queries);
    assertUnbiasedAnswers(queries, capacity / 3.0 / rate);
    assertThat(share).isGreaterThan(0.8 * capacity / rate);
    assertThat(cluster.getExecutionCount())
        .isLessThanOrEqualTo((int) (1.05 * share * PARTITION_COUNT * queries.size()));
    assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(PARTITION_COUNT);
  }

  /** Nodes stop by time, which must not favor the partitions that have little data. */
  @ParameterizedTest(name = "{0} queries a second")
  @CsvSource({"4", "20"})
  void inclusionUnderOverloadIsIndependentOfAPartitionsCost(int rate) {
    BitSet expensive = new BitSet();
    cluster
        .simulation
        .getRandom()
        .ints(0, PARTITION_COUNT)
        .distinct()
        .limit(PARTITION_COUNT / 2)
        .forEach(expensive::set);
    setCapacity(5);
    cluster.configureBackends(
        backend -> backend.costFactor = index -> expensive.get(index) ? 4 : 1);
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            rate, ofSeconds(20), index -> "user" + index % 20, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(23));
    double expensiveShare =
        queries.stream()
            .flatMapToInt(query -> query.getResult().includedPartitions().stream())
            .map(index -> expensive.get(index) ? 1 : 0)
            .average()
            .orElseThrow();
    assertThat(queries).anyMatch(query -> !query.getMissing(MissingReason.LATE).isEmpty());
    assertThat(expensiveShare).isBetween(0.485, 0.515);
  }

  @ParameterizedTest(name = "{0} partitions")
  @CsvSource({"20", "40"})
  void smallSampleUsesFourNodesAndCoversAllEvenly(int sampleSize) {
    int[] selectionCounts = new int[PARTITION_COUNT];
    for (int sampleIndex = 0; sampleIndex < 160_000 / sampleSize; sampleIndex++) {
      int[] indexes =
          PlannedSample.drawByNode(
                  cluster.health.getTopology(cluster.state),
                  sampleSize,
                  WaveSample.DEFAULT_BLOCK_COUNT,
                  PartitionSet.EMPTY,
                  cluster.simulation.getRandom())
              .getPartitions()
              .toIndexes();
      assertThat(Arrays.stream(indexes).map(index -> index % NODE_COUNT).distinct()).hasSize(4);
      Arrays.stream(indexes).forEach(index -> selectionCounts[index]++);
    }
    assertThat(Arrays.stream(selectionCounts)).allMatch(count -> count > 130 && count < 270);
  }

  @Test
  void firstWaveOnManyNodesUsesFourCells() {
    SimulatedCluster large = new SimulatedCluster(1, 2_000, 4_000);
    Topology topology = large.health.getTopology(large.state);
    PartitionSet sample =
        PlannedSample.drawByNode(
                topology,
                60,
                WaveSample.DEFAULT_BLOCK_COUNT,
                PartitionSet.EMPTY,
                large.simulation.getRandom())
            .getPartitions();
    assertThat(topology.getCells())
        .map(cell -> cell.partitions().intersectWith(sample).getCount())
        .filteredOn(count -> count > 0)
        .containsExactly(15, 15, 15, 15);
  }

  @Test
  void loadBelowCapacityIsNeverSampled() {
    setCapacity(20);
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(14, ofSeconds(30), _ -> "analyst", PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(33));
    assertThat(getIncludedShare(queries)).isEqualTo(1.0);
  }

  /** One query in twelve is heavy, in its execution or in its merges. */
  @ParameterizedTest(name = "merges take {1} ms")
  @CsvSource({"40, 0", "200, 900"})
  void heavyQueriesBelowCapacityCauseNoSampling(int lightQueriesPerSecond, int mergeMillis) {
    setCapacity(lightQueriesPerSecond);
    cluster.configureBackends(
        backend -> {
          backend.partitionRowCount = 1_000;
          backend.mergeNanos =
              task -> task.fragment().length > 1_000 ? mergeMillis * 1_000_000L : 0;
        });
    List<SimulatedQuery> heavy =
        cluster.scheduleQueries(5.6 / 12, ofSeconds(100), _ -> "analyst", HEAVY_FRAGMENT);
    List<SimulatedQuery> light =
        cluster.scheduleQueries(
            5.6 * 11 / 12, ofSeconds(100), _ -> "analyst", PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(103));
    assertThat(light).allMatch(query -> query.getIncludedCount() == PARTITION_COUNT);
    assertThat(getIncludedShare(heavy)).isGreaterThan(0.97);
  }

  @Test
  void oneSlowNodeDoesNotShrinkSamples() {
    setCapacity(40);
    cluster.backends[5].partitionRowCount = 1_000;
    cluster.backends[5].stepNanos = _ -> Duration.ofMillis(25).toNanos();
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(4, ofSeconds(60), _ -> "analyst", PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(63));
    assertThat(queries).allMatch(query -> query.getMissing(MissingReason.SAMPLED).isEmpty());
  }

  @Test
  void exactQueriesAtTenTimesCapacityStillCompleteAtCapacity() {
    setCapacity(10);
    List<SimulatedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      long deadlineNanos = cluster.simulation.getTimeNanos() + cluster.timeout.toNanos();
      queries.add(
          cluster.queueQuery(
              cluster.createDemand("a", 100, true, deadlineNanos), PARTITIONED_FRAGMENT));
      cluster.simulation.runFor(Duration.ofMillis(10));
    }
    cluster.simulation.runFor(ofSeconds(3));
    assertThat(queries.stream().filter(query -> query.getIncludedCount() == PARTITION_COUNT))
        .hasSizeGreaterThan(50);
  }

  /** An overloaded coordinator asks for these samples, of which the nodes finish 80 a second. */
  @ParameterizedTest(name = "{0} queries, {1} ms apart, from {2} users")
  @CsvSource({"400, 14, 1", "400, 14, 300", "180, 0, 1", "180, 0, 300"})
  void answersEverySmallestSampleWithinCapacity(int queryCount, int intervalMillis, int userCount) {
    setCapacity(1);
    List<SimulatedQuery> queries = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      queries.add(
          cluster.queueQuery("user" + index % userCount, 1.25, PARTITIONED_FRAGMENT, ofSeconds(3)));
      cluster.simulation.runFor(Duration.ofMillis(intervalMillis));
    }
    cluster.simulation.runFor(ofSeconds(3));
    assertThat(
            queries.stream()
                .filter(query -> query.getIncludedCount() < PARTITION_COUNT / 100)
                .count())
        .as("refusals")
        .isZero();
  }

  @Test
  void smallestSamplesBeyondCapacityStillCompleteAtCapacity() {
    setCapacity(1);
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            200, ofSeconds(10), index -> "user" + index % 300, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(13));
    // The nodes can finish 80 smallest samples a second.
    assertThat(queries.stream().filter(query -> query.getIncludedCount() >= PARTITION_COUNT / 100))
        .hasSizeGreaterThan(600);
  }

  /** At these rates the nodes are overloaded, but the admission queue stays short. */
  @ParameterizedTest(name = "{0} heavy queries a second")
  @CsvSource({"3", "5", "7"})
  void heavyUserWithShortQueueNeitherSamplesNorDelaysOthers(int heavyQueriesPerSecond) {
    setCapacity(20);
    List<SimulatedQuery> heavy =
        cluster.scheduleQueries(heavyQueriesPerSecond, ofSeconds(15), _ -> "heavy", HEAVY_FRAGMENT);
    List<SimulatedQuery> light =
        cluster.scheduleQueries(2, ofSeconds(15), index -> "light" + index, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(18));
    assertThat(getIncludedShare(light)).isEqualTo(1.0);
    double meanLatencyNanos =
        light.stream()
            .mapToLong(query -> query.endNanos - query.startNanos)
            .average()
            .orElseThrow();
    assertThat(meanLatencyNanos).isLessThan(450e6);
    assertUnbiasedAnswers(heavy, SchedulingPolicy.SAMPLE_FRACTION);
  }

  @Test
  void heavyUserDoesNotStarveOthers() {
    setCapacity(20);
    List<SimulatedQuery> heavy =
        cluster.scheduleQueries(10, ofSeconds(40), _ -> "heavy", HEAVY_FRAGMENT);
    List<SimulatedQuery> light =
        cluster.scheduleQueries(
            2, ofSeconds(40), index -> "light" + index % 3, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofSeconds(43));
    assertThat(getIncludedShare(light)).isGreaterThan(0.9);
    assertThat(getIncludedShare(heavy)).isBetween(0.05, 0.15);
  }
}
