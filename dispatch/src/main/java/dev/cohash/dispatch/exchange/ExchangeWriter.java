package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Futures;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  private final Set<Integer> unitIds = new HashSet<>();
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

  /**
   * Copies the rows whose ranges are in the generation, on the calling thread. The caller accounts
   * for that copy until the future completes, which back pressure delays.
   *
   * @param unitId the {@link ExchangeUnit#id} of the unit that the rows derive from
   * @param rangeIndexes the range of each row
   */
  public CompletableFuture<Void> writeRows(int unitId, Batch rows, int[] rangeIndexes) {
    checkWritable();
    unitIds.add(unitId);
    int[] selectedRows = new int[rows.rowCount()];
    int[] relayIndexes = new int[rows.rowCount()];
    long[] streamIndexes = new long[rows.rowCount()];
    int selectedCount = 0;
    for (int row = 0; row < selectedRows.length; row++) {
      int relayIndex = relayTable.getRelayIndex(rangeIndexes[row]);
      if (relayIndex != RelayTable.ABSENT) {
        rowCounts[relayIndex]++;
        relayIndexes[selectedCount] = relayIndex;
        streamIndexes[selectedCount] = relayTable.getStreamIndex(rangeIndexes[row]);
        selectedRows[selectedCount++] = row;
      }
    }
    Batch selected =
        selectedCount == rows.rowCount() ? rows : rows.selectRows(selectedRows, 0, selectedCount);
    List<List<Slice>> slices =
        Slice.partitionRows(
            TagColumns.appendTags(selected, unitId, writerTag, streamIndexes),
            Arrays.copyOf(relayIndexes, selectedCount),
            streams.size(),
            context.settings.blockBytes());
    lastWrite =
        Futures.composeOn(context.eventLoop, () -> OutboundStream.appendToStreams(streams, slices));
    return lastWrite.copy();
  }

  /**
   * Completes when each relay has the rows or is unreachable, so they survive the loss of this
   * node. Fails with SQLSTATE 08006 if most relays lack rows: this node is then cut off or has
   * restarted, and another replica should produce the units.
   *
   * @param units all whose rows were written, including those that had none
   */
  public CompletableFuture<WriterReceipt> finishWriter(List<ExchangeUnit> units) {
    checkWritable();
    checkArgument(
        units.stream().map(ExchangeUnit::id).toList().containsAll(unitIds),
        "units %s lack one of the written ids %s",
        units,
        unitIds);
    isFinished = true;
    WriterReceipt receipt =
        new WriterReceipt(
            context.generationId,
            context.environment.nodeId(),
            context.incarnation,
            writerTag,
            List.copyOf(units),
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
