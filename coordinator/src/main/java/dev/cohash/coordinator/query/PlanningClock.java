package dev.cohash.coordinator.query;

import dev.cohash.common.query.QueryBudget;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when the parsing, binding and planning of a statement are out of time. A cold or starved
 * process is no fault of the statement, so past its deadline it continues until it has had a
 * minimum of CPU time. Confined to the session's thread.
 */
final class PlanningClock {
  /** Enough to load the classes of any short statement. */
  private static final Duration MIN_CPU_TIME = Duration.ofSeconds(2);

  private final LongSupplier wallClock;
  private final LongSupplier threadCpuClock;
  private long startCpuNanos;

  /** Both clocks return nanoseconds. */
  PlanningClock(LongSupplier wallClock, LongSupplier threadCpuClock) {
    this.wallClock = wallClock;
    this.threadCpuClock = threadCpuClock;
  }

  void beginStatement() {
    startCpuNanos = threadCpuClock.getAsLong();
  }

  /** A short {@code budget} asks for a quick response above all, and has no minimum CPU time. */
  boolean isExpired(QueryBudget budget, long deadlineNanos) {
    return wallClock.getAsLong() - deadlineNanos > 0
        && (budget.isShort()
            || getCpuNanos() > Math.min(MIN_CPU_TIME.toNanos(), budget.getTimeoutNanos() * 2 / 3));
  }

  /**
   * Returns the start of the deadline of a planned query that no sample can shorten. If over half
   * of {@code budget} has passed, only the statement's CPU time counts.
   */
  long getExactStartNanos(QueryBudget budget) {
    long nowNanos = wallClock.getAsLong();
    return budget.isShort() || nowNanos - budget.getHalfTimeNanos() < 0
        ? budget.startNanos()
        : nowNanos - getCpuNanos();
  }

  private long getCpuNanos() {
    return threadCpuClock.getAsLong() - startCpuNanos;
  }
}
