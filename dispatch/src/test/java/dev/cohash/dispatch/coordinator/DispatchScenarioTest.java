package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static dev.cohash.dispatch.coordinator.SimulatedCluster.REPLICATED_FRAGMENT;
import static dev.cohash.dispatch.coordinator.SimulatedCluster.TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.dispatch.wave.Wave;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault at a time. All durations are simulated, so they do not depend on the machine. */
class DispatchScenarioTest {
  private static final int PARTITION_COUNT = 4_000;

  private static SimulatedCluster createCluster(int nodeCount) {
    return new SimulatedCluster(nodeCount, nodeCount, PARTITION_COUNT).warmUp();
  }

  private static void assertExact(SimulatedQuery query, Duration maxLatency) {
    assertThat(query.getIncludedCount()).isEqualTo(PARTITION_COUNT);
    assertThat(query.getLatency()).isLessThan(maxLatency);
  }

  private static SqlState getSqlState(SimulatedQuery query) {
    return ((SqlException) query.future.exceptionNow()).getSqlState();
  }

  @Test
  void executesEachPartitionOnceWithBalancedLoad() {
    SimulatedCluster cluster = createCluster(16);
    SimulatedQuery query = cluster.runQuery();
    assertExact(query, ofMillis(15));
    assertThat(query.getResult().executionCount()).isEqualTo(PARTITION_COUNT);
    assertThat(cluster.backends).allMatch(backend -> backend.executedStepCount == 250);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 16, 200})
  void pausedNodeAddsAtMost300Millis(int nodeCount) {
    for (int nodeId : new int[] {0, 1, nodeCount - 1}) {
      SimulatedCluster cluster = createCluster(nodeCount);
      Duration baseline = cluster.runQuery().getLatency();
      cluster.nodes[nodeId].pauseProcess();
      SimulatedQuery[] queries = {
        cluster.submitQuery(), cluster.submitQuery(), cluster.submitQuery()
      };
      for (SimulatedQuery query : queries) {
        assertExact(cluster.awaitQuery(query), baseline.multipliedBy(3).plusMillis(300));
      }
      cluster.simulation.runFor(ofSeconds(3));
      assertExact(cluster.runQuery(), baseline.multipliedBy(2).plusMillis(5));
      assertThat(cluster.health.isUp(nodeId)).isFalse();
    }
  }

  /** Returns a fragment of 20 MB. */
  private static Fragment createLargeFragment() {
    long[] values = new SplittableRandom(1).longs(2_500_000).toArray();
    Batch broadcast =
        new Batch(List.of(DataType.BIGINT), List.of(new LongVector(values, null)), values.length);
    return new Fragment(
        SimulatedCluster.PARTITIONED_FRAGMENT.plan(), null, List.of(), List.of(broadcast));
  }

  @Test
  void sendsNoFragmentThatCannotArriveInTime() {
    SimulatedCluster cluster = createCluster(4);
    SimulatedQuery query =
        cluster.submitBudgetedQuery("analyst", 100, createLargeFragment(), ofMillis(300));
    assertThat(getSqlState(cluster.awaitQuery(query))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(cluster.getExecutionCount()).isZero();
  }

  /** The fragment takes 400 ms, which is past the last round's end but before the deadline. */
  @Test
  void sendsNoBroadcastThatCannotArriveBeforeTheLastRoundEnds() {
    SimulatedCluster cluster = createCluster(4);
    Fragment broadcast = createLargeFragment();
    long deadlineNanos = cluster.simulation.getTimeNanos() + ofMillis(500).toNanos();
    DispatchedQuery requested = cluster.openQuery("analyst", 100, deadlineNanos);
    DispatchedQuery smallest =
        cluster.openWave(
            cluster.createDemand("analyst", 1.25, false, deadlineNanos),
            new Wave.First(false, true));
    for (DispatchedQuery query : List.of(requested, smallest)) {
      cluster.awaitQuery(
          cluster.submitRound(query, SimulatedCluster.PARTITIONED_FRAGMENT, ofMillis(100)));
    }

    assertThat(requested.runFragment(broadcast, deadlineNanos).exceptionNow())
        .hasMessageContaining("cannot reach the nodes");
    assertThat(smallest.runFragment(broadcast, deadlineNanos)).isNotDone();
    List.of(requested, smallest).forEach(DispatchedQuery::close);
  }

  @Test
  void waitsForTheDeliveryOfALargeFragmentAndThenFailsOver() {
    Fragment fragment = createLargeFragment();
    SimulatedCluster cluster = createCluster(4);

    cluster.nodes[3].pauseProcess();
    SimulatedQuery query = cluster.submitQuery("analyst", 100, fragment);
    cluster.simulation.runFor(ofMillis(320));
    cluster.nodes[3].resumeProcess();
    assertExact(cluster.awaitQuery(query), ofSeconds(1));
    assertThat(cluster.backends[3].executedStepCount).isPositive();
    assertThat(cluster.getExecutionCount()).isEqualTo(cluster.partitionCount);

    cluster.nodes[3].pauseProcess();
    assertExact(cluster.awaitQuery(cluster.submitQuery("analyst", 100, fragment)), ofMillis(1_500));
  }

  @Test
  void aggregatorFailureRecomputesOnlyItsOwnPartitions() {
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      SimulatedCluster cluster = createCluster(16);
      SimulatedQuery query = cluster.submitQuery();
      cluster.simulation.runFor(ofMillis(3));
      cluster.nodes[nodeId].pauseProcess();
      assertExact(cluster.awaitQuery(query), ofMillis(300));
      assertThat(cluster.backends[nodeId].executedStepCount).isBetween(1, 250);
      assertThat(cluster.getExecutionCount() - cluster.backends[nodeId].executedStepCount)
          .isEqualTo(PARTITION_COUNT);
    }
  }

  @Test
  void oneSurvivorAnswersWithAllItsReplicas() {
    SimulatedCluster cluster = createCluster(16);
    IntStream.range(0, 15).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    long expectedCount =
        IntStream.range(0, PARTITION_COUNT)
            .filter(partitionIndex -> cluster.getReplicas(partitionIndex).contains(15))
            .count();
    SimulatedQuery first = cluster.runQuery();
    assertThat(first.getIncludedCount()).isEqualTo(expectedCount);
    assertThat(first.getResult().missingPartitions()).containsOnlyKeys(MissingReason.DOWN);
    assertThat(first.getLatency()).isLessThan(ofMillis(1_500));
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(cluster.runQuery().getLatency()).isLessThan(ofMillis(120));

    IntStream.range(0, 15).forEach(nodeId -> cluster.nodes[nodeId].resumeProcess());
    assertExact(cluster.runQuery(), ofMillis(100));
  }

  @Test
  void includesNothingWhenAllNodesArePausedAndEverythingOnceTheyRestart() {
    SimulatedCluster cluster = createCluster(16);
    IntStream.range(0, 16).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getMissing(MissingReason.DOWN).cardinality()).isEqualTo(PARTITION_COUNT);
    assertThat(query.getLatency()).isLessThan(ofMillis(1_500));
    IntStream.range(0, 16).forEach(nodeId -> cluster.nodes[nodeId].close());
    cluster.simulation.runFor(ofMillis(5_500));
    IntStream.range(0, 16).forEach(cluster::startNode);
    assertExact(cluster.runQuery(), ofMillis(100));
  }

  @Test
  void findsTheSurvivorsAfter99PercentOfNodesStop() {
    SimulatedCluster cluster = createCluster(2_000);
    IntStream.range(0, 2_000)
        .filter(nodeId -> nodeId % 101 != 100)
        .forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    long expectedCount =
        IntStream.range(0, PARTITION_COUNT)
            .filter(index -> cluster.getReplicas(index).stream().anyMatch(id -> id % 101 == 100))
            .count();
    SimulatedQuery sampled = cluster.submitQuery("analyst", 1, PARTITIONED_FRAGMENT);
    assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(expectedCount);
    assertThat(cluster.awaitQuery(sampled).getIncludedCount()).isGreaterThanOrEqualTo(40);
  }

  @Test
  void hedgesOnlyTheStalledPartition() {
    SimulatedCluster cluster = createCluster(16);
    cluster.configureBackends(backend -> backend.stepNanos = _ -> 80_000);
    cluster.injectDelays(5, Map.of(5, 10_000));
    cluster.simulation.runFor(ofMillis(1));
    SimulatedQuery query = cluster.runQuery();
    assertExact(query, ofMillis(30));
    assertThat(query.getResult().hedgeCount()).isOne();
    assertThat(cluster.getExecutionCount()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void partitionStalledOnBothReplicasHoldsBackNoOther() {
    SimulatedCluster cluster = createCluster(16);
    cluster.getReplicas(5).forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(5, 10_000)));
    cluster.simulation.runFor(ofMillis(1));
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getIncludedCount()).isEqualTo(PARTITION_COUNT - 1);
    assertThat(query.getMissing(MissingReason.LATE).stream()).containsExactly(5);
    assertThat(query.getLatency()).isLessThan(ofSeconds(2));
  }

  @Test
  void hedgesAnExecutionThatHangs() {
    SimulatedCluster cluster = createCluster(16);
    cluster.backends[5].hangingPartitions.add(5);
    assertExact(cluster.runQuery(), ofMillis(700));
    cluster.simulation.runFor(ofMillis(50));
    assertThat(cluster.getRunningCount()).isZero();
  }

  @Test
  void doesNotHedgeALargePartitionAndReportsItCutOff() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, 16).warmUp();
    cluster.backends[5].stepNanos = _ -> ofSeconds(10).toNanos();
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getMissing(MissingReason.CUT_OFF).stream()).containsExactly(5);
    assertThat(query.getResult().hedgeCount()).isZero();
    cluster.simulation.runFor(ofMillis(50));
    assertThat(cluster.getRunningCount()).isZero();
  }

  /** The time of a merge grows with the matching rows, although each step was short. */
  @Test
  void reportsAFinishedPartitionWhoseResultDoesNotArriveAsCutOff() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, 16, 8).warmUp();
    for (int nodeId : cluster.getReplicas(5)) {
      cluster.backends[nodeId].isBucketed = true;
      cluster.backends[nodeId].stepNanos = _ -> ofMillis(1).toNanos();
      cluster.backends[nodeId].mergeNanos = _ -> ofSeconds(10).toNanos();
    }
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.CUT_OFF);
    assertThat(query.getMissing(MissingReason.CUT_OFF).stream()).contains(5);
  }

  @Test
  void reportsOnlyThePartitionOfTheLongStepAsCutOff() {
    SimulatedCluster cluster = createCluster(16);
    cluster.setCapacity(20, 1000);
    cluster.configureBackends(backend -> backend.costFactor = index -> index == 7 ? 1 << 20 : 1);
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getMissing(MissingReason.CUT_OFF).stream()).containsExactly(7);
  }

  @ParameterizedTest
  @CsvSource({"2000000, 1000", "1000, 950"})
  void startsNoPartitionThatWouldBeCutOff(int partitionRowCount, int minIncludedCount) {
    SimulatedCluster cluster = createCluster(16);
    cluster.setCapacity(0.1, partitionRowCount);
    SimulatedQuery query = cluster.runQuery();
    // The nodes can finish 1,120 partitions by the deadline. Small ones begin as one subtask, on
    // one
    // worker.
    assertThat(query.getIncludedCount()).isGreaterThan(minIncludedCount);
    assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.LATE);
  }

  @Test
  void failsOverFromWipedAndCorruptReplicasAndNeverCountsThemAsEmpty() {
    SimulatedCluster cluster = createCluster(16);
    IntStream.range(0, PARTITION_COUNT).forEach(cluster.backends[3].absentPartitions::add);
    assertExact(cluster.runQuery(), ofMillis(30));
    cluster.backends[3].absentPartitions.clear();
    cluster.getReplicas(7).forEach(nodeId -> cluster.backends[nodeId].corruptPartitions.add(7));
    SimulatedQuery query = cluster.runQuery();
    assertThat(query.getIncludedCount()).isEqualTo(PARTITION_COUNT - 1);
    assertThat(query.getMissing(MissingReason.DOWN).stream()).containsExactly(7);
  }

  @Test
  void waitsWithoutHedgingWhileReplicasApplyACommit() {
    SimulatedCluster cluster = createCluster(16);
    long applyTimeNanos = cluster.simulation.getTimeNanos() + ofMillis(150).toNanos();
    cluster.configureBackends(backend -> backend.applyTimeNanos = applyTimeNanos);
    SimulatedQuery query = cluster.runQuery();
    assertExact(query, ofMillis(200));
    assertThat(query.getResult().hedgeCount()).isZero();
  }

  @Test
  void failsTheQueryWithTheErrorOfOnePartition() {
    SimulatedCluster cluster = createCluster(16);
    cluster.configureBackends(backend -> backend.failingPartitions.add(9));
    assertThat(getSqlState(cluster.runQuery())).isEqualTo(SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void stopsWorkOnCancellationAndAfterACoordinatorCrash() {
    SimulatedCluster cluster = createCluster(16);
    cluster.configureBackends(backend -> backend.stepNanos = _ -> ofSeconds(1).toNanos());
    DispatchedQuery runner = cluster.openQuery("analyst", 100);
    SimulatedQuery query = cluster.submitRound(runner, PARTITIONED_FRAGMENT, Duration.ofHours(1));
    cluster.simulation.runFor(ofMillis(500));
    assertThat(cluster.getRunningCount()).isEqualTo(16);
    runner.cancelQuery();
    cluster.simulation.runFor(ofMillis(50));
    assertThat(getSqlState(query)).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(cluster.getRunningCount()).isZero();

    cluster.submitRound(cluster.openQuery("analyst", 100), PARTITIONED_FRAGMENT, ofSeconds(60));
    cluster.simulation.runFor(ofMillis(500));
    cluster.coordinator.close();
    cluster.simulation.runFor(ofSeconds(2));
    assertThat(cluster.getRunningCount()).isZero();
  }

  @Test
  void drawsAFreshSamplePerQueryThatReplacesDownPartitionsAndHoldsForAllRounds() {
    SimulatedCluster cluster = createCluster(16);
    IntStream.range(4, 16).forEach(nodeId -> cluster.nodes[nodeId].close());
    DispatchedQuery runner = cluster.openQuery("analyst", 7);
    BitSet[] rounds = new BitSet[2];
    for (int roundIndex = 0; roundIndex < rounds.length; roundIndex++) {
      SimulatedQuery round = cluster.submitRound(runner, PARTITIONED_FRAGMENT, TIMEOUT);
      rounds[roundIndex] = cluster.awaitQuery(round).getResult().includedPartitions();
    }
    assertThat(rounds[0].cardinality()).isEqualTo(280);
    assertThat(rounds[1]).isEqualTo(rounds[0]);
    SimulatedQuery other = cluster.submitQuery("analyst", 7, PARTITIONED_FRAGMENT);
    assertThat(cluster.awaitQuery(other).getResult().includedPartitions()).isNotEqualTo(rounds[0]);
  }

  @Test
  void runsAReplicatedFragmentOnTheOnlyLiveNode() {
    SimulatedCluster cluster = createCluster(200);
    IntStream.range(0, 199).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
    SimulatedQuery query = cluster.submitQuery("analyst", 100, REPLICATED_FRAGMENT);
    assertThat(cluster.awaitQuery(query).getResult().partialResults()).hasSize(1);
    assertThat(query.getLatency()).isLessThan(ofMillis(500));
  }

  @Test
  void givesARestartedNodeOnlyDuplicatesUntilItIsWarm() {
    SimulatedCluster cluster = createCluster(16);
    cluster.startNode(9);
    cluster.simulation.runFor(ofSeconds(2));
    cluster.runQuery();
    assertThat(cluster.backends[9].executedStepCount).isOne();
    cluster.warmUp().runQuery();
    assertThat(cluster.backends[9].executedStepCount).isEqualTo(250);
  }

  @Test
  void avoidsAnAggregatorThatIsCutOffFromItsCell() {
    SimulatedCluster cluster = createCluster(16);
    cluster.simulation.setNetworkPartition(
        (sender, receiver) ->
            sender.host().equals(receiver.host())
                && (sender.port() == 1) != (receiver.port() == 1));
    cluster.simulation.runFor(ofSeconds(4));
    IntStream.range(0, 10).forEach(_ -> assertExact(cluster.runQuery(), ofMillis(300)));
  }

  /**
   * Keeps the aggregators from reaching other nodes for {@code duration}, as a reconnection does.
   */
  private static void reconnectNodes(SimulatedCluster cluster, int nodeCount, Duration duration) {
    cluster.simulation.setNetworkPartition(
        (sender, receiver) ->
            sender.host().equals(receiver.host())
                && (sender.port() <= nodeCount) != (receiver.port() <= nodeCount));
    cluster.simulation.scheduleTask(
        duration, () -> cluster.simulation.setNetworkPartition((_, _) -> false));
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      for (int peerId = nodeCount; peerId < cluster.nodes.length; peerId++) {
        cluster.nodes[nodeId].reportDisconnect(cluster.nodes[peerId].getLocalAddress());
      }
    }
  }

  @Test
  void doesNotAggregateOnANodeThatHasJustResumed() {
    SimulatedCluster cluster = createCluster(16);
    cluster.nodes[0].pauseProcess();
    cluster.simulation.runFor(ofSeconds(30));
    cluster.nodes[0].resumeProcess();
    reconnectNodes(cluster, 1, ofSeconds(4));
    for (int queryIndex = 0; queryIndex < 20; queryIndex++) {
      cluster.simulation.runFor(ofMillis(50));
      assertExact(cluster.runQuery(), ofMillis(300));
    }
  }

  @Test
  void waitsForPeersWhoseConnectionsClosedButWereNotRefused() {
    SimulatedCluster cluster = createCluster(16);
    reconnectNodes(cluster, 2, ofMillis(400));
    assertExact(cluster.runQuery(), ofMillis(600));
  }

  @Test
  void sendsTwoMessagesPerNodeAt10000Nodes() {
    SimulatedCluster cluster = new SimulatedCluster(1, 10_000, 20_000);
    long messageCountBefore = cluster.simulation.getMessageCount();
    assertThat(cluster.runQuery().getIncludedCount()).isEqualTo(20_000);
    assertThat(cluster.simulation.getMessageCount() - messageCountBefore).isEqualTo(2 * 10_250);
  }
}
