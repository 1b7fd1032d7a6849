package dev.cohash.dispatch.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.protocol.ResultLease;
import dev.cohash.rpc.Address;
import dev.cohash.simulation.NetworkFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Large groupings under faults. {@link SimulatedGroups} checks that all ranges of an answer count
 * the same buckets, and {@link SimulatedCluster} that those are the buckets of its label, each
 * once.
 */
class RangeMergeSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.simulation.seedCount", 300);
  private static final Duration TIMEOUT = ofSeconds(3);

  /** The first round has ended by this time, and no range has. */
  private static final Duration MERGE_TIME = ofMillis(30);

  private static SimulatedCluster createCluster(long seed, int nodeCount, long heldByteCount) {
    SimulatedCluster cluster = new SimulatedCluster(seed, nodeCount, 2 * nodeCount, 8);
    cluster.configureBackends(
        backend -> {
          backend.groups = new SimulatedGroups(heldByteCount);
          backend.rangeNanos = MERGE_TIME.toNanos();
        });
    return cluster;
  }

  private static SimulatedQuery runWithFault(
      SimulatedCluster cluster, boolean isExact, Runnable fault) {
    cluster.simulation.scheduleTask(MERGE_TIME, fault);
    return cluster.awaitQuery(cluster.submitGrouping(isExact, TIMEOUT));
  }

  private static void assertReleased(SimulatedCluster cluster) {
    assertThat(cluster.backends)
        .allMatch(
            backend ->
                backend.getMemoryPool().getAvailableBytes()
                    == backend.getMemoryPool().getCapacityBytes());
  }

  @Test
  void closingTheQueryReleasesItsResults() {
    SimulatedCluster cluster = createCluster(1, 100, 8 << 20);
    SimulatedQuery query = runWithFault(cluster, false, () -> {});
    assertThat(requireNonNull(query.getResult().heldRows()).getRangeCount()).isEqualTo(16);
    assertThat(query.getIncludedCount()).isEqualTo(200);
    cluster.simulation.runFor(ofMillis(5));
    assertReleased(cluster);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "100, false", "100, true"})
  void killedOwnerCostsOnlyTime(int nodeCount, boolean isExact) {
    SimulatedCluster cluster = createCluster(1, nodeCount, 8 << 20);
    SimulatedQuery query = runWithFault(cluster, isExact, cluster.nodes[0]::close);
    assertThat(query.getIncludedCount()).isEqualTo(2 * nodeCount);
    assertThat(query.getLatency()).isBetween(ofMillis(150), ofMillis(600));
    assertThat(cluster.getExecutionCount()).isEqualTo(2 * nodeCount + 2);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "100, false", "100, true"})
  void pausedOwnerCostsOnlyTime(int nodeCount, boolean isExact) {
    SimulatedCluster cluster = createCluster(1, nodeCount, 8 << 20);
    SimulatedQuery query = runWithFault(cluster, isExact, cluster.nodes[0]::pauseProcess);
    assertThat(query.getIncludedCount()).isEqualTo(2 * nodeCount);
    assertThat(query.getLatency()).isBetween(ofMillis(300), ofSeconds(2));
  }

  @Test
  void restartedHolderIsNotMistakenForAnEmptyOne() {
    SimulatedCluster cluster = createCluster(1, 4, 8 << 20);
    assertThat(runWithFault(cluster, false, () -> cluster.startNode(1)).getIncludedCount())
        .isEqualTo(8);
  }

  @Test
  void lossOfBothReplicasCostsTheirPartitionsInEveryRange() {
    SimulatedCluster cluster = createCluster(1, 100, 8 << 20);
    SimulatedQuery query =
        runWithFault(
            cluster,
            false,
            () -> cluster.getReplicas(0).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess()));
    assertThat(query.getMissing(MissingReason.DOWN).stream()).containsExactly(0);
    assertThat(query.getIncludedCount()).isEqualTo(199);
  }

  @Test
  void blockedPartitionDelaysTheMergeByAThirdOfTheRound() {
    SimulatedCluster cluster = createCluster(1, 100, 8 << 20);
    cluster.getReplicas(5).forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(5, 10_000)));
    cluster.simulation.runFor(ofMillis(1));
    SimulatedQuery query = runWithFault(cluster, false, () -> {});
    assertThat(query.getMissing(MissingReason.LATE).stream()).containsExactly(5);
    assertThat(query.getIncludedCount()).isEqualTo(199);
    assertThat(query.getLatency()).isBetween(ofMillis(750), ofMillis(1_200));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void ownerThatRespondsButDoesNotMergeIsLeftOut(long seed) {
    SimulatedCluster cluster = createCluster(seed, 100, 8 << 20);
    cluster.backends[0].rangeNanos = ofSeconds(10).toNanos();
    assertThat(runWithFault(cluster, false, () -> {}).getIncludedCount()).isEqualTo(200);
  }

  @Test
  void exactQueryWaitsForASlowHolder() {
    SimulatedCluster cluster = createCluster(1, 40, 8 << 20);
    cluster.backends[4].rangeNanos = ofMillis(600).toNanos();
    assertThat(runWithFault(cluster, true, () -> {}).getIncludedCount()).isEqualTo(80);
    assertThat(cluster.getExecutionCount()).isEqualTo(80);
  }

  @Test
  void ownerThatReachesOnlyTheCoordinatorDoesNotCostItsCell() {
    SimulatedCluster cluster = createCluster(1, 40, 8 << 20);
    Address owner = cluster.nodes[5].getLocalAddress();
    Address coordinator = cluster.coordinator.getLocalAddress();
    SimulatedQuery query =
        runWithFault(
            cluster,
            false,
            () ->
                cluster.simulation.setNetworkPartition(
                    (sender, receiver) ->
                        sender.equals(owner) != receiver.equals(owner)
                            && !List.of(sender, receiver).contains(coordinator)));
    assertThat(query.getIncludedCount()).isEqualTo(80);
    assertThat(cluster.getExecutionCount()).isEqualTo(82);
  }

  @ParameterizedTest
  @CsvSource({"2, 1048576", "2, 33554432", "3, 1048576", "4, 1048576", "4, 33554432"})
  void cutLinksOfOneHolderCostOnlyTime(int nodeCount, long heldByteCount) {
    for (int seed = 0; seed < 4 * nodeCount; seed++) {
      SimulatedCluster cluster = createCluster(seed, nodeCount, heldByteCount);
      Address holder = cluster.nodes[seed % nodeCount].getLocalAddress();
      Address coordinator = cluster.coordinator.getLocalAddress();
      cluster.simulation.scheduleTask(
          MERGE_TIME,
          () ->
              cluster.simulation.setNetworkPartition(
                  (sender, receiver) ->
                      sender.equals(holder) != receiver.equals(holder)
                          && !List.of(sender, receiver).contains(coordinator)));
      assertThat(cluster.awaitQuery(cluster.submitGrouping(true, ofSeconds(20))).getIncludedCount())
          .as("seed %d", seed)
          .isEqualTo(2 * nodeCount);
    }
  }

  @Test
  void resultsOutlastTheirLeaseWhileTheRoundRuns() {
    SimulatedCluster cluster = createCluster(1, 4, 8 << 20);
    cluster.backends[0].stepNanos = _ -> ofSeconds(20).toNanos();
    assertThat(cluster.awaitQuery(cluster.submitGrouping(true, ofSeconds(60))).getIncludedCount())
        .isEqualTo(8);
    assertThat(cluster.getExecutionCount()).isEqualTo(8);
  }

  @Test
  void resultsOfACrashedCoordinatorExpire() {
    SimulatedCluster cluster = createCluster(1, 4, 8 << 20);
    var _ = SimulatedGroups.runFragment(cluster.openQuery("analyst", 100), TIMEOUT.toNanos());
    cluster.simulation.runFor(MERGE_TIME);
    cluster.coordinator.close();
    assertThatThrownBy(() -> assertReleased(cluster)).isInstanceOf(AssertionError.class);
    cluster.simulation.runFor(ResultLease.DURATION);
    assertReleased(cluster);
  }

  @Test
  void tenThousandNodesCountOnceWhileOnePercentFail() {
    SimulatedCluster cluster = createCluster(1, 10_000, 100 << 10);
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.simulation.setNetworkFaults(new NetworkFaults(0, 0.05, 0.05, ofMillis(20)));
    SimulatedQuery query =
        runWithFault(
            cluster,
            false,
            () -> {
              cluster.nodes[0].pauseProcess();
              random.ints(50, 0, 10_000).forEach(nodeId -> cluster.nodes[nodeId].pauseProcess());
              random.ints(50, 0, 10_000).forEach(nodeId -> cluster.nodes[nodeId].close());
            });
    assertThat(query.getIncludedCount()).isGreaterThan(19_990);
    assertThat(requireNonNull(query.getResult().heldRows()).getRangeCount()).isEqualTo(16);
  }

  @Test
  void rangesCountTheSameBucketsUnderRandomFaults() {
    List<Long> unansweredSeeds =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .filter(
                seed -> {
                  try {
                    return !runRandomFaults(seed);
                  } catch (AssertionError | RuntimeException failure) {
                    throw new AssertionError("seed " + seed + " failed", failure);
                  }
                })
            .boxed()
            .toList();
    assertThat(unansweredSeeds).isEmpty();
  }

  /** Returns false if the query had no answer, although the network lost no message. */
  private static boolean runRandomFaults(long seed) {
    int nodeCount = List.of(4, 5, 16, 50, 90).get((int) (seed % 5));
    SimulatedCluster cluster = new SimulatedCluster(seed, nodeCount, 2 * nodeCount);
    RandomGenerator random = cluster.simulation.getRandom();
    double heldShare = random.nextBoolean() ? 1 : random.nextDouble();
    boolean isBucketed = nodeCount < 16 && random.nextBoolean();
    cluster.configureBackends(
        backend -> {
          backend.groups =
              new SimulatedGroups(
                  random.nextDouble() < heldShare
                      ? random.nextLong(1, 128 << 20) / nodeCount + 1
                      : 0);
          backend.rangeNanos = random.nextLong(20_000_000);
          backend.isBucketed = isBucketed;
        });
    boolean losesMessages = random.nextBoolean();
    cluster.simulation.setNetworkFaults(
        new NetworkFaults(
            losesMessages ? random.nextDouble(0.05) : 0,
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            ofMillis(losesMessages ? 300 : 30)));
    for (int faultIndex = random.nextInt(nodeCount / 8 + 1); faultIndex >= 0; faultIndex--) {
      cluster.simulation.scheduleTask(
          ofMillis(random.nextInt(250)), () -> injectFault(cluster, random));
    }
    SimulatedQuery query = cluster.awaitQuery(cluster.submitGrouping(false, TIMEOUT));

    cluster.simulation.setNetworkFaults(NetworkFaults.NONE);
    cluster.simulation.runFor(ofSeconds(15));
    assertReleased(cluster);
    assertThat(
            cluster
                .awaitQuery(cluster.submitGrouping(false, TIMEOUT))
                .getIncludedShare(2 * nodeCount))
        .isOne();
    return losesMessages || query.getIncludedCount() > 0;
  }

  private static void injectFault(SimulatedCluster cluster, RandomGenerator random) {
    int nodeId = random.nextInt(cluster.nodes.length);
    Duration duration = ofMillis(random.nextInt(random.nextBoolean() ? 300 : 5_000));
    if (random.nextBoolean()) {
      cluster.nodes[nodeId].pauseProcess();
      cluster.simulation.scheduleTask(duration, cluster.nodes[nodeId]::resumeProcess);
    } else {
      cluster.nodes[nodeId].close();
      cluster.simulation.scheduleTask(duration, () -> cluster.startNode(nodeId));
    }
  }
}
