package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static dev.cohash.dispatch.coordinator.SimulatedCluster.REPLICATED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import dev.cohash.common.plan.Fragment;
import dev.cohash.dispatch.profile.LastCause;
import dev.cohash.dispatch.profile.NodeSummary;
import dev.cohash.dispatch.profile.NodeSummary.LastNode;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.Wave;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The profile of a round, compared with the costs and faults that a simulation has injected. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(ints = {1, 2, 3, 4})
class RoundProfileTest {
  private static final int NODE_COUNT = 80;
  private static final int PARTITION_COUNT = 4 * NODE_COUNT;
  private static final long STEP_NANOS = ofMillis(20).toNanos();

  @Parameter int seed;

  @Test
  void measuresAHealthyRound() {
    SimulatedCluster cluster = createCluster();
    RoundProfile round = runRound(cluster, PARTITIONED_FRAGMENT);
    NodeSummary nodes = round.nodes();
    assertThat(round.scope()).isEqualTo(RoundProfile.Scope.ALL);
    assertThat(nodes.nodeCount()).isEqualTo(NODE_COUNT);
    assertThat(nodes.unfinishedCount()).isZero();
    assertThat(nodes.coreNanos())
        .isCloseTo(cluster.getExecutionCount() * STEP_NANOS, withinPercentage(1));
    assertThat(nodes.arrival().lastNanos()).isLessThan(STEP_NANOS);
    assertThat(nodes.finish().halfNanos()).isBetween(4 * STEP_NANOS, 5 * STEP_NANOS);
    assertThat(nodes.finish().lastNanos())
        .isBetween(round.elapsedNanos() - STEP_NANOS, round.elapsedNanos());
    assertThat(nodes.firstNodes().executingNanos())
        .isGreaterThan(nodes.firstNodes().getTotalNanos() * 8 / 10);
    assertThat(nodes.firstNodes().queuedNanos()).isZero();
    assertThat(nodes.slowdown()).isCloseTo(1, withinPercentage(1));
    assertThat(nodes.resultBytes()).isPositive();
  }

  @Test
  void findsASlowMachine() {
    SimulatedCluster cluster = createCluster();
    cluster.backends[getNodeId()].stepNanos = _ -> 3 * STEP_NANOS;
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    assertLastNode(nodes, getNodeId(), LastCause.SLOW_MACHINE);
    assertThat(nodes.slowdown()).isCloseTo(3, withinPercentage(1));
    assertThat(nodes.finish().ninetyPercentNanos()).isLessThan(nodes.finish().lastNanos() * 2 / 3);
  }

  @Test
  void findsANodeWithMorePartitions() {
    SimulatedCluster cluster = createCluster();
    // Every other node of its cell that shares a partition with it is known to be down.
    IntStream.range(0, PARTITION_COUNT)
        .mapToObj(cluster::getReplicas)
        .filter(replicas -> replicas.contains(getNodeId()))
        .flatMap(replicas -> replicas.stream().filter(nodeId -> nodeId != getNodeId()))
        .distinct()
        .forEach(nodeId -> cluster.nodes[nodeId].close());
    cluster.simulation.runFor(ofSeconds(5));
    runRound(cluster, PARTITIONED_FRAGMENT);
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    assertThat(requireNonNull(nodes.last()).cause()).isEqualTo(LastCause.MORE_WORK);
    assertThat(nodes.slowdown()).isCloseTo(1, withinPercentage(1));
  }

  @Test
  void tellsABlockedReplicaFromASlowMachine() {
    SimulatedCluster cluster = createCluster();
    Map<Integer, Integer> delays = new HashMap<>();
    IntStream.range(0, PARTITION_COUNT).forEach(index -> delays.put(index, 5_000));
    cluster.injectDelays(getNodeId(), delays);
    cluster.simulation.runFor(ofMillis(100));
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    assertThat(requireNonNull(nodes.last()).cause()).isEqualTo(LastCause.REPLICA_HEDGE);
    assertThat(nodes.countAttempts(Purpose.REPLICA_HEDGE)).isPositive();
    assertThat(nodes.nodeCount()).isEqualTo(NODE_COUNT - 1);
    assertThat(nodes.slowdown()).isCloseTo(1, withinPercentage(1));
  }

  @Test
  void findsAPartitionWhoseReplicasAreAllBlocked() {
    SimulatedCluster cluster = createCluster();
    cluster.getReplicas(seed).forEach(nodeId -> cluster.injectDelays(nodeId, Map.of(seed, 9_000)));
    cluster.simulation.runFor(ofMillis(100));
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    LastNode last = requireNonNull(nodes.last());
    assertThat(last.cause()).isEqualTo(LastCause.BLOCKED_REPLICA);
    assertThat(last.nodeId()).isIn(cluster.getReplicas(seed));
    assertThat(nodes.unfinishedCount()).isEqualTo(2);
  }

  @Test
  void findsTheReplacementOfAPausedNode() {
    SimulatedCluster cluster = createCluster();
    cluster.nodes[getNodeId()].pauseProcess();
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    assertThat(requireNonNull(nodes.last()).cause()).isIn(LastCause.NODE_HEDGE, LastCause.FAILOVER);
    assertThat(nodes.countAttempts(Purpose.REPLICA_HEDGE)).isZero();
  }

  @Test
  void measuresTheWaitForACore() {
    SimulatedCluster cluster = createCluster();
    cluster.submitQuery("analyst", 100, PARTITIONED_FRAGMENT);
    cluster.simulation.runFor(ofMillis(5));
    NodeSummary nodes = runRound(cluster, PARTITIONED_FRAGMENT).nodes();
    assertThat(nodes.coreNanos()).isCloseTo(PARTITION_COUNT * STEP_NANOS, withinPercentage(5));
    assertThat(nodes.firstNodes().queuedNanos())
        .isCloseTo(nodes.firstNodes().executingNanos(), withinPercentage(25));
  }

  @Test
  void profilesARoundOverReplicatedTables() {
    RoundProfile round = runRound(createCluster(), REPLICATED_FRAGMENT);
    assertThat(round.scope()).isEqualTo(RoundProfile.Scope.REPLICATED);
    assertThat(round.nodes().nodeCount()).isEqualTo(1);
    assertThat(round.nodes().coreNanos()).isEqualTo(STEP_NANOS);
  }

  /** Not one of the first nodes of a cell, which aggregate it. */
  private int getNodeId() {
    return 20 + 7 * seed;
  }

  private SimulatedCluster createCluster() {
    SimulatedCluster cluster = new SimulatedCluster(seed, NODE_COUNT, PARTITION_COUNT, 1).warmUp();
    cluster.configureBackends(backend -> backend.stepNanos = _ -> STEP_NANOS);
    return cluster;
  }

  private static RoundProfile runRound(SimulatedCluster cluster, Fragment fragment) {
    Duration timeout = SimulatedCluster.TIMEOUT;
    Demand demand =
        cluster.createDemand(
            "analyst", 100, false, cluster.simulation.getTimeNanos() + timeout.toNanos());
    SimulatedQuery query =
        cluster.submitOnlyRound(
            cluster.openWave(demand, new Wave.Last(1, OptionalDouble.empty())), fragment);
    assertThat(cluster.simulation.runUntil(query.future::isDone, timeout)).isTrue();
    return Iterables.getOnlyElement(demand.profile().listRounds());
  }

  private static void assertLastNode(NodeSummary nodes, int nodeId, LastCause cause) {
    LastNode last = requireNonNull(nodes.last());
    assertThat(last.nodeId()).isEqualTo(nodeId);
    assertThat(last.cause()).isEqualTo(cause);
  }
}
