package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P3 under load: neither admission nor sampling refuses a query that 1% of partitions can answer.
 */
class AdmissionFaultTest {
  private static final int PARTITION_COUNT = 4_000;
  private static final int MIN_INCLUDED_COUNT = 40;
  private static final double PEAK_QUERIES_PER_SECOND = 5.6;

  /** Creates a cluster whose capacity is 20 queries a second. */
  private static SimulatedCluster createCluster(int nodeCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, nodeCount, PARTITION_COUNT);
    cluster.setCapacity(20, 20_000);
    return cluster.warmUp();
  }

  private static List<SimulatedQuery> runPeak(SimulatedCluster cluster, Duration duration) {
    List<SimulatedQuery> queries =
        cluster.scheduleQueries(
            PEAK_QUERIES_PER_SECOND, duration, _ -> "analyst", PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(duration);
    return queries;
  }

  private static void assertAnswered(SimulatedCluster cluster, List<SimulatedQuery> queries) {
    assertThat(queries.stream().map(cluster::awaitQuery).map(SimulatedQuery::getIncludedCount))
        .isNotEmpty()
        .allMatch(includedCount -> includedCount >= MIN_INCLUDED_COUNT);
  }

  private static void assertExact(SimulatedCluster cluster, List<SimulatedQuery> queries) {
    assertThat(queries.stream().map(cluster::awaitQuery).map(SimulatedQuery::getIncludedCount))
        .containsOnly(PARTITION_COUNT);
  }

  @Test
  void resumedCoordinatorAnswersItsBacklogAtFullThroughput() {
    SimulatedCluster cluster = createCluster(36);
    runPeak(cluster, ofSeconds(5));
    cluster.simulation.runFor(ofSeconds(1));
    DispatchedQuery interrupted = cluster.openQuery("analyst", 100);
    cluster.submitRound(interrupted, PARTITIONED_FRAGMENT, ofSeconds(60));
    cluster.simulation.runFor(ofMillis(25));
    cluster.coordinator.pauseProcess();
    cluster.simulation.runFor(ofSeconds(30));
    cluster.coordinator.resumeProcess();
    List<SimulatedQuery> backlog =
        IntStream.range(0, 55)
            .mapToObj(
                _ -> cluster.queueQuery("analyst", 100, PARTITIONED_FRAGMENT, cluster.timeout))
            .toList();
    assertAnswered(cluster, backlog);
    // The nodes can finish 27 whole queries by 60% of the timeout.
    assertThat(backlog.stream().mapToInt(SimulatedQuery::getIncludedCount).sum())
        .isGreaterThan(20 * PARTITION_COUNT);
  }

  @Test
  void answersAreExactAsSoonAsATotalOutageEnds() {
    SimulatedCluster cluster = createCluster(36);
    runPeak(cluster, ofSeconds(5));
    List.of(cluster.nodes).forEach(SimulatedTransport::pauseProcess);
    runPeak(cluster, ofSeconds(10));
    IntStream.range(0, 36).forEach(cluster::startNode);
    cluster.simulation.runFor(ofMillis(600));
    assertExact(cluster, runPeak(cluster, ofSeconds(5)));
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 1_000_000})
  void answersAreExactAsSoonAsSlowNodesRecover(int partitionRowCount) {
    SimulatedCluster cluster = createCluster(36);
    cluster.setCapacity(0.25, partitionRowCount);
    assertAnswered(cluster, runPeak(cluster, ofSeconds(10)));
    cluster.setCapacity(20, partitionRowCount);
    List<SimulatedQuery> burst =
        IntStream.range(0, 8)
            .mapToObj(
                _ -> cluster.queueQuery("analyst", 100, PARTITIONED_FRAGMENT, cluster.timeout))
            .toList();
    assertExact(cluster, burst);
  }

  @ParameterizedTest(name = "{0} queries on {1}% of partitions")
  @CsvSource({"400, 100, LATE", "40, 1, CUT_OFF"})
  void slowNodeInASmallSampleCausesNoRefusal(
      int queryCount, double samplePercent, MissingReason expectedReason) {
    SimulatedCluster cluster = createCluster(36);
    cluster.backends[5].stepNanos = _ -> ofSeconds(5).toNanos();
    List<SimulatedQuery> queries =
        IntStream.range(0, queryCount)
            .mapToObj(
                _ ->
                    cluster.queueQuery(
                        "analyst", samplePercent, PARTITIONED_FRAGMENT, cluster.timeout))
            .toList();
    assertAnswered(cluster, queries);
    assertThat(queries)
        .allMatch(query -> query.getIncludedCount() <= samplePercent * PARTITION_COUNT / 100)
        .anyMatch(
            query ->
                query.getMissing(expectedReason).stream()
                    .anyMatch(index -> cluster.getReplicas(index).contains(5)));
    assertThat(cluster.cutOffWaveCount).isPositive();
  }

  @Test
  void roundWithTooFewPartitionsContinuesPastItsOwnDeadline() {
    SimulatedCluster cluster = createCluster(36);
    cluster.configureBackends(backend -> backend.stepNanos = _ -> ofMillis(700).toNanos());
    long startNanos = cluster.simulation.getTimeNanos();
    CompletableFuture<FragmentResult> round =
        cluster
            .openQuery("analyst", 100, startNanos + ofSeconds(3).toNanos())
            .runFragment(PARTITIONED_FRAGMENT, startNanos + ofSeconds(1).toNanos());
    assertThat(cluster.simulation.runUntil(round::isDone, ofSeconds(2))).isTrue();
    assertThat(round.resultNow().includedPartitions().cardinality())
        .isGreaterThanOrEqualTo(MIN_INCLUDED_COUNT);
  }

  @ParameterizedTest(name = "{0} paused nodes")
  @CsvSource({"0, NODES COORDINATOR", "30, NONE COORDINATOR"})
  void reportsWhileAQueryWaitsOnlyForSilentNodes(int pausedCount, String expectedEvents) {
    SimulatedCluster cluster = createCluster(36);
    List.of(cluster.nodes).subList(0, pausedCount).forEach(SimulatedTransport::pauseProcess);
    List<String> events = new ArrayList<>();
    Demand demand =
        cluster.createDemand(
            "analyst",
            100,
            false,
            cluster.simulation.getTimeNanos() + Duration.ofHours(1).toNanos());
    DispatchedQuery query =
        cluster.dispatcher.openWave(
            cluster.state,
            demand,
            cluster.getScanSize(),
            new Wave.Last(1, OptionalDouble.empty()),
            new SamplePrefix(),
            activity -> events.add(activity.name()));

    cluster.awaitQuery(cluster.submitOnlyRound(query, PARTITIONED_FRAGMENT));

    assertThat(String.join(" ", events)).endsWith(expectedEvents);
    assertThat(events.contains("NONE")).isEqualTo(pausedCount > 0);
  }

  @Test
  void exactQueriesPastTheWindowWaitUntilOthersEnd() {
    SimulatedCluster cluster = createCluster(36);
    long deadlineNanos = cluster.simulation.getTimeNanos() + ofSeconds(60).toNanos();
    Demand demand = cluster.createDemand("analyst", 100, true, deadlineNanos);
    cluster.startedWaveCount = 0;
    List<SimulatedQuery> queries =
        IntStream.range(0, 30)
            .mapToObj(_ -> cluster.queueQuery(demand, PARTITIONED_FRAGMENT))
            .toList();
    cluster.simulation.runFor(ofMillis(5));
    assertThat(cluster.startedWaveCount).isEqualTo(12);
    cluster.simulation.runFor(ofSeconds(10));
    assertThat(cluster.startedWaveCount).isEqualTo(30);
    assertExact(cluster, queries);
  }

  /** Resumed nodes answer their queued pings late, which lengthens the silence timeouts. */
  @Test
  void repeatedMassPausesCauseNoRefusal() {
    SimulatedCluster cluster = new SimulatedCluster(1, 300, 600).warmUp();
    List<SimulatedTransport> nodes = new ArrayList<>(List.of(cluster.nodes));
    int[] survivorCounts = {297, 100, 8, 4};
    for (int tryIndex = 0;
        tryIndex < Integer.getInteger("cohash.simulation.tryCount", 60);
        tryIndex++) {
      while (cluster.runQuery().getIncludedCount() < cluster.partitionCount) {
        cluster.simulation.runFor(ofMillis(10));
      }
      Collections.shuffle(nodes, cluster.simulation.getRandom());
      List<SimulatedTransport> paused = nodes.subList(survivorCounts[tryIndex % 4], nodes.size());
      paused.forEach(SimulatedTransport::pauseProcess);
      SimulatedQuery query =
          cluster.submitBudgetedQuery("analyst", 100, PARTITIONED_FRAGMENT, ofSeconds(3));
      assertThat(cluster.awaitQuery(query).getIncludedCount())
          .as("partitions in try %d", tryIndex)
          .isGreaterThanOrEqualTo(cluster.partitionCount / 100);
      paused.forEach(SimulatedTransport::resumeProcess);
    }
  }

  /** The shorter timeout is that of the first of two rounds. */
  @ParameterizedTest(name = "{0} of 2,000 nodes left, timeout {1} ms")
  @CsvSource({"1000, 2250", "100, 1100", "11, 1100"})
  void firstQueriesAfterASilentMassFailureAreAnswered(int survivorCount, int timeoutMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, 2_000, PARTITION_COUNT);
    cluster.setCapacity(100, 2_000_000);
    cluster.warmUp().timeout = ofMillis(timeoutMillis);
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, 2_000).boxed().toList());
    Collections.shuffle(nodeIds, cluster.simulation.getRandom());
    Set<Integer> survivorIds = new HashSet<>(nodeIds.subList(0, survivorCount));
    List<SimulatedTransport> lostNodes =
        nodeIds.stream().skip(survivorCount).map(nodeId -> cluster.nodes[nodeId]).toList();
    int availableCount =
        (int)
            IntStream.range(0, PARTITION_COUNT)
                .filter(index -> !Collections.disjoint(cluster.getReplicas(index), survivorIds))
                .count();
    assertThat(availableCount).isGreaterThanOrEqualTo(MIN_INCLUDED_COUNT);

    lostNodes.forEach(SimulatedTransport::pauseProcess);
    SimulatedQuery sampled = cluster.submitQuery("analyst", 1, PARTITIONED_FRAGMENT);
    List<SimulatedQuery> queries = runPeak(cluster, ofSeconds(3));
    assertAnswered(cluster, List.of(sampled));
    assertThat(queries.stream().map(cluster::awaitQuery).map(SimulatedQuery::getIncludedCount))
        .containsOnly(availableCount);

    lostNodes.forEach(SimulatedTransport::resumeProcess);
    cluster.simulation.runFor(ofMillis(100));
    assertExact(cluster, runPeak(cluster, ofSeconds(1)));
  }
}
