package dev.cohash.coordinator.session;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Stops a final plan at the deadline, unless little work remains. On a starved coordinator a
 * refusal would be as late as the answer, and the client's retry would add load. Thread-safe.
 */
final class FinalPlanDeadline {
  /** The engine checks about once per vector of rows, so this is a few million rows. */
  static final int MAX_LATE_CHECK_COUNT = 2_000;

  private final LongSupplier clock;
  private final long deadlineNanos;
  private final long maxOverrunNanos;
  private final AtomicInteger lateCheckCount = new AtomicInteger();

  FinalPlanDeadline(LongSupplier clock, long deadlineNanos) {
    this.clock = clock;
    this.deadlineNanos = deadlineNanos;
    maxOverrunNanos = Math.max(0, deadlineNanos - clock.getAsLong()) / 2;
  }

  boolean checkExpiry() {
    long overrunNanos = clock.getAsLong() - deadlineNanos;
    return overrunNanos > maxOverrunNanos
        || (overrunNanos > 0 && lateCheckCount.incrementAndGet() > MAX_LATE_CHECK_COUNT);
  }
}
