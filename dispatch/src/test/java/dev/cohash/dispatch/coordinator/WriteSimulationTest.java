package dev.cohash.dispatch.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.simulation.NetworkFaults;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes on the query tree, under the scheduler's admission, deadline and retries. */
class WriteSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.simulation.seedCount", 60);

  private final SimulatedCluster cluster = createCluster(1, 4, 16, ofMillis(500));

  private static SimulatedCluster createCluster(
      long seed, int nodeCount, int partitionCount, Duration partitionTime) {
    SimulatedCluster created = new SimulatedCluster(seed, nodeCount, partitionCount);
    created.configureBackends(
        backend -> {
          backend.partitionRowCount = seed % 2 == 0 ? 1_000 : 2_000_000;
          backend.isBucketed = seed % 2 == 1;
          backend.stepNanos = task -> task.isWrite() ? partitionTime.toNanos() : 1_000_000;
        });
    return created;
  }

  @Test
  void acceptsEachPartitionOnceUnderRandomFaults() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                runRandomFaults(seed);
              } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + " failed", failure);
              }
            });
  }

  private static void runRandomFaults(long seed) {
    int nodeCount = new int[] {2, 3, 5, 16, 50}[(int) (seed % 5)];
    SimulatedCluster faulty = createCluster(seed, nodeCount, 4 * nodeCount, ofMillis(400));
    Simulation simulation = faulty.simulation;
    RandomGenerator random = simulation.getRandom();
    simulation.setNetworkFaults(
        new NetworkFaults(
            random.nextDouble(0.1), random.nextDouble(0.3), random.nextDouble(0.3), ofMillis(500)));
    PartitionSet partitions =
        PartitionSet.createRange(faulty.partitionCount)
            .filterIndexes(index -> index == 0 || seed % 3 > 0 || random.nextBoolean());
    SimulatedWrite write =
        new SimulatedWrite(faulty, "loader", partitions, false, Duration.ofHours(1));
    write.rejectsReceipt = () -> random.nextInt(10) == 0;
    simulation.addInvariant(
        () -> {
          if (write.acceptedIndexes.size() > write.acceptedIndexes.elementSet().size()) {
            throw new AssertionError("a partition counts twice: " + write.acceptedIndexes);
          }
        });
    for (int faultIndex = random.nextInt(nodeCount / 4 + 4); faultIndex >= 0; faultIndex--) {
      simulation.scheduleTask(ofMillis(random.nextInt(2_000)), () -> injectFault(faulty));
    }
    SimulatedQuery query =
        faulty.queueQuery("analyst", 100, SimulatedCluster.PARTITIONED_FRAGMENT, ofSeconds(3));

    assertThat(write.awaitSuccess(Duration.ofMinutes(2))).as("%s", write.result).isTrue();
    assertThat(write.acceptedIndexes)
        .containsExactlyInAnyOrderElementsOf(Ints.asList(partitions.toIndexes()));
    // A lost cancellation is made up for by the lease.
    assertThat(
            simulation.runUntil(
                () -> query.future.isDone() && faulty.getRunningCount() == 0, ofSeconds(70)))
        .isTrue();
  }

  /** Each fault ends within 8 s. */
  private static void injectFault(SimulatedCluster faulty) {
    RandomGenerator random = faulty.simulation.getRandom();
    int nodeId = random.nextInt(faulty.nodes.length);
    SimulatedBackend backend = faulty.backends[nodeId];
    List<Integer> indexes = IntStream.range(0, faulty.partitionCount).boxed().toList();
    Runnable recovery;
    switch (random.nextInt(6)) {
      case 0 -> {
        SimulatedTransport process = faulty.nodes[nodeId];
        process.pauseProcess();
        recovery = process::resumeProcess;
      }
      case 1 -> {
        faulty.nodes[nodeId].close();
        recovery = () -> faulty.startNode(nodeId);
      }
      case 2 -> {
        backend.absentPartitions.addAll(indexes);
        recovery = backend.absentPartitions::clear;
      }
      case 3 -> {
        backend.hangingPartitions.addAll(indexes);
        recovery = backend.hangingPartitions::clear;
      }
      default -> {
        SqlException error =
            random.nextBoolean()
                ? createContentionError()
                : new SqlException(SqlState.CONNECTION_FAILURE, "the disk is full");
        failWriters(backend, random::nextBoolean, error);
        recovery = () -> backend.sink = null;
      }
    }
    faulty.simulation.scheduleTask(ofMillis(random.nextInt(8_000)), recovery);
  }

  private static SqlException createContentionError() {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "revoked", MemoryPool.CONTENTION_HINT);
  }

  private static void failWriters(
      SimulatedBackend backend, BooleanSupplier fails, SqlException error) {
    backend.sink =
        (task, rows) ->
            task.isWrite() && fails.getAsBoolean()
                ? CompletableFuture.failedFuture(error)
                : CompletableFuture.completedFuture(rows);
  }

  /** A duplicate would get another staging id, and so make the commit copy all deltas. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "node", "coordinator", "slow"})
  void runsNoPartitionTwiceAfterAPause(String fault) {
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");
    cluster.simulation.runFor(ofMillis(200));
    if (fault.equals("slow")) {
      cluster.backends[0].costFactor = _ -> 20;
    } else if (!fault.equals("none")) {
      SimulatedTransport process = fault.equals("node") ? cluster.nodes[0] : cluster.coordinator;
      process.pauseProcess();
      cluster.simulation.scheduleTask(ofSeconds(3), process::resumeProcess);
    }

    assertThat(write.awaitSuccess(ofSeconds(30))).isTrue();
    assertThat(cluster.getExecutionCount()).isEqualTo(cluster.partitionCount);
  }

  @Test
  void hedgesEveryPartitionOfAHangingNodeWithoutABudget() {
    IntStream.range(0, cluster.partitionCount).forEach(cluster.backends[0].hangingPartitions::add);
    for (int writeIndex = 0; writeIndex < 12; writeIndex++) {
      assertThat(SimulatedWrite.startWrite(cluster, "loader").awaitSuccess(ofSeconds(8))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hedgesAgainOnAReplicaThatHasRefusedOrLackedMemory(boolean hasRefused) {
    cluster.backends[0].hangingPartitions.add(0);
    SimulatedBackend other = cluster.backends[cluster.getReplicas(0).getLast()];
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");
    cluster.simulation.runFor(ofSeconds(4));
    if (hasRefused) {
      other.absentPartitions.add(0);
    } else {
      failWriters(other, () -> true, createContentionError());
    }
    cluster.simulation.runFor(ofSeconds(20));
    assertThat(write.result).isNotDone();
    other.absentPartitions.clear();
    other.sink = null;

    assertThat(write.awaitSuccess(ofSeconds(10))).isTrue();
  }

  /** Only queries warm a restarted node, and there may be none. */
  @Test
  void restartedNodeGetsItsShare() {
    IntStream.range(0, 100).forEach(_ -> cluster.runQuery());
    cluster.nodes[0].close();
    cluster.startNode(0);
    cluster.simulation.runFor(ofSeconds(5));

    assertThat(SimulatedWrite.startWrite(cluster, "loader").awaitSuccess(ofSeconds(5))).isTrue();
    assertThat(cluster.backends[0].executedStepCount).isEqualTo(4);
  }

  @Test
  void replicaThatCatchesUpDoesNotRepeatAHedgedPartition() {
    cluster.backends[0].applyTimeNanos = ofMillis(1_400).toNanos();

    assertThat(SimulatedWrite.startWrite(cluster, "loader").awaitSuccess(ofSeconds(5))).isTrue();
    assertThat(cluster.getExecutionCount()).isEqualTo(cluster.partitionCount);
  }

  /** The revocation precedes the end of any partition on the other nodes, in two cells. */
  @Test
  void revocationRepeatsOnlyThePartitionsOfItsNode() {
    SimulatedCluster large = createCluster(1, 50, 100, ofMillis(100));
    large.configureBackends(backend -> backend.costFactor = index -> index % 50 == 0 ? 1 : 20);
    failWriters(large.backends[0], () -> true, createContentionError());
    SimulatedWrite write = SimulatedWrite.startWrite(large, "loader");
    assertThat(large.simulation.runUntil(() -> write.roundCount == 1, ofSeconds(10))).isTrue();
    assertThat(write.acceptedIndexes).hasSize(98);
    large.backends[0].sink = null;

    assertThat(write.awaitSuccess(ofSeconds(10))).isTrue();
    assertThat(large.getExecutionCount() - large.backends[0].executedStepCount).isEqualTo(98);
  }

  @Test
  void failsIfItNeverGetsItsMemory() {
    cluster.configureBackends(backend -> failWriters(backend, () -> true, createContentionError()));
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");

    assertThat(write.awaitSuccess(ofSeconds(60))).isFalse();
    assertThat(write.result.exceptionNow()).hasMessage("revoked");
    assertThat(write.roundCount).isEqualTo(7);
  }

  /** The second write lacks memory for as long as the first runs, which outlasts all retries. */
  @ParameterizedTest
  @ValueSource(strings = {"analyst", "loader"})
  void retryAwaitsTheRunningWritesOfItsRole(String roleName) {
    cluster.configureBackends(backend -> backend.stepNanos = _ -> ofSeconds(1000).toNanos());
    SimulatedWrite slowWrite = SimulatedWrite.startWrite(cluster, "analyst");
    cluster.simulation.runFor(ofSeconds(1));
    cluster.configureBackends(
        backend -> {
          backend.stepNanos = _ -> 1_000_000;
          failWriters(backend, () -> !slowWrite.result.isDone(), createContentionError());
        });
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, roleName);
    cluster.simulation.runFor(ofSeconds(60));
    assertThat(slowWrite.result).isNotDone();
    slowWrite.result.cancel(false);

    assertThat(write.awaitSuccess(ofSeconds(5))).isEqualTo(roleName.equals("analyst"));
  }

  @Test
  void doesNotRetryAnErrorOfItsRowsOrOfItsSize() {
    for (SqlException error :
        List.of(
            new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero"),
            MemoryPool.createLimitError("too large"))) {
      failWriters(cluster.backends[0], () -> true, error);
      SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");

      assertThat(write.awaitSuccess(ofSeconds(5))).isFalse();
      assertThat(write.result.exceptionNow()).hasMessage(error.getMessage());
      assertThat(write.roundCount).isZero();
    }
  }

  @Test
  void waitsForAPartitionWithoutReplicasUntilItsSinkGivesUp() {
    cluster.getReplicas(0).forEach(nodeId -> cluster.nodes[nodeId].close());
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");
    cluster.simulation.runFor(SimulatedWrite.AVAILABILITY_TIMEOUT);
    assertThat(write.result).isNotDone();
    cluster.simulation.runFor(ofSeconds(10));

    assertThat(write.result.exceptionNow()).hasMessageStartingWith("missing");
  }

  @Test
  void startsANewRoundIfTheNodesChangeWhileItIsStalled() {
    cluster.configureBackends(backend -> backend.hangingPartitions.add(0));
    SimulatedWrite write = SimulatedWrite.startWrite(cluster, "loader");
    cluster.simulation.runFor(ofSeconds(20));
    assertThat(write.roundCount).isZero();
    ClusterState state = cluster.state;
    write.state =
        new ClusterState(
            state.catalog(), state.manifest(), state.placement(), new HashMap<>(state.nodes()));
    cluster.simulation.runFor(ofSeconds(1));

    assertThat(write.acceptedIndexes).hasSize(cluster.partitionCount - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsItsWorkersAtTheDeadlineOrOnCancellation(boolean isCanceled) {
    SimulatedWrite write =
        new SimulatedWrite(
            cluster,
            "loader",
            PartitionSet.createRange(cluster.partitionCount),
            false,
            ofMillis(isCanceled ? 10_000 : 200));
    cluster.simulation.runFor(ofMillis(200));
    write.result.cancel(false);
    cluster.simulation.runFor(ofMillis(50));

    assertThat(write.result.isCancelled()).isEqualTo(isCanceled);
    assertThat(cluster.getRunningCount()).isZero();
    assertThat(write.acceptedIndexes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "paused", "hanging"})
  void runsOnEveryReplicaThatWorks(String fault) {
    if (fault.equals("paused")) {
      cluster.nodes[0].pauseProcess();
    } else if (fault.equals("hanging")) {
      IntStream.range(0, cluster.partitionCount)
          .forEach(cluster.backends[0].hangingPartitions::add);
    }
    SimulatedWrite write =
        new SimulatedWrite(
            cluster,
            "loader",
            PartitionSet.createRange(cluster.partitionCount),
            true,
            Duration.ofHours(1));

    assertThat(write.awaitSuccess(ofSeconds(10))).isTrue();
    for (int index = 0; index < cluster.partitionCount; index++) {
      boolean lacksReplica = !fault.equals("none") && cluster.getReplicas(index).contains(0);
      assertThat(write.acceptedIndexes.count(index)).isEqualTo(lacksReplica ? 1 : 2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"analyst", "loader"})
  void shortWorkOvertakesEndlessWrites(String roleName) {
    cluster.configureBackends(
        backend ->
            backend.stepNanos =
                task ->
                    task.policy().user().equals("analyst")
                            && cluster.simulation.getTimeNanos() < ofSeconds(5).toNanos()
                        ? Duration.ofMinutes(10).toNanos()
                        : 1_000_000);
    List<SimulatedWrite> slowWrites =
        Stream.generate(() -> SimulatedWrite.startWrite(cluster, "analyst")).limit(3).toList();
    cluster.simulation.runFor(ofSeconds(5));

    assertThat(SimulatedWrite.startWrite(cluster, roleName).awaitSuccess(ofMillis(500))).isTrue();
    assertThat(slowWrites).noneMatch(write -> write.result.isDone());
  }
}
