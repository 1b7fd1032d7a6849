package dev.cohash.pgwire;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs a role's queries with large results a few at a time, in order of arrival. All at once they
 * would fill the heaps of the nodes, whose collections stall every role, only for most of their
 * results to be refused. Thread-safe.
 */
final class LargeResultQueue {
  /** A query stops waiting when it has this much time left, which is the default deadline. */
  private static final Duration MIN_EXECUTION_TIME = Duration.ofSeconds(3);

  /** By this time the write timeout has closed a connection that reads nothing. */
  private static final Duration MAX_UNSENT_RESULT_WAIT = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A result is large above the role's limit divided by this. */
  private static final int LARGE_RESULT_DIVISOR = 20;

  private static final class Entry {
    final long byteCount;
    final long startNanos = System.nanoTime();

    Entry(long byteCount) {
      this.byteCount = byteCount;
    }
  }

  private final long limitBytes;
  private final ListMultimap<String, Entry> entriesByUser = ArrayListMultimap.create();

  /** {@code limitBytes} bounds the estimated results of one role's running queries. */
  LargeResultQueue(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Runs {@code query} in its turn, or shortly before {@code deadlineNanos}.
   *
   * @param sizeEstimator returns about the bytes of the result
   * @param hasFreeShare whether the role's unsent results leave room for another
   * @param cancellationCheck runs repeatedly while waiting, and throws to stop
   */
  <T> T runQuery(
      String user,
      LongSupplier sizeEstimator,
      long deadlineNanos,
      BooleanSupplier hasFreeShare,
      Runnable cancellationCheck,
      Supplier<T> query) {
    long estimatedBytes = canWait(deadlineNanos) ? sizeEstimator.getAsLong() : 0;
    if (estimatedBytes <= limitBytes / LARGE_RESULT_DIVISOR) {
      return query.get();
    }
    Entry entry = new Entry(Math.min(estimatedBytes, limitBytes));
    addEntry(user, entry);
    try {
      while (canWait(deadlineNanos)
          && !(isWithinLimit(user, entry)
              && (hasFreeShare.getAsBoolean()
                  || System.nanoTime() - entry.startNanos > MAX_UNSENT_RESULT_WAIT.toNanos()))) {
        cancellationCheck.run();
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      return query.get();
    } finally {
      removeEntry(user, entry);
    }
  }

  private static boolean canWait(long deadlineNanos) {
    return deadlineNanos - System.nanoTime() > MIN_EXECUTION_TIME.toNanos();
  }

  /** Returns whether {@code entry} fits beside the earlier ones of {@code user}. */
  private synchronized boolean isWithinLimit(String user, Entry entry) {
    long earlierBytes =
        entriesByUser.get(user).stream()
            .takeWhile(other -> !other.equals(entry))
            .mapToLong(other -> other.byteCount)
            .sum();
    return earlierBytes + entry.byteCount <= limitBytes;
  }

  private synchronized void addEntry(String user, Entry entry) {
    entriesByUser.put(user, entry);
  }

  private synchronized void removeEntry(String user, Entry entry) {
    entriesByUser.remove(user, entry);
  }
}
