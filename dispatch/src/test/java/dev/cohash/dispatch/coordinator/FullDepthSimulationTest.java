package dev.cohash.dispatch.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four nodes with two bucketed partitions each. Costs are core-seconds on each node. */
class FullDepthSimulationTest {
  private static final int PARTITION_COUNT = 8;
  private static final int MIN_UNIT_COUNT = 4;
  private static final Duration DEADLINE = ofSeconds(3);

  private final Map<Long, Long> bucketNanosByTask = new HashMap<>();
  private SimulatedCluster cluster = createCluster(8);

  private SimulatedCluster createCluster(int coreCount) {
    SimulatedCluster created = new SimulatedCluster(1, 4, PARTITION_COUNT, coreCount).warmUp();
    RandomGenerator random = created.simulation.getRandom();
    created.configureBackends(
        backend -> {
          backend.isBucketed = true;
          backend.stepNanos = task -> (long) (getBucketNanos(task) * random.nextDouble(0.8, 1.2));
        });
    return created;
  }

  private long getBucketNanos(Task task) {
    return bucketNanosByTask.computeIfAbsent(
        task.id(),
        _ ->
            (Long)
                Batch.fromBytes(OptimizedFragment.fromBytes(task.fragment()).inputs().getFirst())
                    .getValue(0, 0));
  }

  /** Returns a fragment that carries its cost as an input. */
  private static Fragment createFragment(double coreSeconds, boolean isAggregate) {
    PlanNode plan = SimulatedCluster.PARTITIONED_FRAGMENT.plan();
    long bucketNanos = (long) (coreSeconds * 1e9 / (2 * Buckets.COUNT));
    return new Fragment(
        plan,
        isAggregate ? new PlanNode.Aggregate(plan, List.of(), List.of()) : null,
        List.of(),
        List.of(Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(bucketNanos)))),
        MIN_UNIT_COUNT,
        List.of());
  }

  private SimulatedQuery submitQuery(String user, Fragment fragment, Duration deadline) {
    return cluster.submitBudgetedQuery(user, 100, fragment, deadline);
  }

  private SimulatedQuery runAggregate(double coreSeconds) {
    return cluster.awaitQuery(submitQuery("analyst", createFragment(coreSeconds, true), DEADLINE));
  }

  /** Runs Poisson arrivals, and then until all have ended. */
  private void runArrivals(double queriesPerSecond, int seconds, IntConsumer submitter) {
    RandomGenerator random = cluster.simulation.getRandom();
    int queryIndex = 0;
    for (double time = 0; time < seconds; time += random.nextExponential() / queriesPerSecond) {
      int index = queryIndex++;
      cluster.simulation.scheduleTask(
          Duration.ofNanos((long) (time * 1e9)), () -> submitter.accept(index));
    }
    cluster.simulation.runFor(DEADLINE.plusSeconds(seconds));
  }

  private static double getShare(SimulatedQuery query) {
    return query.getIncludedShare(PARTITION_COUNT);
  }

  private static double getExactShare(List<SimulatedQuery> queries) {
    return queries.stream().filter(query -> getShare(query) == 1).count() / (double) queries.size();
  }

  @Test
  void queryUsesAllCoresWithFewUnits() {
    SimulatedQuery query = runAggregate(8);
    assertThat(getShare(query)).isOne();
    assertThat(query.getLatency()).isLessThan(ofMillis(1_150));
    assertThat(query.getResult().units()).hasSizeBetween(32, 56);
  }

  @ParameterizedTest(name = "{0} cores")
  @ValueSource(ints = {2, 8})
  void heavyQueryReturnsItsFinishedBucketsEvenly(int coreCount) {
    cluster = createCluster(coreCount);
    SimulatedQuery query = runAggregate(5.0 * coreCount);
    // The round lasts 2.25 s, so 45% is possible.
    assertThat(getShare(query)).isBetween(0.37, 0.45);
    assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.LATE);
    assertThat(Arrays.stream(query.getResult().getBucketCounts(PARTITION_COUNT)))
        .allMatch(bucketCount -> bucketCount > 0.3 * Buckets.COUNT);
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      assertThat(query.getResult().units().stream().map(SamplingUnit::partitionIndex))
          .filteredOn(Integer.valueOf(partitionIndex)::equals)
          .hasSizeBetween(MIN_UNIT_COUNT, 3 * MIN_UNIT_COUNT);
    }
  }

  @Test
  void firstWaveOfALookupReadsAllBucketsOfItsPartition() {
    Variable key = new Variable(0, "id", DataType.BIGINT);
    Table table =
        new Table(
            0,
            "customers",
            List.of(new Column("id", DataType.BIGINT, false)),
            List.of(0),
            List.of(),
            new Distribution.Hashed(List.of(0)));
    PlanNode lookup =
        new PlanNode.Filter(
            new PlanNode.Scan(0, List.of(0), List.of(key)),
            Expressions.createComparison(ScalarFunction.EQUAL, key, Expressions.createBigint(7)));
    ClusterState state =
        new ClusterState(
            new Catalog(PARTITION_COUNT, List.of(table), List.of()),
            cluster.state.manifest(),
            cluster.state.placement(),
            cluster.state.nodes());
    long deadlineNanos = cluster.simulation.getTimeNanos() + DEADLINE.toNanos();
    CompletableFuture<FragmentResult> result =
        cluster
            .dispatcher
            .openWave(
                state,
                cluster.createDemand("analyst", 100, false, deadlineNanos),
                cluster.getScanSize(),
                new Wave.First(true, false),
                new SamplePrefix(),
                _ -> {})
            .runFragment(
                new Fragment(
                    new PlanNode.ForEachPartition(lookup, List.of()),
                    null,
                    List.of(table),
                    createFragment(0.01, false).inputs()),
                deadlineNanos);
    cluster.simulation.runFor(DEADLINE);
    assertThat(result.resultNow().getCompletePartitions().cardinality()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void largeResultStopsEarlier() {
    cluster.configureBackends(backend -> backend.resultByteCount = 2 << 20);
    SimulatedQuery query =
        cluster.awaitQuery(submitQuery("a", createFragment(40, false), DEADLINE));
    assertThat(getShare(query)).isBetween(0.15, 0.35);
    assertThat(query.getLatency()).isLessThan(ofMillis(1_800));
  }

  @Test
  void countsEachAbandonedBucket() {
    cluster.configureBackends(
        backend -> backend.runawaySteps.addAll(List.of(new Step(5, 77), new Step(5, 78))));
    assertThat(
            runAggregate(2).getResult().units().stream()
                .mapToInt(SamplingUnit::abandonedBucketCount)
                .sum())
        .isEqualTo(2);
  }

  @Test
  void runawayBucketIsAbandonedAndReported() {
    cluster.configureBackends(backend -> backend.runawaySteps.add(new Step(5, 77)));
    SimulatedQuery query = runAggregate(2);
    assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.CUT_OFF);
    assertThat(query.getMissing(MissingReason.CUT_OFF).stream()).containsExactly(5);
    assertThat(query.getResult().getBucketCounts(PARTITION_COUNT)[5]).isBetween(64, 127);
    cluster.simulation.runFor(ofMillis(30));
    assertThat(cluster.getRunningCount()).isZero();
  }

  @Test
  void survivorsDoubledWorkCostsBucketsAndNoPartition() {
    cluster.nodes[2].close();
    SimulatedQuery query = runAggregate(14);
    assertThat(query.getIncludedCount()).isEqualTo(PARTITION_COUNT);
    assertThat(getShare(query)).isBetween(0.7, 0.99);
  }

  @Test
  void hedgesOfOneSlowReplicaDoNotExhaustTheBudget() {
    cluster.injectDelays(1, Map.of(1, 10_000));
    List<SimulatedQuery> queries = new ArrayList<>();
    runArrivals(5, 40, _ -> queries.add(submitQuery("a", createFragment(0.5, true), DEADLINE)));
    assertThat(getExactShare(queries)).isOne();
  }

  /** The offered load is 110% of the cores, and 165% on the survivors of a failure. */
  @ParameterizedTest(name = "{0} users, node down: {1}")
  @CsvSource({"1, false", "300, false", "1, true", "300, true"})
  void overloadSamplesAggregatesAndCompletesListings(int userCount, boolean isNodeDown) {
    if (isNodeDown) {
      cluster.nodes[2].close();
    }
    RandomGenerator random = cluster.simulation.getRandom();
    List<SimulatedQuery> aggregates = new ArrayList<>();
    List<SimulatedQuery> listings = new ArrayList<>();
    runArrivals(
        5.6,
        60,
        index -> {
          boolean isAggregate = random.nextInt(5) > 0;
          double coreSeconds =
              Math.clamp(Math.exp(random.nextGaussian()), 0.1, isAggregate ? 20 : 5);
          (isAggregate ? aggregates : listings)
              .add(
                  submitQuery(
                      "user" + index % userCount,
                      createFragment(coreSeconds, isAggregate),
                      DEADLINE));
        });
    System.out.printf(
        "exact: %.3f of the aggregates, %.3f of the listings; smallest sample %.3f%n",
        getExactShare(aggregates),
        getExactShare(listings),
        aggregates.stream().mapToDouble(FullDepthSimulationTest::getShare).min().orElseThrow());
    assertThat(getExactShare(listings)).isGreaterThan(0.97);
    assertThat(getExactShare(aggregates)).isGreaterThan(isNodeDown ? 0.6 : 0.8);
    assertThat(aggregates)
        .allMatch(query -> getShare(query) >= SchedulingPolicy.SAMPLE_FRACTION)
        .allMatch(query -> query.getMissing(MissingReason.CUT_OFF).isEmpty());
  }

  @Test
  void burstOf300IsAnsweredAndExactAnswersFollow() {
    List<SimulatedQuery> burst =
        IntStream.range(0, 300)
            .mapToObj(index -> submitQuery("user" + index, createFragment(2, true), DEADLINE))
            .toList();
    cluster.simulation.runFor(DEADLINE);
    assertThat(burst).allMatch(query -> getShare(query) >= 0.01);
    assertThat(getShare(runAggregate(2))).isOne();
  }

  @Test
  void tenTimesTheCapacityIsAnsweredFromSamples() {
    List<SimulatedQuery> queries = new ArrayList<>();
    runArrivals(40, 8, _ -> queries.add(submitQuery("a", createFragment(2, true), DEADLINE)));
    assertThat(queries).allMatch(query -> getShare(query) >= SchedulingPolicy.SAMPLE_FRACTION);
  }

  /** No bucket of a runaway query finishes. */
  @ParameterizedTest
  @ValueSource(strings = {"heavy", "analyst"})
  void runawayQueriesLeaveOthersTheirShare(String runawayUser) {
    IntStream.range(0, 20)
        .forEach(_ -> submitQuery(runawayUser, createFragment(1e6, true), ofSeconds(60)));
    cluster.simulation.runFor(ofSeconds(runawayUser.equals("heavy") ? 0 : 6));
    List<SimulatedQuery> queries = new ArrayList<>();
    runArrivals(
        3, 20, _ -> queries.add(submitQuery("analyst", createFragment(0.5, true), DEADLINE)));
    assertThat(getExactShare(queries)).isOne();
  }

  @Test
  void longQueryGetsItsShareBesideAnOverloadOfShortOnes() {
    SimulatedQuery longQuery = submitQuery("batch", createFragment(40, true), ofSeconds(60));
    runArrivals(10, 20, _ -> submitQuery("analyst", createFragment(1, false), DEADLINE));
    assertThat(getShare(longQuery)).isOne();
    assertThat(longQuery.getLatency()).isLessThan(ofSeconds(14));
  }

  @Test
  void laterRoundReadsAVersionThatTheStoreHasDropped() {
    DispatchedQuery runner = cluster.openQuery("analyst", 100);
    cluster.awaitQuery(
        cluster.submitRound(runner, createFragment(100, true), Duration.ofMinutes(10)));
    cluster.configureBackends(
        backend -> IntStream.range(-1, PARTITION_COUNT).forEach(backend.absentPartitions::add));
    SimulatedQuery second =
        cluster.submitRound(runner, createFragment(1, true), Duration.ofMinutes(10));
    assertThat(getShare(cluster.awaitQuery(second))).isOne();
  }
}
