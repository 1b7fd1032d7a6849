package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.exchange.ConsumeRange;
import dev.cohash.dispatch.exchange.ExchangeEndpoint;
import dev.cohash.dispatch.exchange.ExchangeWriter;
import dev.cohash.dispatch.exchange.GenerationId;
import dev.cohash.dispatch.exchange.NodeExchange;
import dev.cohash.dispatch.exchange.WriterReceipt;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.partition.HashPartitioner;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.storage.spill.SpillStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The production exchanges of a node with a {@link SimulatedBackend}. The plan of every range
 * returns the rows of its inputs.
 */
final class SimulatedShuffleNode {
  static final List<Variable> COLUMNS =
      List.of(
          new Variable(0, "content", DataType.BIGINT), new Variable(1, "bucket", DataType.BIGINT));
  static final List<DataType> TYPES = COLUMNS.stream().map(Variable::type).toList();

  private final ExchangeEndpoint exchanges;
  private final ExecutionLimits limits =
      new ExecutionLimits(() -> false, new MemoryPool(1L << 50).openAccount());

  SimulatedShuffleNode(SimulatedCluster cluster, int nodeId, SpillStore spillStore) {
    SimulatedTransport transport = cluster.nodes[nodeId];
    SimulatedBackend backend = cluster.backends[nodeId];
    exchanges =
        new ExchangeEndpoint(
            nodeId,
            transport,
            transport,
            backend.getMemoryPool(),
            role -> spillStore.openSpace(role, Long.MAX_VALUE),
            backend.getCoreCount(),
            cluster.simulation.getRandom());
    backend.sink = this::writeRows;
    transport.registerRequestHandler(ConsumeRange.class, this::consumeRange);
  }

  private CompletableFuture<ConsumeRange.Response> consumeRange(ConsumeRange request) {
    NodeExchange exchange = exchanges.getGeneration(request.inputIds().getFirst()).exchange();
    return requireNonNull(exchange.getRanges().get(request.rangeIndex()))
        .thenCompose(rows -> writeRows(request.task(), decodeRows(rows)))
        .thenApply(rows -> new ConsumeRange.Response(rows.toBytes(), List.of(), null));
  }

  private Batch decodeRows(EncodedRows encoded) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    ChunkReader reader = encoded.openReader(limits);
    for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
      rows.addAll(chunk.toRows());
    }
    return Batch.fromRows(TYPES, rows);
  }

  /** Returns the receipt of the sink of {@code task}, or {@code rows} if it has none. */
  private CompletableFuture<Batch> writeRows(Task task, Batch rows) {
    if (!(OptimizedFragment.fromBytes(task.fragment()).sink()
        instanceof ExchangeSink(long exchangeId, ExchangeSink.ByHash(_, int rangeCount)))) {
      return CompletableFuture.completedFuture(rows);
    }
    ExchangeWriter writer =
        exchanges.getGeneration(new GenerationId(exchangeId, 0)).exchange().openWriter();
    SliceBuffer buffer = writer.createBuffer(rangeCount, limits);
    buffer.appendRows(rows, new HashPartitioner(rangeCount, exchangeId).findRanges(rows));
    return writer
        .writeBlock(buffer.drainBlock())
        .thenCompose(_ -> writer.finishWriter())
        .thenApply(WriterReceipt::toBatch);
  }
}
