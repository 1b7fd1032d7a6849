package dev.cohash.engine;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.engine.profile.OperatorProfiler;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The resources of one execution.
 *
 * @param cancellation polled once per chunk of rows, and while waiting for memory; true fails the
 *     execution with SQLSTATE 57014
 * @param memory is charged for hash tables and buffered rows: by a plan or a merge until it
 *     returns, and by a prepared fragment until the caller closes the account. A result is not
 *     charged once it is returned.
 * @param executor runs the additional workers of a merge
 * @param parallelism the maximum number of workers of one merge
 */
public record ExecutionContext(
    BooleanSupplier cancellation,
    MemoryAccount memory,
    Executor executor,
    int parallelism,
    OperatorProfiler profiler) {

  public ExecutionContext {
    checkArgument(parallelism > 0, "parallelism is %s", parallelism);
  }

  public ExecutionContext(
      BooleanSupplier cancellation, MemoryAccount memory, Executor executor, int parallelism) {
    this(cancellation, memory, executor, parallelism, OperatorProfiler.DISABLED);
  }

  /** Returns this context with operators that {@code newProfiler} measures. */
  public ExecutionContext withProfiler(OperatorProfiler newProfiler) {
    return new ExecutionContext(cancellation, memory, executor, parallelism, newProfiler);
  }

  /** Returns a context that uses only the calling thread. */
  public static ExecutionContext createSerial(BooleanSupplier cancellation, MemoryAccount memory) {
    return new ExecutionContext(cancellation, memory, Runnable::run, 1);
  }

  /** Returns a context that uses only the calling thread, and a pool of its own. */
  public static ExecutionContext createSerial(BooleanSupplier cancellation, long memoryLimitBytes) {
    return createSerial(cancellation, new MemoryPool(memoryLimitBytes).openAccount());
  }
}
