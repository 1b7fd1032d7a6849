package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes each block of one sender to a processor once, in order and one at a time. Holds the memory
 * of one block, which is the sender's credit. Confined to the event loop.
 */
final class InboundStream {
  private record DeferredResponse(
      CompletableFuture<PushBlock.Status> future, EventLoop.Timer timer) {}

  private final GenerationContext context;
  private final int blockBytes;
  private final Function<PushBlock.Block, CompletableFuture<?>> processor;
  private OptionalLong senderIncarnation = OptionalLong.empty();
  private long processedCount;
  private boolean isProcessing;
  private boolean isClosed;
  private @Nullable DeferredResponse deferredResponse;

  /**
   * The future of {@code processor} completes when the block no longer needs this stream's memory.
   */
  InboundStream(
      GenerationContext context,
      int blockBytes,
      Function<PushBlock.Block, CompletableFuture<?>> processor) {
    this.context = context;
    this.processor = processor;
    this.blockBytes = blockBytes;
    context.reserveBytes(blockBytes);
  }

  boolean hasSender(long incarnation) {
    return senderIncarnation.equals(OptionalLong.of(incarnation));
  }

  CompletableFuture<PushBlock.Status> handlePush(PushBlock push) {
    if (senderIncarnation.isEmpty()) {
      senderIncarnation = OptionalLong.of(push.incarnation());
    }
    if (!hasSender(push.incarnation()) || context.hasFailed()) {
      return CompletableFuture.completedFuture(PushBlock.Status.REFUSED);
    }
    if (push.sequenceNumber() < processedCount) {
      return CompletableFuture.completedFuture(PushBlock.Status.GRANTED);
    }
    // A gap means that an earlier incarnation of this node received the preceding blocks.
    if (isClosed || push.sequenceNumber() > processedCount) {
      return CompletableFuture.completedFuture(PushBlock.Status.REFUSED);
    }
    if (isProcessing) {
      return deferResponse();
    }
    PushBlock.Block block = push.block();
    if (block == null) {
      return CompletableFuture.completedFuture(PushBlock.Status.MISSING);
    }
    CompletableFuture<PushBlock.Status> response = deferResponse();
    processBlock(block);
    return response;
  }

  /** Releases the credit, and refuses further blocks. Called at most once. */
  void closeStream() {
    isClosed = true;
    context.account.releaseBytes(blockBytes);
  }

  private void processBlock(PushBlock.Block block) {
    long excessBytes = Math.max(0, block.rows().length - blockBytes);
    context.reserveBytes(excessBytes);
    if (context.hasFailed()) {
      return;
    }
    isProcessing = true;
    context.propagateFailure(processor.apply(block).thenRun(() -> grantCredit(excessBytes)));
  }

  private void grantCredit(long excessBytes) {
    context.account.releaseBytes(excessBytes);
    isProcessing = false;
    processedCount++;
    sendDeferredResponse(PushBlock.Status.GRANTED);
  }

  /** Responds before the request times out, so the sender can tell back pressure from a failure. */
  private CompletableFuture<PushBlock.Status> deferResponse() {
    if (deferredResponse == null) {
      deferredResponse =
          new DeferredResponse(
              new CompletableFuture<>(),
              context.eventLoop.scheduleTask(
                  context.settings.getRequestTimeout().dividedBy(2),
                  () -> sendDeferredResponse(PushBlock.Status.WITHHELD)));
    }
    return deferredResponse.future();
  }

  private void sendDeferredResponse(PushBlock.Status status) {
    DeferredResponse response = deferredResponse;
    deferredResponse = null;
    if (response != null) {
      response.timer().cancelTimer();
      response.future().complete(status);
    }
  }
}
