package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects slices into blocks, and sends each until the receiver returns its credit. Holds the
 * memory of two blocks: an open one, and a sealed one in flight. A stream whose receiver refuses it
 * or does not respond closes, and discards further rows, so that other streams proceed. Confined to
 * the event loop.
 */
final class OutboundStream {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(1);

  /** With fewer rows, the larger column headers of a packed batch outweigh its savings. */
  private static final int MIN_PACKED_ROW_COUNT = 4;

  private record Append(Queue<Slice> slices, CompletableFuture<Void> future) {}

  private record Flush(long blockCount, CompletableFuture<Boolean> future) {}

  private final GenerationContext context;
  private final int receiverId;
  private final int rangeIndex;
  private final Queue<Append> appends = new ArrayDeque<>();
  private final Queue<Flush> flushes = new ArrayDeque<>();
  private final List<Batch> openRows = new ArrayList<>();
  private long openBytes;
  private @Nullable List<Long> openRejectedTags;
  private boolean hasSealedBlock;
  private long sealedBytes;
  private long bufferedBytes;
  private long grantedCount;
  private Duration unresponsiveTime = Duration.ZERO;
  private boolean isClosed;

  OutboundStream(GenerationContext context, int receiverId, int rangeIndex) {
    this.context = context;
    this.receiverId = receiverId;
    this.rangeIndex = rangeIndex;
    context.reserveBytes(2L * context.settings.blockBytes());
    context.addFailureListener(this::closeStream);
  }

  /** Appends to each stream. Completes when every slice is in a block or discarded. */
  static CompletableFuture<Void> appendToStreams(
      List<OutboundStream> streams, List<List<Slice>> slicesByStream) {
    return CompletableFuture.allOf(
        IntStream.range(0, streams.size())
            .filter(index -> !slicesByStream.get(index).isEmpty())
            .mapToObj(index -> streams.get(index).appendSlices(slicesByStream.get(index)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Sends the rows of all completed appends. Completes with false if the stream closes first. */
  CompletableFuture<Boolean> flushStream() {
    CompletableFuture<Boolean> future = context.createFuture();
    long blockCount = grantedCount + (hasSealedBlock ? 1 : 0) + (hasOpenBlock() ? 1 : 0);
    if (isClosed || blockCount == grantedCount) {
      future.complete(!isClosed);
    } else {
      flushes.add(new Flush(blockCount, future));
      advanceStream();
    }
    return future;
  }

  /** Like {@link #flushStream}, and marks the last block. All appends must have completed. */
  CompletableFuture<Boolean> finishStream(List<Long> rejectedTags) {
    checkState(appends.isEmpty(), "%s appends are pending", appends.size());
    openRejectedTags = rejectedTags;
    return flushStream();
  }

  /** Discards the unsent rows, and releases the memory. */
  void closeStream() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    context.account.releaseBytes(
        2L * context.settings.blockBytes()
            + context.getExcessBytes(openBytes)
            + context.getExcessBytes(sealedBytes));
    addBufferedBytes(-bufferedBytes);
    openRows.clear();
    List<Append> discardedAppends = List.copyOf(appends);
    List<Flush> discardedFlushes = List.copyOf(flushes);
    appends.clear();
    flushes.clear();
    // Last, since their dependents may call this stream. A failed context fails them itself.
    if (!context.hasFailed()) {
      discardedAppends.forEach(append -> append.future().complete(null));
      discardedFlushes.forEach(flush -> flush.future().complete(false));
    }
  }

  private CompletableFuture<Void> appendSlices(List<Slice> slices) {
    CompletableFuture<Void> future = context.createFuture();
    if (isClosed) {
      future.complete(null);
    } else {
      slices.forEach(slice -> addBufferedBytes(slice.byteCount()));
      appends.add(new Append(new ArrayDeque<>(slices), future));
      advanceStream();
    }
    return future;
  }

  private boolean hasOpenBlock() {
    return !openRows.isEmpty() || openRejectedTags != null;
  }

  private void advanceStream() {
    List<Append> completedAppends = new ArrayList<>();
    fillOpenBlock(completedAppends);
    if (!isClosed
        && !hasSealedBlock
        && hasOpenBlock()
        && !(appends.isEmpty() && flushes.isEmpty())) {
      sealOpenBlock();
      fillOpenBlock(completedAppends);
    }
    // Last, since their dependents may call this stream.
    completedAppends.forEach(append -> append.future().complete(null));
  }

  private void fillOpenBlock(List<Append> completedAppends) {
    while (!appends.isEmpty()) {
      Queue<Slice> slices = appends.element().slices();
      long byteCount = openBytes + slices.element().byteCount();
      if (byteCount > context.settings.blockBytes() && !openRows.isEmpty()) {
        if (compactOpenBlock()) {
          continue;
        }
        return;
      }
      openRows.add(slices.remove().rows());
      openBytes = byteCount;
      if (slices.isEmpty()) {
        completedAppends.add(appends.remove());
      }
      context.reserveBytes(context.getExcessBytes(byteCount));
    }
  }

  /** Concatenates the slices of the open block, if that frees a quarter of a block. */
  private boolean compactOpenBlock() {
    List<DataType> types = openRows.getFirst().types();
    long freedBytes = (openRows.size() - 1) * Slice.getOverheadBytes(types.size());
    if (freedBytes <= context.settings.blockBytes() / 4) {
      return false;
    }
    Batch rows = Batch.concatenateBatches(types, openRows);
    openRows.clear();
    openRows.add(rows);
    openBytes -= freedBytes;
    addBufferedBytes(-freedBytes);
    return true;
  }

  private void sealOpenBlock() {
    List<Batch> batches = List.copyOf(openRows);
    List<Long> rejectedTags = openRejectedTags;
    hasSealedBlock = true;
    sealedBytes = openBytes;
    openRows.clear();
    openBytes = 0;
    openRejectedTags = null;
    context.propagateFailure(
        context
            .submitWork(() -> new PushBlock.Block(encodeRows(batches), rejectedTags))
            .thenAccept(block -> sendPush(block, false)));
  }

  private static byte @Nullable [] encodeRows(List<Batch> batches) {
    return batches.isEmpty()
        ? null
        : Batch.concatenateBatches(batches.getFirst().types(), batches)
            .toPackedBytes(MIN_PACKED_ROW_COUNT);
  }

  private void sendPush(PushBlock.Block block, boolean isPoll) {
    if (isClosed) {
      return;
    }
    PushBlock push =
        new PushBlock(
            context.generationId,
            rangeIndex,
            rangeIndex == PushBlock.RELAY ? context.nodeIndex : context.cellIndex,
            context.incarnation,
            grantedCount,
            isPoll ? null : block);
    Address address = context.environment.addresses().apply(receiverId);
    long startNanos = context.eventLoop.getTimeNanos();
    context.propagateFailure(
        context
            .environment
            .transport()
            .sendRequest(address, push, context.settings.getRequestTimeout())
            .handle(
                (response, error) -> error == null ? response.status() : PushBlock.Status.UNKNOWN)
            .thenAccept(status -> handleStatus(status, block, startNanos)));
  }

  private void handleStatus(PushBlock.Status status, PushBlock.Block block, long startNanos) {
    if (isClosed) {
      return;
    }
    if (status != PushBlock.Status.UNKNOWN) {
      unresponsiveTime = Duration.ZERO;
    }
    switch (status) {
      case GRANTED -> releaseSealedBlock();
      case WITHHELD -> sendPush(block, true);
      case MISSING -> sendPush(block, false);
      case UNKNOWN -> scheduleRetry(block, startNanos);
      case REFUSED -> closeStream();
    }
  }

  private void releaseSealedBlock() {
    context.account.releaseBytes(context.getExcessBytes(sealedBytes));
    addBufferedBytes(-sealedBytes);
    sealedBytes = 0;
    hasSealedBlock = false;
    grantedCount++;
    while (!flushes.isEmpty() && flushes.element().blockCount() <= grantedCount) {
      flushes.remove().future().complete(true);
    }
    advanceStream();
  }

  private void scheduleRetry(PushBlock.Block block, long startNanos) {
    Duration requestTimeout = context.settings.getRequestTimeout();
    // The cap keeps a pause of this process from counting against the receiver.
    Duration elapsed =
        Comparators.min(
            Duration.ofNanos(context.eventLoop.getTimeNanos() - startNanos), requestTimeout);
    Duration delay =
        Comparators.min(unresponsiveTime.plus(MIN_RETRY_DELAY), requestTimeout.minus(elapsed));
    unresponsiveTime = unresponsiveTime.plus(elapsed).plus(delay);
    if (unresponsiveTime.compareTo(context.settings.getStreamTimeout()) >= 0) {
      closeStream();
    } else {
      context.eventLoop.scheduleTask(delay, () -> sendPush(block, true));
    }
  }

  private void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    context.bufferedBytes += byteCount;
  }
}
