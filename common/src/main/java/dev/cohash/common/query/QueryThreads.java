package dev.cohash.common.query;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.QueryComputation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs the concurrent parts of queries on platform threads. A plan never yields, so on a virtual
 * thread it would keep its carrier from Raft, loads and disconnect checks. A task inherits the
 * {@link Checkpoints} of its caller.
 */
public final class QueryThreads {
  /** The limit on the threads that {@link #forkTask} occupies, in the whole process. */
  static final int MAX_FORKED_TASK_COUNT = 2_048;

  private static final long STACK_BYTES = 16 << 20;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("plan-", 0).daemon().stackSize(STACK_BYTES).factory());

  private static final Semaphore FORK_PERMITS = new Semaphore(MAX_FORKED_TASK_COUNT);

  private QueryThreads() {}

  /**
   * Starts {@code task} on another thread, for a caller that must be able to stop waiting. Throws
   * SQLSTATE 53000 if the operating system refuses the thread.
   */
  public static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(
          QueryComputation.inheritQuery(Checkpoints.inheritCheck(task)), THREADS);
    } catch (OutOfMemoryError error) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "could not start a thread for the query",
          "Retry when fewer queries are running, or raise the limit on threads.",
          error);
    }
  }

  /**
   * Starts {@code task} on another thread, or if {@link #MAX_FORKED_TASK_COUNT} tasks are running,
   * runs it on the calling one.
   */
  public static <T> CompletableFuture<T> forkTask(Supplier<T> task) {
    if (!FORK_PERMITS.tryAcquire()) {
      return CompletableFuture.completedFuture(task.get());
    }
    try {
      return startTask(task).whenComplete((_, _) -> FORK_PERMITS.release());
    } catch (SqlException error) {
      FORK_PERMITS.release();
      throw error;
    }
  }
}
