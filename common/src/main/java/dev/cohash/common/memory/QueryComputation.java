package dev.cohash.common.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work of one thread for one query. If it exhausts the heap or its stack, only the query fails,
 * with SQLSTATE 54000. It may therefore change state that outlives the query only atomically, or
 * through {@link OutOfMemoryHandler#runSharedUpdate}.
 */
public final class QueryComputation {
  private static final Duration PAUSE_INTERVAL = Duration.ofMillis(2);

  /** A full pool must fail no light query. */
  static final long UNCHARGED_BYTES = 1 << 20;

  /** The heap outside the memory pool has room for the first buffers of this many threads. */
  private static final int MAX_UNCHARGED_THREAD_COUNT = 16;

  /** Not a thread-local variable, whose first read allocates. */
  private static final Map<Thread, QueryComputation> RUNNING = new ConcurrentHashMap<>();

  /** Null unless the process runs one server, as the heap is otherwise not that server's. */
  private static volatile @Nullable HeapGuard guard;

  private static volatile boolean hasFailedAllocation;

  private final MemoryAccount memory;
  private final LongSupplier allocatedBytes;
  private boolean isCopying;
  private long retainedBytes;

  QueryComputation(MemoryAccount memory, LongSupplier allocatedBytes) {
    this.memory = memory;
    this.allocatedBytes = allocatedBytes;
  }

  static void setGuard(HeapGuard heapGuard) {
    guard = heapGuard;
  }

  /** Runs {@code computation} for the query that owns {@code account}. Calls may be nested. */
  public static <T extends @Nullable Object> T runComputation(
      MemoryAccount account, Supplier<T> computation) {
    MemoryAccount memory = account.getRoot();
    Thread thread = Thread.currentThread();
    QueryComputation outer = RUNNING.get(thread);
    try {
      if (outer == null || !outer.memory.equals(memory)) {
        long startBytes = readAllocatedBytes(thread);
        RUNNING.put(
            thread, new QueryComputation(memory, () -> readAllocatedBytes(thread) - startBytes));
      }
      return computation.get();
    } catch (SqlException error) {
      throw error;
    } catch (RuntimeException | Error failure) {
      SqlException error = translateFailure(failure, memory);
      if (error == null) {
        throw failure;
      }
      throw error;
    } finally {
      if (outer == null) {
        RUNNING.remove(thread);
      } else {
        RUNNING.put(thread, outer);
      }
    }
  }

  /** Runs work that precedes the execution of a statement, or follows it, and reserves nothing. */
  public static <T extends @Nullable Object> T runComputation(Supplier<T> computation) {
    try (MemoryAccount memory = MemoryPool.getProcessPool().openAccount()) {
      return runComputation(memory, computation);
    }
  }

  /**
   * Returns {@code computation} as a part of this thread's query, for running on another thread.
   */
  public static <T extends @Nullable Object> Supplier<T> inheritQuery(Supplier<T> computation) {
    QueryComputation current = RUNNING.get(Thread.currentThread());
    return current == null ? computation : () -> runComputation(current.memory, computation);
  }

  /**
   * Fails with SQLSTATE 54000 if the memory of this thread's query is revoked, and waits while that
   * of another query is being freed. Code must call it for every megabyte or so that it retains.
   */
  public static void checkHeap() {
    HeapGuard heapGuard = guard;
    QueryComputation current = heapGuard == null ? null : RUNNING.get(Thread.currentThread());
    if (heapGuard != null && current != null) {
      while (heapGuard.requiresPause(current, RUNNING.values())) {
        current.memory.checkRevocation();
        Uninterruptibles.sleepUninterruptibly(PAUSE_INTERVAL);
      }
      current.memory.checkRevocation();
    }
  }

  /** Returns, in a few nanoseconds, whether {@link #checkHeap} must not be postponed. */
  public static boolean isHeapUnderPressure() {
    HeapGuard heapGuard = guard;
    return heapGuard != null && heapGuard.isUnderPressure();
  }

  /**
   * Returns whether an execution that starts now may allocate its first buffers without a charge.
   * An overloaded process has hundreds of suspended executions, whose buffers would fill the heap.
   */
  public static boolean allowsUnchargedBuffers() {
    return RUNNING.size() <= MAX_UNCHARGED_THREAD_COUNT;
  }

  /**
   * Runs {@code copy}, which allocates about {@code byteCount} bytes, with those charged to the
   * query of this thread, if there is one. The charge includes nested calls.
   */
  public static <T> T runCharged(LongSupplier byteCount, Supplier<T> copy) {
    QueryComputation current = RUNNING.get(Thread.currentThread());
    long chargedBytes =
        current == null || current.isCopying ? 0 : byteCount.getAsLong() - UNCHARGED_BYTES;
    if (current == null || chargedBytes <= 0) {
      return copy.get();
    }
    current.memory.reserveBytes(chargedBytes, QueryComputation::checkHeap);
    current.isCopying = true;
    try {
      return copy.get();
    } finally {
      current.isCopying = false;
      current.memory.releaseBytes(chargedBytes);
    }
  }

  /**
   * Charges an allocated value to the query of this thread, if there is one, until its account
   * closes.
   */
  public static void retainBytes(long byteCount) {
    QueryComputation current = RUNNING.get(Thread.currentThread());
    if (current != null) {
      current.retainedBytes += byteCount;
      if (current.retainedBytes > UNCHARGED_BYTES) {
        current.memory.reserveAllocatedBytes(
            ArrayFootprint.computeBytes(byteCount), QueryComputation::checkHeap);
      }
    }
  }

  /** Returns null if this thread runs no query. */
  static @Nullable MemoryAccount openChildAccount() {
    QueryComputation current = RUNNING.get(Thread.currentThread());
    return current == null ? null : current.memory.openChild();
  }

  /** Returns whether this thread may survive a failed allocation. Allocates nothing. */
  static boolean recordExhaustion() {
    boolean isInQuery = RUNNING.containsKey(Thread.currentThread());
    if (isInQuery) {
      hasFailedAllocation = true;
    }
    return isInQuery;
  }

  MemoryAccount getMemory() {
    return memory;
  }

  /** Returns the bytes that it has allocated, garbage included. */
  long getAllocatedBytes() {
    return allocatedBytes.getAsLong();
  }

  private static long readAllocatedBytes(Thread thread) {
    HeapGuard heapGuard = guard;
    return heapGuard == null ? 0 : heapGuard.getAllocatedBytes(thread);
  }

  /** Caches and futures wrap the errors of the code that they run. */
  private static @Nullable SqlException translateFailure(Throwable failure, MemoryAccount memory) {
    if (failure instanceof NoClassDefFoundError && hasFailedAllocation) {
      // An allocation failed in a class initializer, and the class is unusable for good.
      OutOfMemoryHandler.exitProcess();
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof StackOverflowError) {
        return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "the statement is nested too deeply");
      }
      if (cause instanceof OutOfMemoryError) {
        // Stops the query's other threads.
        memory.revokeMemory();
        HeapGuard heapGuard = guard;
        if (heapGuard != null) {
          heapGuard.announceStop(memory);
        }
        return MemoryPool.createLimitError(
            "query needs more memory than is free in the heap of %d bytes of a process"
                .formatted(Runtime.getRuntime().maxMemory()));
      }
    }
    return null;
  }
}
