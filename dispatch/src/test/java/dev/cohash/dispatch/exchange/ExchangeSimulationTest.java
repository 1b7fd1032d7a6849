package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.simulation.NetworkFaults;
import dev.cohash.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole exchanges under faults. {@link SimulatedExchange} verifies the rows of every range. */
class ExchangeSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("cohash.exchange.seedCount", 150);
  private static final int BLOCK_BYTES = 8 << 10;
  private static final long POOL_BYTES = 64 << 20;
  private static final int STREAM_TIMEOUT_MILLIS = 200;
  private static final ExchangeSettings SETTINGS =
      new ExchangeSettings(
          SimulatedRows.TYPES, BLOCK_BYTES, 2 * BLOCK_BYTES, STREAM_TIMEOUT_MILLIS);

  @TempDir Path directory;
  @AutoClose private SimulatedCells cluster;

  @Test
  void randomFaultsNeverChangeAResult() {
    int rerunCount = 0;
    int spillCount = 0;
    int rejectionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        SimulatedExchange exchange = runRandomScenario(seed);
        rerunCount += exchange.generations.size() > 1 ? 1 : 0;
        spillCount += exchange.peakSpilledBytes > 0 ? 1 : 0;
        rejectionCount += exchange.rejectedReceiptCount > 0 ? 1 : 0;
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    System.out.printf(
        "Of %d seeds, %d reran ranges, %d spilled and %d rejected a writer%n",
        SEED_COUNT, rerunCount, spillCount, rejectionCount);
    assertThat(List.of(rerunCount, spillCount, rejectionCount))
        .allMatch(count -> count > SEED_COUNT / 4);
  }

  @Test
  void hedgesAndDuplicateOrLateMessagesCauseNoRerun() {
    SimulatedExchange exchange = createExchange(POOL_BYTES, new SimulatedRows(8, 3 * BLOCK_BYTES));
    cluster.simulation.setNetworkFaults(new NetworkFaults(0, 0.3, 0.1, Duration.ofMillis(60)));
    exchange.hedgeProbability = 1;
    exchange.runExchange();
    assertRangeCounts(exchange, 12);
    assertThat(exchange.rejectedReceiptCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "restart"})
  void lostNodeCostsARerunOfTheRangesThatItRelays(String fault) {
    SimulatedExchange exchange = createExchange(POOL_BYTES, new SimulatedRows(40, 0));
    // A fourth peer is outside the cell of four, and so on the second hop.
    runAtPeerCount(
        5,
        4,
        () -> {
          switch (fault) {
            case "kill" -> cluster.killNode(5);
            case "pause" -> cluster.pauseNode(5, Duration.ofSeconds(1));
            default -> cluster.restartNode(5);
          }
        });
    exchange.runExchange();
    assertRangeCounts(exchange, 12, 3);
    assertThat(exchange.reportedLostRanges)
        .isNotEmpty()
        .isSubsetOf(exchange.generations.get(1).rangeIndexes());
  }

  @Test
  void partitionLostAfterTheCommitIsRemovedFromAllRanges() {
    SimulatedExchange exchange = createExchange(POOL_BYTES, new SimulatedRows(4, 0));
    exchange.commitListener = () -> cluster.getReplicaIds(0).forEach(cluster::killNode);
    exchange.runExchange();
    assertThat(exchange.countBuckets())
        .isEqualTo((cluster.getPartitionCount() - 2) * Buckets.COUNT);
  }

  @Test
  void slowNodeAppliesBackPressureAndConsumersSpill() {
    long poolBytes = 30L * BLOCK_BYTES;
    cluster = new SimulatedCells(1, List.of(4, 4, 4), poolBytes, directory);
    ExchangeSettings settings =
        new ExchangeSettings(SimulatedRows.TYPES, BLOCK_BYTES, Long.MAX_VALUE, 20);
    SimulatedExchange exchange =
        new SimulatedExchange(cluster, new SimulatedRows(100, 0), settings, 2, true);
    exchange.requestTimeout = SimulatedNode.LEASE_DURATION;
    cluster.nodes.forEach(node -> node.maxWorkDelay = settings.getStreamTimeout().multipliedBy(2));
    exchange.runExchange();
    assertRangeCounts(exchange, 2);
    assertThat(exchange.peakSpilledBytes).isGreaterThan(5 * poolBytes);
  }

  @Test
  void exceededSpillQuotaFailsOnlyThatExchange() {
    SimulatedExchange large = createExchange(POOL_BYTES, new SimulatedRows(40, 0));
    cluster.restartNode(5, BLOCK_BYTES);
    assertFailure(SqlState.DISK_FULL, large);
    SimulatedExchange small =
        new SimulatedExchange(cluster, new SimulatedRows(2, 0), SETTINGS, 12, true);
    small.runExchange();
    assertRangeCounts(small, 12);
  }

  @Test
  void insufficientMemoryForTheStreamsIsAnError() {
    assertFailure(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        createExchange(10L * BLOCK_BYTES, new SimulatedRows(2, 0)));
  }

  @Test
  void rowLargerThanThePoolIsAnError() {
    assertFailure(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        createExchange(40L * BLOCK_BYTES, new SimulatedRows(2, 40 * BLOCK_BYTES)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void faultsInALargeClusterCostOnlyTheRelayedRanges(boolean pausesInsideAStream) {
    cluster = new SimulatedCells(1, Collections.nCopies(50, 40), POOL_BYTES, directory);
    cluster.simulation.setNetworkFaults(
        new NetworkFaults(0.001, 0.01, 0.01, Duration.ofMillis(20)));
    SimulatedExchange exchange =
        new SimulatedExchange(cluster, new SimulatedRows(1, 0), SETTINGS, 2000, true);
    exchange.hedgeProbability = 0.05;
    Runnable pause = () -> cluster.pauseNode(45, Duration.ofSeconds(1));
    cluster.simulation.scheduleTask(
        Duration.ofMillis(1),
        () -> {
          cluster.killNode(1);
          if (!pausesInsideAStream) {
            pause.run();
          }
          cluster.restartNode(90);
        });
    if (pausesInsideAStream) {
      runAtPeerCount(45, 2, pause);
    }
    exchange.runExchange();
    List<Integer> rerunRanges = exchange.generations.getLast().rangeIndexes();
    List<Integer> lostRelayIndexes =
        exchange.generations.getFirst().computeRoutes().stream()
            .filter(route -> rerunRanges.contains(route.rangeIndex()))
            .map(Generation.Route::consumerIndex)
            .distinct()
            .toList();
    // A relay that pauses before its streams loses nothing if it resumes before the commit.
    assertThat(lostRelayIndexes).contains(1, 90 % 40).isSubsetOf(1, 45 % 40, 90 % 40);
    assertRangeCounts(exchange, 2000, (pausesInsideAStream ? 3 : lostRelayIndexes.size()) * 50);
  }

  /** The properties select other sizes for a measurement. */
  @Test
  void trafficOfALargeClusterIsNearTheRoofline() {
    int cellCount = Integer.getInteger("cohash.exchange.cellCount", 50);
    int cellSize = Integer.getInteger("cohash.exchange.cellSize", 40);
    int rowsPerBucket = Integer.getInteger("cohash.exchange.rowsPerBucket", 4);
    int blockBytes = Integer.getInteger("cohash.exchange.blockBytes", 16 << 10);
    int nodeCount = cellCount * cellSize;
    cluster = new SimulatedCells(1, Collections.nCopies(cellCount, cellSize), 1L << 30, directory);
    ExchangeSettings settings =
        new ExchangeSettings(SimulatedRows.TYPES, blockBytes, 1 << 20, STREAM_TIMEOUT_MILLIS);
    SimulatedExchange exchange =
        new SimulatedExchange(
            cluster,
            new SimulatedRows(rowsPerBucket, 0),
            settings,
            Integer.getInteger("cohash.exchange.rangeCount", nodeCount),
            true);
    exchange.runExchange();

    LongSummaryStatistics peers = cluster.summarizeTraffic(traffic -> traffic.peers.size());
    LongSummaryStatistics messages = cluster.summarizeTraffic(traffic -> traffic.messageCount);
    LongSummaryStatistics bytes = cluster.summarizeTraffic(traffic -> traffic.byteCount);
    long rowsPerNode = 2L * Buckets.COUNT * rowsPerBucket;
    int peerCount = cellSize - 1 + cellCount - 1;
    double hopCount = 2 - 1.0 / cellSize - 1.0 / cellCount;
    double minBytes =
        hopCount * rowsPerNode * (SimulatedRows.KEY_BITS + SimulatedRows.AMOUNT_BITS) / Byte.SIZE;
    System.out.printf(
        "%d nodes with %d rows each: %.1f simulated ms. Per node: at most %d peers;%n"
            + "%.0f messages (at most %d, roofline %d); %.0f bytes (at most %d, roofline %.0f);%n"
            + "at most %d bytes reserved and %d buffered. Generation: %d bytes; commit: %d bytes%n",
        nodeCount,
        rowsPerNode,
        cluster.simulation.getTimeNanos() / 1e6,
        peers.getMax(),
        messages.getAverage(),
        messages.getMax(),
        peerCount,
        bytes.getAverage(),
        bytes.getMax(),
        minBytes,
        cluster.nodes.stream().mapToLong(node -> node.peakReservedBytes).max().orElseThrow(),
        cluster.nodes.stream().mapToLong(node -> node.peakBufferedBytes).max().orElseThrow(),
        WireCodec.encodeValue(exchange.generations.getFirst(), Generation.class).length,
        exchange.maxCommitBytes);
    assertThat(exchange.generations).hasSize(1);
    assertThat(exchange.countBuckets()).isEqualTo(cluster.getPartitionCount() * Buckets.COUNT);
    assertThat(peers.getMax()).isLessThanOrEqualTo(peerCount);
    // Each of a node's two writers flushes the first hop. A row has 48 decoded bytes with its tags,
    // and two consecutive blocks would overflow one.
    double maxBlockCount = peerCount + cellSize + 2 * hopCount * rowsPerNode * 48 / blockBytes;
    assertThat(messages.getAverage()).isLessThan(2 * maxBlockCount);
    assertThat(bytes.getAverage()).isLessThan(1.6 * minBytes + 200 * messages.getAverage());
    assertReleasedAfter(Duration.ofSeconds(1));
  }

  /** Runs {@code fault} once the node has {@code peerCount} peers. */
  private void runAtPeerCount(int nodeId, int peerCount, Runnable fault) {
    if (cluster.getTraffic(SimulatedCells.getAddress(nodeId)).peers.size() >= peerCount) {
      fault.run();
    } else {
      cluster.simulation.scheduleTask(
          Duration.ofNanos(50_000), () -> runAtPeerCount(nodeId, peerCount, fault));
    }
  }

  private SimulatedExchange runRandomScenario(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Integer> cellSizes = random.ints(random.nextInt(1, 5), 1, 6).boxed().toList();
    cluster = new SimulatedCells(seed, cellSizes, POOL_BYTES, directory);
    cluster.simulation.setNetworkFaults(
        new NetworkFaults(
            random.nextDouble(0.03),
            random.nextDouble(0.2),
            random.nextDouble(0.1),
            Duration.ofMillis(1L << random.nextInt(10))));
    SimulatedRows table =
        new SimulatedRows(random.nextInt(1, 6), random.nextInt(2) * 2 * BLOCK_BYTES);
    ExchangeSettings settings =
        new ExchangeSettings(
            SimulatedRows.TYPES,
            2048 << random.nextInt(6),
            random.nextInt(4096),
            STREAM_TIMEOUT_MILLIS);
    int rangeCount = random.nextInt(1, 2 * cluster.nodes.size() + 1);
    SimulatedExchange exchange =
        new SimulatedExchange(cluster, table, settings, rangeCount, random.nextInt(4) > 0);
    exchange.requestTimeout = Duration.ofSeconds(3);
    exchange.hedgeProbability = random.nextDouble();
    exchange.abandonProbability = random.nextDouble(0.5);
    exchange.commitListener =
        () -> {
          if (exchange.generations.size() < 4) {
            scheduleFaults(random, random.nextInt(2));
          }
        };
    scheduleFaults(random, random.nextInt(4));
    exchange.runExchange();
    assertReleasedAfter(SimulatedNode.LEASE_DURATION.multipliedBy(2));
    return exchange;
  }

  private void scheduleFaults(RandomGenerator random, int faultCount) {
    Simulation simulation = cluster.simulation;
    for (int index = 0; index < faultCount; index++) {
      int nodeId = random.nextInt(cluster.nodes.size());
      Duration start = Duration.ofNanos(random.nextLong(1L << random.nextInt(20, 30)));
      Duration duration = Duration.ofNanos(random.nextLong(1L << random.nextInt(18, 34)));
      switch (random.nextInt(4)) {
        case 0 -> simulation.scheduleTask(start, () -> cluster.pauseNode(nodeId, duration));
        case 1 -> {
          Address address = SimulatedCells.getAddress(nodeId);
          simulation.scheduleTask(
              start, () -> simulation.setNetworkPartition((sender, _) -> sender.equals(address)));
          simulation.scheduleTask(
              start.plus(duration), () -> simulation.setNetworkPartition((_, _) -> false));
        }
        default -> {
          simulation.scheduleTask(start, () -> cluster.killNode(nodeId));
          simulation.scheduleTask(start.plus(duration), () -> cluster.restartNode(nodeId));
        }
      }
    }
  }

  /** Returns an exchange of 12 ranges on three cells of four nodes. */
  private SimulatedExchange createExchange(long poolBytes, SimulatedRows table) {
    cluster = new SimulatedCells(1, List.of(4, 4, 4), poolBytes, directory);
    return new SimulatedExchange(cluster, table, SETTINGS, 12, true);
  }

  /** Asserts an exact result, from generations with these numbers of ranges. */
  private void assertRangeCounts(SimulatedExchange exchange, Integer... expected) {
    assertThat(exchange.generations)
        .map(generation -> generation.rangeIndexes().size())
        .containsExactly(expected);
    assertThat(exchange.countBuckets()).isEqualTo(cluster.getPartitionCount() * Buckets.COUNT);
    assertReleasedAfter(SimulatedNode.LEASE_DURATION.multipliedBy(2));
  }

  private void assertFailure(SqlState expected, SimulatedExchange exchange) {
    assertThatThrownBy(exchange::runExchange)
        .cause()
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.getSqlState()).isEqualTo(expected));
    exchange.closeGeneration();
    assertReleasedAfter(Duration.ofMillis(1));
  }

  private void assertReleasedAfter(Duration duration) {
    cluster.simulation.runFor(duration);
    cluster.assertResourcesReleased();
  }
}
