package dev.cohash.engine.column;

import dev.cohash.common.memory.QueryComputation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the buffers that an operator tree keeps for each subexpression and grouping set, whose
 * owners have no reference to its {@link ExecutionLimits}. Confined to the executing thread.
 */
public final class BufferMemory {
  /** The heap outside the memory pool covers this much for each of a few operator trees. */
  private static final long UNCHARGED_BYTES =
      Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 256);

  private static final ScopedValue<BufferMemory> CURRENT = ScopedValue.newInstance();

  private final ExecutionLimits limits;
  private long usedBytes;
  private long coveredBytes;

  /** The buffers stay charged until {@code limits} is closed. */
  public BufferMemory(ExecutionLimits limits) {
    this.limits = limits;
    coveredBytes = QueryComputation.allowsUnchargedBuffers() ? UNCHARGED_BYTES : 0;
  }

  /** Runs {@code execution}, whose buffers on this thread are charged to this object. */
  public <T> T runExecution(Supplier<T> execution) {
    return ScopedValue.where(CURRENT, this).call(execution::get);
  }

  /** Runs {@code evaluation}, whose buffers are garbage afterwards. Later ones reuse the charge. */
  public static <T extends @Nullable Object> T runWithTemporaryBuffers(Supplier<T> evaluation) {
    if (!CURRENT.isBound()) {
      return evaluation.get();
    }
    BufferMemory memory = CURRENT.get();
    long previousBytes = memory.usedBytes;
    try {
      return evaluation.get();
    } finally {
      memory.usedBytes = previousBytes;
    }
  }

  /** Charges {@code byteCount} bytes to the execution on this thread, if there is one. */
  public static void reserveBytes(long byteCount) {
    QueryComputation.checkHeap();
    if (CURRENT.isBound()) {
      BufferMemory memory = CURRENT.get();
      long requiredBytes = memory.usedBytes + byteCount;
      if (requiredBytes > memory.coveredBytes) {
        memory.limits.reserveBytes(requiredBytes - memory.coveredBytes);
        memory.coveredBytes = requiredBytes;
      }
      memory.usedBytes = requiredBytes;
    }
  }
}
