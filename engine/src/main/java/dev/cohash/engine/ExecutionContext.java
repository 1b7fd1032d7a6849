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
 * @param minRowsPerWorker a scan gets a further worker for each such number of rows
 * @param sliceBytes a partition whose state by root key is estimated above this runs in slices
 */
public record ExecutionContext(
    BooleanSupplier cancellation,
    long memoryLimitBytes,
    Executor executor,
    int parallelism,
    int minRowsPerWorker,
    long sliceBytes) {
  /** About 20 ms of work, against the few that a worker's own tables and their merging cost. */
  private static final int DEFAULT_MIN_ROWS_PER_WORKER = 4 << 20;

  public ExecutionContext(
      BooleanSupplier cancellation, long memoryLimitBytes, Executor executor, int parallelism) {
    this(
        cancellation,
        memoryLimitBytes,
        executor,
        parallelism,
        DEFAULT_MIN_ROWS_PER_WORKER,
        Math.ceilDiv(memoryLimitBytes, 2));
  }

  public ExecutionContext {
    checkArgument(memoryLimitBytes > 0, "memoryLimitBytes is %s", memoryLimitBytes);
    checkArgument(parallelism > 0, "parallelism is %s", parallelism);
    checkArgument(minRowsPerWorker > 0, "minRowsPerWorker is %s", minRowsPerWorker);
    checkArgument(sliceBytes > 0, "sliceBytes is %s", sliceBytes);
  }

  /** Returns a context that uses only the calling thread. */
  public static ExecutionContext createSerial(BooleanSupplier cancellation, long memoryLimitBytes) {
    return new ExecutionContext(cancellation, memoryLimitBytes, Runnable::run, 1);
  }
}
