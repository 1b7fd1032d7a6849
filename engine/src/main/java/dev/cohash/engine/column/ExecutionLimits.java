package dev.cohash.engine.column;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces cancellation and the memory limit. Operators keep their buffers for reuse, so growth is
 * charged and few bytes are ever released. Thread-safe.
 */
public final class ExecutionLimits implements AutoCloseable {
  /** The estimated size of a boxed value and the reference to it. */
  public static final int BOXED_VALUE_BYTES = 64;

  /** Long enough for the gather kernels to load a small table into registers. */
  private static final int MIN_ARRAY_LENGTH = 32;

  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  private final BooleanSupplier cancellation;
  private final MemoryPool.Reservation memory;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Queue<ExecutionLimits> scopes = new ConcurrentLinkedQueue<>();

  public ExecutionLimits(BooleanSupplier cancellation, MemoryPool.Reservation memory) {
    this.cancellation = cancellation;
    this.memory = memory;
  }

  /** Returns the same limits with a separate account, for memory that is released as a whole. */
  public ExecutionLimits createScope() {
    ExecutionLimits scope = new ExecutionLimits(cancellation, memory);
    scopes.add(scope);
    return scope;
  }

  public void checkCancellation() {
    memory.checkRevocation();
    if (cancellation.getAsBoolean()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement during execution");
    }
  }

  public long getAvailableBytes() {
    return memory.getPool().getAvailableBytes();
  }

  /** Charges {@code byteCount} bytes before they are allocated, and may wait for them. */
  public void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount, this::checkCancellation);
    reservedBytes.addAndGet(byteCount);
  }

  /** Refunds the bytes of an array that is no longer referenced. */
  public void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
    memory.releaseBytes(byteCount);
  }

  /** Refunds all bytes that were charged through this object and its scopes. */
  @Override
  public void close() {
    scopes.forEach(ExecutionLimits::close);
    memory.releaseBytes(reservedBytes.getAndSet(0));
  }

  /** Returns {@code array}, or a zero-extended copy that has at least {@code length} elements. */
  public long[] growArray(long[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Long.BYTES));
  }

  public double[] growArray(double[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Double.BYTES));
  }

  public int[] growArray(int[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Integer.BYTES));
  }

  public byte[] growArray(byte[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, 1));
  }

  public boolean[] growArray(boolean[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, 1));
  }

  public @Nullable Object[] growArray(@Nullable Object[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, BOXED_VALUE_BYTES));
  }

  private int reserveGrowth(int length, long requiredLength, int elementBytes) {
    if (requiredLength > MAX_ARRAY_LENGTH) {
      throw MemoryPool.createLimitError(
          "query needs an array of %d elements; the limit is %d"
              .formatted(requiredLength, MAX_ARRAY_LENGTH));
    }
    int newLength =
        Math.clamp(Math.max(requiredLength, 2L * length), MIN_ARRAY_LENGTH, MAX_ARRAY_LENGTH);
    reserveBytes((long) (newLength - length) * elementBytes);
    return newLength;
  }
}
