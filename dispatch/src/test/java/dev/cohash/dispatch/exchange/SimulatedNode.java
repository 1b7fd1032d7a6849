package dev.cohash.dispatch.exchange;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.storage.spill.SpillSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One process with the production {@link ExchangeService}. Every control request opens its
 * generation, so a restarted node rejoins without its state.
 */
final class SimulatedNode {
  static final Duration LEASE_DURATION = Duration.ofSeconds(60);
  private static final int CHUNK_ROW_COUNT = 2048;

  record Open(Generation generation, ExchangeSettings settings)
      implements Request<Acknowledgement> {}

  /**
   * The first {@code finishedCount} units get a receipt; the writers of the others are abandoned.
   */
  record Produce(
      Open open,
      SimulatedRows table,
      List<ExchangeUnit> units,
      int finishedCount,
      int rangeCount,
      long hashSeed)
      implements Request<Receipts> {}

  /** In the order of the units. */
  record Receipts(List<WriterReceipt> receipts) {}

  record Commit(Open open, List<WriterReceipt> receipts) implements Request<LostRanges> {}

  record LostRanges(List<Integer> rangeIndexes) {}

  record Consume(Open open) implements Request<Checksums> {}

  record Checksums(Map<Integer, Long> checksumsByRange) {}

  final SimulatedTransport transport;
  final MemoryAccount account;
  final SpillSpace spillSpace;
  final ExchangeService service;
  Duration maxWorkDelay = Duration.ofNanos(200_000);
  long peakReservedBytes;
  long peakBufferedBytes;
  long peakUnchargedBytes;
  private final RandomGenerator random;
  private final Set<NodeExchange> exchanges = new LinkedHashSet<>();

  /** An upper bound on the copies of chunks for which writers wait. */
  private long writerBytes;

  SimulatedNode(SimulatedCells cluster, int nodeId, long poolBytes, SpillSpace spillSpace) {
    this.spillSpace = spillSpace;
    random = cluster.simulation.getRandom();
    transport = cluster.simulation.startProcess(SimulatedCells.getAddress(nodeId));
    account = new MemoryPool(poolBytes).openAccount();
    service =
        ExchangeService.startService(
            new ExchangeEnvironment(
                nodeId,
                new MeteredTransport(transport, cluster::getTraffic),
                SimulatedCells::getAddress,
                this::scheduleWork,
                random));
    transport.registerBlockingHandler(
        Open.class,
        open -> {
          var _ = openGeneration(open);
          return new Acknowledgement();
        });
    transport.registerRequestHandler(Produce.class, this::produceUnits);
    transport.registerRequestHandler(
        Commit.class,
        commit ->
            openGeneration(commit.open())
                .commitWriters(commit.receipts())
                .thenApply(response -> new LostRanges(response.lostRangeIndexes())));
    transport.registerBlockingHandler(Consume.class, this::consumeRanges);
  }

  NodeExchange openGeneration(Open open) {
    NodeExchange exchange =
        service.openGeneration(
            open.generation(), open.settings(), account, spillSpace, LEASE_DURATION);
    exchanges.add(exchange);
    return exchange;
  }

  private void scheduleWork(Runnable work) {
    transport.execute(this::measureMemory);
    transport.scheduleTask(Duration.ofNanos(random.nextLong(maxWorkDelay.toNanos())), work);
  }

  private void measureMemory() {
    long bufferedBytes = exchanges.stream().mapToLong(NodeExchange::getBufferedBytes).sum();
    peakBufferedBytes = Math.max(peakBufferedBytes, bufferedBytes);
    peakReservedBytes = Math.max(peakReservedBytes, account.getReservedBytes());
    peakUnchargedBytes =
        Math.max(peakUnchargedBytes, bufferedBytes - writerBytes - account.getReservedBytes());
  }

  private CompletableFuture<Receipts> produceUnits(Produce produce) {
    NodeExchange exchange = openGeneration(produce.open());
    List<CompletableFuture<WriterReceipt>> receipts = new ArrayList<>();
    for (ExchangeUnit unit : produce.units()) {
      ExchangeWriter writer = exchange.openWriter();
      CompletableFuture<Void> writes =
          writeChunks(writer, produce, produce.table().generateRows(unit), 0);
      if (receipts.size() < produce.finishedCount()) {
        receipts.add(writes.thenCompose(_ -> writer.finishWriter()));
      }
    }
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new Receipts(receipts.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Void> writeChunks(
      ExchangeWriter writer, Produce produce, Batch rows, int start) {
    if (start == rows.rowCount()) {
      return CompletableFuture.completedFuture(null);
    }
    int end = Math.min(rows.rowCount(), start + CHUNK_ROW_COUNT);
    Batch chunk = rows.selectRows(IntStream.range(start, end).toArray());
    byte[] block =
        SimulatedRows.encodeBlock(writer, chunk, produce.rangeCount(), produce.hashSeed());
    writerBytes += block.length;
    return writer
        .writeBlock(block)
        .whenComplete((_, _) -> writerBytes -= block.length)
        .thenComposeAsync(_ -> writeChunks(writer, produce, rows, end), this::scheduleWork);
  }

  private Checksums consumeRanges(Consume consume) {
    Map<Integer, Long> checksums = new TreeMap<>();
    openGeneration(consume.open())
        .getRanges()
        .forEach(
            (rangeIndex, rows) -> {
              if (rows.isDone()) {
                checksums.put(rangeIndex, SimulatedRows.computeChecksum(rows.join()));
              }
            });
    return new Checksums(checksums);
  }
}
