package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.slice.SliceBuffer;
import dev.cohash.engine.slice.SliceCursor;
import dev.cohash.rpc.Futures;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The output of one worker, which counts whole or not at all. A writer that is abandoned needs no
 * cleanup. Used by one thread at a time, which waits for each future before its next call.
 */
public final class ExchangeWriter {
  private final GenerationContext context;
  private final RelayTable relayTable;
  private final List<OutboundStream> streams;
  private final long writerTag;
  private final long[] rowCounts;

  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private boolean isFinished;

  ExchangeWriter(
      GenerationContext context,
      RelayTable relayTable,
      List<OutboundStream> streams,
      long writerTag) {
    this.context = context;
    this.relayTable = relayTable;
    this.streams = streams;
    this.writerTag = writerTag;
    rowCounts = new long[streams.size()];
  }

  /** Returns a buffer that encodes the blocks for {@link #writeBlock}. */
  public SliceBuffer createBuffer(int rangeCount, ExecutionLimits limits) {
    // Slices of half a block leave no block less than half full.
    return new SliceBuffer(
        context.settings.types(), rangeCount, writerTag, context.settings.blockBytes() / 2, limits);
  }

  /**
   * Sends the slices of {@code block} whose ranges are in the generation. The caller accounts for
   * {@code block} until the future completes, which back pressure delays.
   */
  public CompletableFuture<Void> writeBlock(byte[] block) {
    checkWritable();
    ListMultimap<OutboundStream, ByteBuffer> slices =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (SliceCursor cursor = new SliceCursor(block); cursor.nextSlice(); ) {
      int relayIndex = relayTable.getRelayIndex(cursor.getRangeIndex());
      if (relayIndex != RelayTable.ABSENT) {
        rowCounts[relayIndex] += cursor.getRowCount();
        slices.put(streams.get(relayIndex), cursor.getSlice());
      }
    }
    lastWrite = Futures.composeOn(context.eventLoop, () -> OutboundStream.appendToStreams(slices));
    return lastWrite.copy();
  }

  /**
   * Completes when each relay has the rows or is unreachable, so they survive the loss of this
   * node. Fails with SQLSTATE 08006 if most relays lack rows: this node is then cut off or has
   * restarted, and another replica should produce the rows.
   */
  public CompletableFuture<WriterReceipt> finishWriter() {
    checkWritable();

    isFinished = true;
    WriterReceipt receipt =
        new WriterReceipt(
            context.generationId,
            context.environment.nodeId(),
            context.incarnation,
            writerTag,
            Arrays.stream(rowCounts).boxed().toList());
    return Futures.composeOn(context.eventLoop, this::flushStreams).thenApply(_ -> receipt);
  }

  private CompletableFuture<Void> flushStreams() {
    List<CompletableFuture<Boolean>> deliveries =
        IntStream.range(0, streams.size())
            .filter(index -> rowCounts[index] > 0)
            .mapToObj(index -> streams.get(index).flushStream())
            .toList();
    return CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> checkDeliveries(deliveries));
  }

  private void checkDeliveries(List<CompletableFuture<Boolean>> deliveries) {
    long failedCount = deliveries.stream().filter(delivery -> !delivery.join()).count();
    if (failedCount > streams.size() / 2) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE,
          "node %d could not deliver rows to %d of the %d relays of its cell"
              .formatted(context.environment.nodeId(), failedCount, streams.size()));
    }
  }

  private void checkWritable() {
    checkState(!isFinished, "writer %s is finished", writerTag);
    checkState(lastWrite.isDone(), "writer %s has a pending write", writerTag);
  }
}
