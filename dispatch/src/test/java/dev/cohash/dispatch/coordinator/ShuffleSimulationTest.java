package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedShuffleNode.COLUMNS;
import static dev.cohash.dispatch.coordinator.SimulatedShuffleNode.TYPES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Address;
import dev.cohash.simulation.NetworkFaults;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.spill.SpillStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends a row for each bucket through two chained exchanges, with the production query tree,
 * shuffle and streams. A shuffle must return each row once, or fail as lost.
 */
final class ShuffleSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.shuffle.seedCount", 60);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Fragment RANGE_FRAGMENT =
      new Fragment(new PlanNode.Input(0, COLUMNS), null, List.of(), List.of());

  private SpillStore spillStore;
  private SimulatedCluster cluster = new SimulatedCluster(0, 2, 2);

  @BeforeEach
  void openSpillStore(@TempDir Path directory) {
    spillStore = SpillStore.openStore(directory, 0);
  }

  @Test
  void duplicateAndLateMessagesCauseNoRerun() {
    startCluster(1, 90);
    cluster.simulation.setNetworkFaults(new NetworkFaults(0, 0.2, 0.2, Duration.ofMillis(40)));
    assertThat(runQuery()).isEqualTo(1);
  }

  /** The node fails before the query, and then while it produces. */
  @ParameterizedTest
  @CsvSource({"kill, 0", "pause, 0", "kill, 100", "pause, 100", "restart, 100", "cut, 100"})
  void lostNodeCostsARerun(String fault, int startMillis) {
    startCluster(2, 8);
    injectFault(fault, 3, Duration.ofMillis(startMillis), Duration.ofSeconds(20));
    long startNanos = cluster.simulation.getTimeNanos();
    assertThat(runQuery()).isBetween(2, 3);
    assertThat(Duration.ofNanos(cluster.simulation.getTimeNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(fault.equals("cut") ? 12 : 3));
  }

  /** Omitting the peers instead of the node would cost a stream timeout for each of them. */
  @ParameterizedTest
  @CsvSource({"8, 0, 1 2 7", "8, 3, 1 4 5", "8, 7, 0 1 6", "8, 4, 2 6", "90, 50, 44 47 53 56"})
  void partlyCutNodeCostsOneRerun(int nodeCount, int nodeId, String peerIds) {
    for (int seed = 0; seed < 5; seed++) {
      startCluster(seed, nodeCount);
      Address address = cluster.nodes[nodeId].getLocalAddress();
      List<Address> peers =
          Splitter.on(' ')
              .splitToStream(peerIds)
              .map(id -> cluster.nodes[Integer.parseInt(id)].getLocalAddress())
              .toList();
      cluster.simulation.setNetworkPartition(
          (source, target) ->
              (source.equals(address) && peers.contains(target))
                  || (target.equals(address) && peers.contains(source)));
      long startNanos = cluster.simulation.getTimeNanos();

      assertThat(runQuery()).as("seed %d", seed).isEqualTo(2);
      assertThat(Duration.ofNanos(cluster.simulation.getTimeNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(14));
    }
  }

  /**
   * Node {@code i} shares partitions with nodes {@code i + 1} and {@code i + 2}, modulo 7. The link
   * between nodes 0 and 1 is cut first. Omitting node 2 or 6 for the second link requires both.
   */
  @ParameterizedTest
  @CsvSource({"4, 6, 0", "4, 6, 7", "2, 4, 0", "2, 4, 7", "3, 6, 7", "2, 5, 7"})
  void twoCutLinksCostAtMostTwoReruns(int nodeId, int peerId, int secondCutSeconds) {
    for (int seed = 0; seed < 10; seed++) {
      startCluster(seed, 7);
      Set<List<Address>> cutLinks = new HashSet<>(listDirectedLinks(0, 1));
      cluster.simulation.scheduleTask(
          Duration.ofSeconds(secondCutSeconds),
          () -> cutLinks.addAll(listDirectedLinks(nodeId, peerId)));
      cluster.simulation.setNetworkPartition(
          (source, target) -> cutLinks.contains(List.of(source, target)));
      long startNanos = cluster.simulation.getTimeNanos();

      assertThat(runQuery()).as("seed %d", seed).isBetween(2, 3);
      assertThat(Duration.ofNanos(cluster.simulation.getTimeNanos() - startNanos))
          .as("seed %d", seed)
          .isLessThan(Duration.ofSeconds(20));
    }
  }

  /**
   * The first cut needs the omission of node 3, the second that of node 4, which has its replica.
   */
  @Test
  void recoveredLinksDoNotPreventACoverOfNewerOnes() {
    startCluster(0, 7);
    Set<List<Address>> cutLinks = new HashSet<>();
    List.of(0, 1).forEach(peerId -> cutLinks.addAll(listDirectedLinks(3, peerId)));
    cluster.simulation.scheduleTask(
        Duration.ofSeconds(7),
        () -> List.of(5, 6).forEach(peerId -> cutLinks.addAll(listDirectedLinks(4, peerId))));
    cluster.simulation.scheduleTask(
        Duration.ofSeconds(12),
        () -> List.of(0, 1).forEach(peerId -> cutLinks.removeAll(listDirectedLinks(3, peerId))));
    cluster.simulation.setNetworkPartition(
        (source, target) -> cutLinks.contains(List.of(source, target)));

    assertThat(runQuery()).isEqualTo(3);
  }

  /** The summaries still list the restarted node as down when a node with its partitions dies. */
  @Test
  void deadNodeIsOmittedBeforeOneThatHasJustRestarted() {
    startCluster(2, 4);
    List<Integer> replicaIds =
        cluster.state.placement().getReplicaNodeIds(0).stream().sorted().toList();
    injectFault("kill", replicaIds.getFirst(), Duration.ZERO, Duration.ofMillis(5050));
    injectFault("kill", replicaIds.getLast(), Duration.ofMillis(5100), Duration.ofMinutes(1));
    cluster.simulation.runFor(Duration.ofMillis(5110));

    assertThat(runQuery()).isLessThanOrEqualTo(3);
  }

  @Test
  void randomFaultsNeverLoseOrRepeatARow() {
    int rerunCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      startCluster(seed, seed % 10 == 0 ? 45 : 3 + seed % 7);
      RandomGenerator random = cluster.simulation.getRandom();
      cluster.simulation.setNetworkFaults(
          new NetworkFaults(seed % 3 == 0 ? 0.005 : 0, 0.05, 0.3, Duration.ofMillis(30)));
      for (String fault : List.of("kill", "pause", "restart", "cut")) {
        if (random.nextBoolean()) {
          injectFault(
              fault,
              random.nextInt(cluster.nodes.length),
              Duration.ofMillis(random.nextInt(900)),
              Duration.ofMillis(random.nextInt(3000)));
        }
      }
      try {
        rerunCount += runQuery() - 1;
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.backends)
            .extracting(SimulatedBackend::getMemoryPool)
            .allMatch(pool -> pool.getAvailableBytes() == pool.getCapacityBytes());
      } catch (AssertionError | RuntimeException error) {
        throw new AssertionError("seed " + seed + ": " + error, error);
      }
    }
    assertThat(rerunCount).isGreaterThan(SEED_COUNT / 4);
  }

  /** Node 0 forwards the commands to its cell, and node 50 only receives them. */
  @ParameterizedTest
  @CsvSource({
    "kill, 0",
    "pause, 0",
    "restart, 0",
    "cut, 0",
    "kill, 50",
    "pause, 50",
    "restart, 50",
    "cut, 50"
  })
  void lostNodeOfSeveralCellsCostsARerun(String fault, int nodeId) {
    startCluster(2, 90);
    injectFault(fault, nodeId, Duration.ofMillis(100), Duration.ofSeconds(20));
    long startNanos = cluster.simulation.getTimeNanos();

    assertThat(runQuery()).isGreaterThan(1);
    assertThat(Duration.ofNanos(cluster.simulation.getTimeNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(fault.equals("cut") ? 25 : 4));
  }

  @ParameterizedTest
  @CsvSource({"8, 3", "90, 0", "90, 50"})
  void nodeThatCannotSpillCostsARerun(int nodeCount, int nodeId, @TempDir Path directory) {
    startClusterWithFullDisks(nodeCount, id -> id == nodeId, directory);

    assertThat(runQuery()).isBetween(2, 3);
  }

  @Test
  void diskErrorIsReportedIfNoNodeCanSpill(@TempDir Path directory) {
    startClusterWithFullDisks(8, _ -> true, directory);
    long startNanos = cluster.simulation.getTimeNanos();

    assertThatThrownBy(this::runQuery)
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DISK_FULL));
    assertThat(Duration.ofNanos(cluster.simulation.getTimeNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void smallExchangeOnManyNodesUsesFewConnections() {
    int nodeCount = 2000;
    startCluster(3, nodeCount);
    Set<List<Address>> links = new HashSet<>();
    cluster.simulation.setNetworkPartition(
        (source, target) -> {
          links.add(List.of(source, target));
          return false;
        });
    long deadlineNanos = cluster.simulation.getTimeNanos() + TIMEOUT.toNanos();

    try (DispatchedQuery query = cluster.openExactQuery("analyst", deadlineNanos);
        Shuffle shuffle = query.findShuffleRunner().orElseThrow().openShuffle()) {
      ExchangeSink sink = openSink(shuffle, 200);
      FragmentResult receipts =
          awaitStep(
              shuffle.runProducer(
                  SimulatedCluster.PARTITIONED_FRAGMENT.writeToSink(sink), deadlineNanos));
      awaitStep(shuffle.commitExchange(sink.exchangeId(), receipts.partialResults()));
      List<Batch> rows =
          awaitStep(
              shuffle.consumeRanges(
                  IntStream.range(0, 200).boxed().toList(),
                  _ -> RANGE_FRAGMENT,
                  List.of(sink.exchangeId())));
      assertThat(rows.stream().mapToInt(Batch::rowCount).sum())
          .isEqualTo(cluster.partitionCount * Buckets.COUNT);
    }

    String nodeHost = cluster.nodes[0].getLocalAddress().host();
    long coordinatorPeerCount =
        links.stream().filter(link -> !link.getFirst().host().equals(nodeHost)).count();
    assertThat(coordinatorPeerCount).isLessThanOrEqualTo(300);
    assertThat(links.size() / 2).isLessThan(10 * nodeCount);
  }

  /** Such a node also has half of its memory pool reserved, so that it must spill. */
  private void startClusterWithFullDisks(int nodeCount, IntPredicate isFull, Path directory) {
    SpillStore fullStore = SpillStore.openStore(directory, Long.MAX_VALUE);
    startCluster(2, nodeCount, nodeId -> isFull.test(nodeId) ? fullStore : spillStore);
    for (int nodeId : IntStream.range(0, nodeCount).filter(isFull).toArray()) {
      MemoryPool pool = cluster.backends[nodeId].getMemoryPool();
      assertThat(pool.openAccount().tryReserveBytes(pool.getCapacityBytes() / 2)).isTrue();
    }
  }

  private void startCluster(long seed, int nodeCount) {
    startCluster(seed, nodeCount, _ -> spillStore);
  }

  private void startCluster(long seed, int nodeCount, IntFunction<SpillStore> spillStores) {
    cluster = new SimulatedCluster(seed, nodeCount, 2 * nodeCount);
    cluster.configureBackends(
        backend -> {
          backend.isBucketed = true;
          backend.stepNanos = _ -> 2_000_000;
        });
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      var _ = new SimulatedShuffleNode(cluster, nodeId, spillStores.apply(nodeId));
    }
  }

  private List<List<Address>> listDirectedLinks(int nodeId, int peerId) {
    List<Address> link =
        List.of(cluster.nodes[nodeId].getLocalAddress(), cluster.nodes[peerId].getLocalAddress());
    return List.of(link, link.reversed());
  }

  /** A cut separates the node from the other nodes, but not from the coordinator. */
  private void injectFault(String fault, int nodeId, Duration start, Duration duration) {
    Simulation simulation = cluster.simulation;
    Address address = cluster.nodes[nodeId].getLocalAddress();
    Runnable restart =
        () -> {
          cluster.nodes[nodeId].close();
          cluster.startNode(nodeId);
          var _ = new SimulatedShuffleNode(cluster, nodeId, spillStore);
        };
    BiPredicate<Address, Address> isCut =
        (source, target) ->
            source.host().equals(target.host()) && source.equals(address) != target.equals(address);
    List<Runnable> startAndEnd =
        switch (fault) {
          case "kill" -> List.of(() -> cluster.nodes[nodeId].close(), restart);
          case "pause" ->
              List.of(
                  () -> cluster.nodes[nodeId].pauseProcess(),
                  () -> cluster.nodes[nodeId].resumeProcess());
          case "restart" -> List.of(restart, () -> {});
          default ->
              List.of(
                  () -> simulation.setNetworkPartition(isCut),
                  () -> simulation.setNetworkPartition((_, _) -> false));
        };
    simulation.scheduleTask(start, startAndEnd.getFirst());
    simulation.scheduleTask(start.plus(duration), startAndEnd.getLast());
  }

  /** Runs shuffles until one succeeds, verifies its rows, and returns their number. */
  private int runQuery() {
    long deadlineNanos = cluster.simulation.getTimeNanos() + TIMEOUT.toNanos();
    try (DispatchedQuery query = cluster.openExactQuery("analyst", deadlineNanos)) {
      for (int shuffleCount = 1; ; shuffleCount++) {
        try (Shuffle shuffle = query.findShuffleRunner().orElseThrow().openShuffle()) {
          List<List<@Nullable Object>> rows = runShuffle(shuffle, deadlineNanos);
          assertThat(List.of(rows.size(), Set.copyOf(rows).size()))
              .containsOnly(cluster.partitionCount * Buckets.COUNT);
          return shuffleCount;
        } catch (ResultLostException loss) {
          assertThat(cluster.simulation.getTimeNanos()).as("%s", loss).isLessThan(deadlineNanos);
          cluster.simulation.runFor(Duration.ofMillis(50));
        }
      }
    }
  }

  private List<List<@Nullable Object>> runShuffle(Shuffle shuffle, long deadlineNanos) {
    int rangeCount = 2 * cluster.nodes.length;
    ExchangeSink first = openSink(shuffle, rangeCount);
    FragmentResult receipts =
        awaitStep(
            shuffle.runProducer(
                SimulatedCluster.PARTITIONED_FRAGMENT.writeToSink(first), deadlineNanos));
    if (receipts.getCompletePartitions().cardinality() < cluster.partitionCount) {
      throw new ResultLostException("partitions are missing: " + receipts.missingPartitions());
    }
    awaitStep(shuffle.commitExchange(first.exchangeId(), receipts.partialResults()));
    ExchangeSink second = openSink(shuffle, 3);
    List<Batch> rangeReceipts =
        awaitStep(
            shuffle.consumeRanges(
                IntStream.range(0, rangeCount).boxed().toList(),
                _ -> RANGE_FRAGMENT.writeToSink(second),
                List.of(first.exchangeId())));
    awaitStep(shuffle.commitExchange(second.exchangeId(), rangeReceipts));
    return awaitStep(
            shuffle.consumeRanges(
                List.of(0, 1, 2), _ -> RANGE_FRAGMENT, List.of(second.exchangeId())))
        .stream()
        .flatMap(batch -> batch.toRows().stream())
        .toList();
  }

  private ExchangeSink openSink(Shuffle shuffle, int rangeCount) {
    return new ExchangeSink(
        awaitStep(shuffle.openExchange(TYPES, rangeCount)),
        new ExchangeSink.ByHash(COLUMNS, rangeCount));
  }

  private <T> T awaitStep(CompletableFuture<T> step) {
    assertThat(cluster.simulation.runUntil(step::isDone, TIMEOUT)).as("a step ends").isTrue();
    return QueryFutures.awaitResult(step);
  }
}
