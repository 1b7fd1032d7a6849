package dev.cohash.coordinator.query;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.execution.stage.WriterStage;
import java.time.Duration;
import java.util.function.Supplier;

/** Charges the inputs of one large write to its session, for as long as the nodes may need them. */
public final class WriteInputMemory implements AutoCloseable {
  /** As long as a large query waits for the role's unsent results. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SessionMemory memory;
  private final long deadlineNanos;
  private final Runnable cancellationCheck;
  private long reservedBytes;

  /** {@code cancellationCheck} runs repeatedly while waiting, and throws to stop. */
  WriteInputMemory(SessionMemory memory, long deadlineNanos, Runnable cancellationCheck) {
    this.memory = memory;
    this.deadlineNanos = deadlineNanos;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Runs {@code computation}, and charges its result. If the role's other connections hold its
   * share, it discards the result, waits for that much memory, and runs {@code computation} again.
   */
  public WriterStage.Inputs computeInputs(Supplier<WriterStage.Inputs> computation) {
    WriterStage.Inputs inputs = computation.get();
    long byteCount = inputs.fragment().length + inputs.coordinatorRows().estimateHeapBytes();
    long endNanos =
        System.nanoTime() + Math.min(MAX_WAIT.toNanos(), deadlineNanos - System.nanoTime());
    while (!tryReserveBytes(byteCount, endNanos)) {
      inputs = null;
      cancellationCheck.run();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return inputs == null ? computation.get() : inputs;
  }

  @Override
  public void close() {
    memory.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** From {@code endNanos} on, it throws the error instead of returning false. */
  private boolean tryReserveBytes(long byteCount, long endNanos) {
    try {
      memory.reserveBytes(byteCount);
      reservedBytes += byteCount;
      return true;
    } catch (SqlException error) {
      if (error.getSqlState() != SqlState.INSUFFICIENT_RESOURCES
          || System.nanoTime() - endNanos >= 0) {
        throw error;
      }
      return false;
    }
  }
}
