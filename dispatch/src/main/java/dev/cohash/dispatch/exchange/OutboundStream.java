package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects slices into blocks, and sends each until the receiver returns its credit. Holds the
 * memory of two blocks: an open one, and a sealed one in flight. A stream whose receiver refuses it
 * or does not respond closes, and discards further rows, so that other streams proceed. Confined to
 * the event loop.
 */
final class OutboundStream {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(1);

  private record Append(Queue<ByteBuffer> slices, CompletableFuture<Void> future) {}

  private record Flush(long blockCount, CompletableFuture<Boolean> future) {}

  private final GenerationContext context;
  private final int receiverId;
  private final int rangeIndex;
  private final Queue<Append> appends = new ArrayDeque<>();
  private final Queue<Flush> flushes = new ArrayDeque<>();
  private final int blockBytes;
  private byte[] openBlock = {};
  private int openBytes;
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
    blockBytes =
        rangeIndex == PushBlock.RELAY ? context.relayBlockBytes : context.settings.blockBytes();
    context.reserveBytes(2L * blockBytes);
    context.addFailureListener(this::closeStream);
  }

  /** Appends to each stream. Completes when every slice is in a block or discarded. */
  static CompletableFuture<Void> appendToStreams(
      ListMultimap<OutboundStream, ByteBuffer> slicesByStream) {
    return CompletableFuture.allOf(
        slicesByStream.keySet().stream()
            .map(stream -> stream.appendSlices(slicesByStream.get(stream)))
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
        2L * blockBytes + getExcessBytes(openBytes) + getExcessBytes(sealedBytes));
    addBufferedBytes(-bufferedBytes);
    openBlock = new byte[0];
    openBytes = 0;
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

  private CompletableFuture<Void> appendSlices(List<ByteBuffer> slices) {
    CompletableFuture<Void> future = context.createFuture();
    if (isClosed) {
      future.complete(null);
    } else {
      slices.forEach(slice -> addBufferedBytes(slice.remaining()));
      appends.add(new Append(new ArrayDeque<>(slices), future));
      advanceStream();
    }
    return future;
  }

  private boolean hasOpenBlock() {
    return openBytes > 0 || openRejectedTags != null;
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
      Queue<ByteBuffer> slices = appends.element().slices();
      int byteCount = Math.addExact(openBytes, slices.element().remaining());
      if (byteCount > blockBytes && openBytes > 0) {
        return;
      }
      if (byteCount > openBlock.length) {
        openBlock =
            Arrays.copyOf(openBlock, Math.max(byteCount, Math.min(2 * byteCount, blockBytes)));
      }
      slices.remove().get(openBlock, openBytes, byteCount - openBytes);
      openBytes = byteCount;
      if (slices.isEmpty()) {
        completedAppends.add(appends.remove());
      }
      context.reserveBytes(getExcessBytes(byteCount));
    }
  }

  /** Returns the bytes by which a block of {@code byteCount} bytes exceeds its credit. */
  private long getExcessBytes(long byteCount) {
    return Math.max(0, byteCount - blockBytes);
  }

  private void sealOpenBlock() {
    PushBlock.Block block =
        new PushBlock.Block(Arrays.copyOf(openBlock, openBytes), openRejectedTags);
    hasSealedBlock = true;
    sealedBytes = openBytes;
    openBlock = openBytes > blockBytes ? new byte[0] : openBlock;
    openBytes = 0;
    openRejectedTags = null;
    // A local receiver may respond at once, which must not reenter this stream.
    context.eventLoop.execute(() -> sendPush(block, false));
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
    long startNanos = context.eventLoop.getTimeNanos();
    context.propagateFailure(
        deliverPush(push).thenAccept(status -> handleStatus(status, block, startNanos)));
  }

  private CompletableFuture<PushBlock.Status> deliverPush(PushBlock push) {
    ExchangeEnvironment environment = context.environment;
    if (receiverId == environment.nodeId()) {
      return CompletableFuture.completedFuture(push).thenCompose(context.localReceiver);
    }
    return environment
        .transport()
        .sendRequest(
            environment.addresses().apply(receiverId), push, context.settings.getRequestTimeout())
        .handle((response, error) -> error == null ? response.status() : PushBlock.Status.UNKNOWN);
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
    context.account.releaseBytes(getExcessBytes(sealedBytes));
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
