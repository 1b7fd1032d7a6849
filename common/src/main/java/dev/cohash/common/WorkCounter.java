package dev.cohash.common;

import java.util.function.Supplier;

/**
 * Counts the chunks of rows that the operators of one thread process. The count depends on the data
 * and the plan, and not on the speed or the load of the machine. Any thread may read it.
 */
public final class WorkCounter {
  private static final ScopedValue<WorkCounter> CURRENT = ScopedValue.newInstance();

  private volatile long chunkCount;

  /** Counts one chunk in the counter of the enclosing {@link #runCounted}, if there is one. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes it.
  public static void countChunk() {
    if (CURRENT.isBound()) {
      CURRENT.get().chunkCount++;
    }
  }

  /** Runs {@code computation}, whose chunks on this thread are added to this counter. */
  public <T> T runCounted(Supplier<T> computation) {
    return ScopedValue.where(CURRENT, this).call(computation::get);
  }

  public long getChunkCount() {
    return chunkCount;
  }
}
