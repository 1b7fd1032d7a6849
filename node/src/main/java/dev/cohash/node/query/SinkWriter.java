package dev.cohash.node.query;

import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.exchange.ExchangeEndpoint;
import dev.cohash.dispatch.exchange.ExchangeWriter;
import dev.cohash.dispatch.exchange.GenerationId;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.partition.HashPartitioner;
import dev.cohash.engine.partition.Partitioner;
import dev.cohash.engine.partition.RangePartitioner;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the rows of one execution to an exchange, and blocks while its streams lack credit. */
final class SinkWriter implements ResultWriter {
  private final ExchangeWriter writer;
  private final List<DataType> types;
  private final List<Integer> keyIndexes;
  private final Partitioner partitioner;
  private final ExecutionLimits limits;
  private final SliceBuffer buffer;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  SinkWriter(
      ExchangeEndpoint exchanges,
      ExchangeSink sink,
      List<Variable> layout,
      ExecutionLimits limits) {
    this.limits = limits;
    writer =
        exchanges.getGeneration(new GenerationId(sink.exchangeId(), 0)).exchange().openWriter();
    types = Layouts.getTypes(layout);
    List<Variable> keys;
    switch (sink.partitioning()) {
      case ExchangeSink.ByHash hash -> {
        keys = hash.keys();
        partitioner = new HashPartitioner(hash.rangeCount(), 0);
      }
      case ExchangeSink.ByOrder order -> {
        keys = Plans.getSortVariables(order.keys());
        partitioner = new RangePartitioner(order.keys(), order.boundaries());
      }
    }
    keyIndexes = keys.stream().map(layout::indexOf).toList();
    buffer = writer.createBuffer(partitioner.getRangeCount(), limits);
  }

  @Override
  public void consumeChunk(ColumnSource columns, int rowCount) {
    Batch rows = columns.toBatch(types, rowCount);
    buffer.appendRows(rows, partitioner.findRanges(rows.selectColumns(keyIndexes)));
    if (buffer.isFull()) {
      flushBuffer();
    }
  }

  /** Returns the receipt, once the relays have all rows. */
  @Override
  public Batch finishWriter() {
    flushBuffer();
    awaitResult(lastWrite);
    return awaitResult(writer.finishWriter()).toBatch();
  }

  /** Waits only for the previous block, so that the plan runs while this one is sent. */
  private void flushBuffer() {
    awaitResult(lastWrite);
    lastWrite = writer.writeBlock(buffer.drainBlock());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return Futures.awaitResult(future, limits::checkCancellation);
  }
}
