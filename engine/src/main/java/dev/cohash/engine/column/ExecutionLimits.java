package dev.cohash.engine.column;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.WorkCounter;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryCache;
import dev.cohash.common.memory.QueryComputation;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Enforces cancellation and the memory limit. Operators keep their buffers for reuse, so growth is
 * charged and few bytes are ever released. Thread-safe.
 */
public final class ExecutionLimits extends ArrayAllocator implements AutoCloseable {
  private final BooleanSupplier cancellation;
  private final MemoryAccount memory;

  /** Charges a new child of {@code parent}. */
  public ExecutionLimits(BooleanSupplier cancellation, MemoryAccount parent) {
    this.cancellation = cancellation;
    memory = parent.openChild();
  }

  /** Returns the same limits with a separate account, for memory that is released as a whole. */
  public ExecutionLimits createScope() {
    return new ExecutionLimits(cancellation, memory);
  }

  /** Called once for each chunk of rows, which it also counts as work. */
  public void checkCancellation() {
    WorkCounter.countChunk();
    pollCancellation();
  }

  /** For the checks that a timer or a wait causes, whose count depends on the machine. */
  private void pollCancellation() {
    QueryComputation.checkHeap();
    memory.checkRevocation();
    if (cancellation.getAsBoolean()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement during execution");
    }
  }

  /** Runs {@code computation}, whose {@link Checkpoints} enforce these limits. */
  public <T> T runWithCheckpoints(Supplier<T> computation) {
    return QueryComputation.runComputation(
        memory, () -> Checkpoints.runWithCheck(this::pollCancellation, computation));
  }

  public MemoryCache getCache() {
    return memory.getPool().getCache();
  }

  public long getAvailableBytes() {
    return memory.getPool().getAvailableBytes();
  }

  @Override
  public void reserveBytes(long byteCount) {
    QueryComputation.checkHeap();
    memory.reserveBytes(byteCount, this::pollCancellation);
  }

  /** Refunds the bytes of an array that is no longer referenced. */
  public void releaseBytes(long byteCount) {
    memory.releaseBytes(byteCount);
  }

  /** Refunds all bytes that were charged through this object and its scopes. */
  @Override
  public void close() {
    memory.close();
  }
}
