package dev.cohash.coordinator.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Runs plans on their own threads, so that a session returns at the deadline in any case. */
final class PlanThreads {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("plan-", 0).daemon().factory());

  private PlanThreads() {}

  /** Returns the result of {@code plan}. After a timeout, the caller must cancel it. */
  static <T> T runUntil(long deadlineNanos, Supplier<T> plan) throws TimeoutException {
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(
              THREADS.submit(plan::get), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }
}
