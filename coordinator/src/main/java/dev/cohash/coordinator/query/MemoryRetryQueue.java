package dev.cohash.coordinator.query;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.execution.stage.SizeErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Repeats the queries of one coordinator that fail for memory which concurrent work holds. A
 * query's need is not known in advance, and running queries cannot wait for each other without a
 * deadlock. So the failed one waits here, where it holds no memory. Thread-safe.
 */
public final class MemoryRetryQueue {
  /**
   * Bounds the work of a query that is too large by itself, on a coordinator that is never idle.
   */
  private static final int MAX_RETRY_COUNT = 6;

  /** The delay of the first retry beside other executions. It doubles with each further one. */
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private static final class Execution {
    final String roleName;
    final boolean isRetry;

    /** Whether another execution has run at the same time. */
    volatile boolean isConcurrent;

    Execution(String roleName, boolean isRetry) {
      this.roleName = roleName;
      this.isRetry = isRetry;
    }
  }

  private final Ticker ticker;

  /** Guarded by this. */
  private final List<Execution> runningExecutions = new ArrayList<>();

  public MemoryRetryQueue(Ticker ticker) {
    this.ticker = ticker;
  }

  /**
   * Runs {@code query}, and repeats it after a contention error unless it has run alone. If a retry
   * fails with SQLSTATE 53000, or no time remains for one, throws the last contention error.
   *
   * @param cancellationCheck runs repeatedly while waiting, and throws to stop
   */
  <T> T runQuery(
      String roleName, long deadlineNanos, Runnable cancellationCheck, Supplier<T> query) {
    Execution execution = new Execution(roleName, false);
    addExecution(execution);
    SqlException contentionError = null;
    for (int retryCount = 0; ; retryCount++) {
      try {
        return query.get();
      } catch (SqlException error) {
        if (contentionError != null && error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES) {
          throw contentionError;
        }
        if (!SizeErrors.isContentionError(error)
            || !execution.isConcurrent
            || retryCount == MAX_RETRY_COUNT
            || deadlineNanos - ticker.read() < 2 * POLL_INTERVAL.toNanos()) {
          throw error;
        }
        contentionError = error;
      } finally {
        removeExecution(execution);
      }
      execution = new Execution(roleName, true);
      awaitTurn(
          execution, FIRST_RETRY_DELAY.toNanos() << retryCount, deadlineNanos, cancellationCheck);
    }
  }

  /** Runs {@code write} once. Its jobs hold memory on the nodes, and have their own retries. */
  <T> T runWrite(String roleName, Supplier<T> write) {
    Execution execution = new Execution(roleName, false);
    addExecution(execution);
    try {
      return write.get();
    } finally {
      removeExecution(execution);
    }
  }

  /**
   * Adds {@code retry} once nothing runs, or after {@code delayNanos} once no other retry of its
   * role runs. After half of the remaining time it waits for nothing, so that a long retry cannot
   * block a query with a short deadline.
   */
  private void awaitTurn(
      Execution retry, long delayNanos, long deadlineNanos, Runnable cancellationCheck) {
    long startNanos = ticker.read();
    while (true) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      cancellationCheck.run();
      long elapsedNanos = ticker.read() - startNanos;
      synchronized (this) {
        if (runningExecutions.isEmpty()
            || (elapsedNanos >= delayNanos && !hasRunningRetry(retry.roleName))
            || elapsedNanos >= (deadlineNanos - startNanos) / 2) {
          addExecution(retry);
          return;
        }
      }
    }
  }

  private synchronized boolean hasRunningRetry(String roleName) {
    return runningExecutions.stream()
        .anyMatch(execution -> execution.isRetry && execution.roleName.equals(roleName));
  }

  private synchronized void addExecution(Execution execution) {
    if (!runningExecutions.isEmpty()) {
      // Any later element was marked when it was added.
      runningExecutions.getFirst().isConcurrent = true;
      execution.isConcurrent = true;
    }
    runningExecutions.add(execution);
  }

  private synchronized void removeExecution(Execution execution) {
    runningExecutions.remove(execution);
  }
}
