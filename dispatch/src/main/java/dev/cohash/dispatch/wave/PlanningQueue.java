package dev.cohash.dispatch.wave;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Plans one query for each core at a time, in the order of arrival. The kernel shares the cores by
 * thread, so the sessions of a burst would otherwise starve the event loop and the first waves.
 * Thread-safe.
 */
final class PlanningQueue {
  /** A query that plans for longer continues without its permit. */
  private static final Duration MAX_PERMIT_TIME = Duration.ofMillis(50);

  private final Semaphore permits;

  PlanningQueue(int coreCount) {
    permits = new Semaphore(coreCount, true);
  }

  /** Runs {@code planner} on this thread, at the latest after {@code timeoutNanos}. */
  <T> T runPlanner(long timeoutNanos, Supplier<T> planner) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, timeoutNanos, TimeUnit.NANOSECONDS)) {
      return planner.get();
    }
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var _ =
        release
            .completeOnTimeout(true, MAX_PERMIT_TIME.toNanos(), TimeUnit.NANOSECONDS)
            .thenRun(permits::release);
    try {
      return planner.get();
    } finally {
      release.complete(true);
    }
  }
}
