package dev.cohash.load.copy;

import dev.cohash.common.memory.SessionMemory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Charges the buffers and the unparsed blocks of one COPY to its client. Used by the thread that
 * reads the input; closing waits until every block is parsed.
 */
final class CopyMemory implements AutoCloseable {
  /** While the process has more than this to parse, each COPY has only one pending block. */
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** Parsing holds a block's text as characters and as values. */
  private static final int LARGE_BLOCK_COPY_COUNT = 5;

  private static final AtomicLong PROCESS_PENDING_BYTES = new AtomicLong();

  private record PendingBlock(long byteCount, CompletableFuture<Boolean> parsed) {}

  private final SessionMemory account;
  private final Consumer<CopyBlock> blockConsumer;
  private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private long reservedBytes;

  /** {@code blockConsumer} must have each block parsed on any thread, or throw. */
  CopyMemory(SessionMemory account, Consumer<CopyBlock> blockConsumer) {
    this.account = account;
    this.blockConsumer = blockConsumer;
  }

  void reserveBytes(long byteCount) {
    account.reserveBytes(byteCount);
    reservedBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    account.releaseBytes(byteCount);
    reservedBytes -= byteCount;
  }

  /**
   * Passes on {@code block}, which holds {@code heapBytes} for {@code inputBytes} of data. The heap
   * of each parsing thread covers a block of the usual size.
   */
  void submitBlock(CopyBlock block, long heapBytes, long inputBytes) {
    long byteCount =
        heapBytes + LARGE_BLOCK_COPY_COUNT * Math.max(0, inputBytes - 2L * BlockCutter.BLOCK_BYTES);
    while (!pendingBlocks.isEmpty()
        && (pendingBlocks.element().parsed().isDone()
            || PROCESS_PENDING_BYTES.get() + byteCount > MAX_PENDING_BYTES)) {
      releaseFirstBlock();
    }
    reserveBytes(byteCount);
    PROCESS_PENDING_BYTES.addAndGet(byteCount);
    CompletableFuture<Boolean> parsed = new CompletableFuture<>();
    var _ = parsed.thenRun(() -> PROCESS_PENDING_BYTES.addAndGet(-byteCount));
    pendingBlocks.add(new PendingBlock(byteCount, parsed));
    try {
      blockConsumer.accept(
          (timeZone, dateOrder) -> {
            try {
              return block.parseRows(timeZone, dateOrder);
            } finally {
              parsed.complete(true);
            }
          });
    } catch (RuntimeException | Error e) {
      parsed.complete(false);
      throw e;
    }
  }

  @Override
  public void close() {
    while (!pendingBlocks.isEmpty()) {
      releaseFirstBlock();
    }
    releaseBytes(reservedBytes);
  }

  private void releaseFirstBlock() {
    PendingBlock block = pendingBlocks.remove();
    block.parsed().join();
    releaseBytes(block.byteCount());
  }
}
