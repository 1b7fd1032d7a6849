package dev.cohash.dispatch.wave;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The retries of one query's last wave, and when the next may start. Confined to the event loop.
 */
final class Retries {
  /**
   * Bounds the work of a query that is too large by itself, on a coordinator that is never idle.
   */
  private static final int MAX_CONTENTION_COUNT = 6;

  /** The delay of a retry. It doubles with each further one after contention. */
  private static final long DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final long deadlineNanos;

  /** The cause of the latest retry; null before the first. */
  private @Nullable RetryCause cause;

  private volatile @Nullable SqlException contentionError;
  private int contentionCount;
  private long failureNanos;
  private boolean isWaiting;

  Retries(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  /** Starts to wait for a retry after {@code error}; returns false if the limit is reached. */
  boolean tryAddRetry(RetryCause retryCause, SqlException error, long nowNanos) {
    boolean isContention = retryCause == RetryCause.CONTENTION;
    if (isContention && contentionCount++ == MAX_CONTENTION_COUNT) {
      return false;
    }
    cause = retryCause;
    contentionError = isContention ? error : null;
    failureNanos = nowNanos;
    isWaiting = true;
    return true;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  long getFailureNanos() {
    return failureNanos;
  }

  /** Returns whether a retry after contention has its turn. A role has one at a time. */
  boolean holdsTurn() {
    return cause == RetryCause.CONTENTION && !isWaiting;
  }

  /**
   * Ends the wait if the retry is due, and returns whether it was. After half of the remaining time
   * a retry waits for nothing, so that a long one cannot block a query with a short deadline.
   *
   * @param isIdle whether every other query waits for a retry too
   * @param isTurnTaken whether another query of the role {@linkplain #holdsTurn holds the turn}, or
   *     is a write that the retry must await
   */
  boolean tryEndWait(long nowNanos, boolean isIdle, boolean isTurnTaken) {
    long elapsedNanos = nowNanos - failureNanos;
    boolean isDue =
        cause == RetryCause.CONTENTION
            ? isIdle || (!isTurnTaken && elapsedNanos >= DELAY_NANOS << (contentionCount - 1))
            : elapsedNanos >= DELAY_NANOS;
    isWaiting = !isDue && elapsedNanos < (deadlineNanos - failureNanos) / 2;
    return !isWaiting;
  }

  /** Returns {@code error}, or the lack of memory if that has cost the time which it reports. */
  SqlException selectError(SqlException error) {
    SqlException earlier = contentionError;
    return earlier != null && error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
        ? earlier
        : error;
  }
}
