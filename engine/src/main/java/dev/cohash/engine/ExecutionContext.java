package dev.cohash.engine;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The resources of one execution.
 *
 * @param cancellation polled once per chunk of rows; true fails the execution with SQLSTATE 57014
 * @param memoryLimitBytes bounds the hash tables and buffered rows of one plan, or of all
 *     concurrent executions of one prepared fragment; past it an execution fails with SQLSTATE
 *     54000
 * @param executor runs additional workers. The calling thread works too and never waits for a task
 *     that has not started, so the executor may be busy, and may be the one that runs the caller.
 * @param parallelism the maximum number of workers of one call, including the calling thread
 */
public record ExecutionContext(
    BooleanSupplier cancellation, long memoryLimitBytes, Executor executor, int parallelism) {
  public ExecutionContext {
    checkArgument(memoryLimitBytes > 0, "memoryLimitBytes is %s", memoryLimitBytes);
    checkArgument(parallelism > 0, "parallelism is %s", parallelism);
  }

  /** Returns a context that uses only the calling thread. */
  public static ExecutionContext createSerial(BooleanSupplier cancellation, long memoryLimitBytes) {
    return new ExecutionContext(cancellation, memoryLimitBytes, Runnable::run, 1);
  }
}
