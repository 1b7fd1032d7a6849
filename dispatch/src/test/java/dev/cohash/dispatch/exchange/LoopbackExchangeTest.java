package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.storage.spill.SpillSpace;
import dev.cohash.storage.spill.SpillStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An exchange on real threads, sockets and files, in one process. */
class LoopbackExchangeTest {
  /** The properties select other sizes for a measurement. */
  private static final int CHUNK_COUNT = Integer.getInteger("cohash.exchange.chunkCount", 32);

  private static final int BLOCK_BYTES =
      Integer.getInteger("cohash.exchange.blockBytes", 256 << 10);
  private static final int NODE_COUNT = 4;
  private static final List<List<Integer>> CELLS = List.of(List.of(0, 1), List.of(2, 3));
  private static final Batch CHUNK =
      new SimulatedRows(64, 0)
          .generateRows(SimulatedRows.createUnit(0, 0, Buckets.COUNT))
          .selectColumns(
              Boolean.getBoolean("cohash.exchange.omitText") ? List.of(0, 1) : List.of(0, 1, 2));
  private static final ExchangeSettings SETTINGS =
      new ExchangeSettings(CHUNK.types(), BLOCK_BYTES, 1 << 20, 60_000);

  @TempDir Path directory;
  @AutoClose private final ExecutorService workExecutor = Executors.newFixedThreadPool(3);
  @AutoClose private final ExecutorService workers = Executors.newFixedThreadPool(NODE_COUNT);
  private final List<Transport> transports = new ArrayList<>();
  private final List<ExchangeService> services = new ArrayList<>();
  private final MemoryAccount account = new MemoryPool(1L << 30).openAccount();

  @BeforeEach
  void startNodes() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      transports.add(NettyTransport.start(Address.createLoopback(0)));
      services.add(
          ExchangeService.startService(
              new ExchangeEnvironment(
                  nodeId,
                  transports.getLast(),
                  id -> transports.get(id).getLocalAddress(),
                  workExecutor,
                  new Random())));
    }
  }

  @AfterEach
  void stopNodes() {
    transports.forEach(Transport::close);
  }

  @Test
  @Timeout(300)
  void deliversEachRowOnceToItsRange() {
    long[] expected = new long[NODE_COUNT];
    int[] ranges = SimulatedRows.findRanges(CHUNK, NODE_COUNT, 0);
    for (int row = 0; row < ranges.length; row++) {
      expected[ranges[row]] += (Long) CHUNK.getValue(row, 0) * CHUNK_COUNT * NODE_COUNT;
    }
    double rowCount = (double) CHUNK.rowCount() * CHUNK_COUNT * NODE_COUNT;
    try (SpillSpace spillSpace =
        SpillStore.openStore(directory, 0).openSpace("analyst", Long.MAX_VALUE)) {
      for (int exchangeId = 0; exchangeId < 4; exchangeId++) {
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        assertThat(runExchange(exchangeId, spillSpace)).isEqualTo(Longs.asList(expected));
        System.out.printf(
            "Per row: %.1f ns elapsed, %.1f ns of CPU%n",
            (System.nanoTime() - startNanos) / rowCount,
            (getCpuNanos() - startCpuNanos) / rowCount);
        assertThat(account.getReservedBytes()).isZero();
      }
    }
  }

  /** Returns the sum of the keys of each range. */
  private List<Long> runExchange(long exchangeId, SpillSpace spillSpace) {
    ExchangeTracker<Long> tracker = new ExchangeTracker<>(exchangeId, NODE_COUNT, true);
    Generation generation = tracker.startGeneration(CELLS);
    List<NodeExchange> exchanges =
        runOnEventLoops(
            nodeId ->
                services
                    .get(nodeId)
                    .openGeneration(
                        generation, SETTINGS, account, spillSpace, Duration.ofMinutes(5)));
    runOnNodes(_ -> workers, nodeId -> writePartition(exchanges.get(nodeId).openWriter()))
        .forEach(
            receipt ->
                assertThat(
                        tracker.acceptReceipt(
                            receipt, SimulatedRows.createUnit(receipt.nodeId(), 0, Buckets.COUNT)))
                    .isTrue());
    List<List<WriterReceipt>> commits = tracker.commitGeneration();
    runOnEventLoops(
            nodeId ->
                exchanges.get(nodeId).commitWriters(commits.get(generation.findCellIndex(nodeId))))
        .forEach(response -> assertThat(response.join().lostRangeIndexes()).isEmpty());
    Map<Integer, CompletableFuture<EncodedRows>> ranges = new HashMap<>();
    runOnEventLoops(nodeId -> exchanges.get(nodeId).getRanges()).forEach(ranges::putAll);
    List<Long> sums =
        runOnNodes(_ -> workers, rangeIndex -> sumKeys(ranges.get(rangeIndex).join()));
    var _ =
        runOnEventLoops(
            nodeId -> {
              services.get(nodeId).closeGeneration(generation.id());
              return nodeId;
            });
    return sums;
  }

  private static WriterReceipt writePartition(ExchangeWriter writer) {
    SliceBuffer buffer = writer.createBuffer(NODE_COUNT, SimulatedRows.createLimits());
    for (int index = 0; index < CHUNK_COUNT; index++) {
      buffer.appendRows(CHUNK, SimulatedRows.findRanges(CHUNK, NODE_COUNT, 0));
      if (buffer.isFull() || index == CHUNK_COUNT - 1) {
        writer.writeBlock(buffer.drainBlock()).join();
      }
    }
    return writer.finishWriter().join();
  }

  private static long sumKeys(EncodedRows range) {
    long sum = 0;
    ChunkReader reader = range.openReader(SimulatedRows.createLimits());
    for (Batch rows = reader.readChunk(); rows != null; rows = reader.readChunk()) {
      sum +=
          Arrays.stream(((LongVector) rows.columns().getFirst()).values(), 0, rows.rowCount())
              .sum();
    }
    return sum;
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private <T> List<T> runOnEventLoops(IntFunction<T> task) {
    return runOnNodes(nodeId -> transports.get(nodeId).getEventLoop(), task);
  }

  private static <T> List<T> runOnNodes(IntFunction<Executor> executors, IntFunction<T> task) {
    List<CompletableFuture<T>> futures =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(() -> task.apply(index), executors.apply(index)))
            .toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
