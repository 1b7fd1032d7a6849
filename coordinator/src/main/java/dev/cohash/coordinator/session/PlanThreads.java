package dev.cohash.coordinator.session;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Runs plans on their own threads, so that a session returns at the deadline in any case. */
final class PlanThreads {
  private PlanThreads() {}

  /**
   * Returns the result of {@code plan}, or if it runs out of time, that of {@code fallback}. The
   * caller must then cancel both.
   */
  static <T> T runUntil(QueryBudget budget, Supplier<T> plan, Supplier<Optional<T>> fallback)
      throws TimeoutException {
    CompletableFuture<T> result = QueryThreads.startTask(plan);
    if (awaitCompletion(result, budget.getFallbackStartNanos())) {
      return QueryFutures.awaitResult(result);
    }
    // A sample may cause an error that the whole result does not, so only the plan's errors count.
    CompletableFuture<Optional<T>> substitute =
        QueryThreads.startTask(fallback).exceptionally(_ -> Optional.empty());
    if (!awaitCompletion(result, budget.getFallbackEndNanos())) {
      var _ = substitute.thenAccept(value -> value.ifPresent(result::complete));
      if (!awaitCompletion(result, budget.deadlineNanos())) {
        throw new TimeoutException();
      }
    }
    try {
      return QueryFutures.awaitResult(result);
    } catch (SqlException error) {
      // Held results were lost, and too few partitions answered again.
      if (error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
          && awaitCompletion(substitute, budget.deadlineNanos())) {
        return substitute.join().orElseThrow(() -> error);
      }
      throw error;
    }
  }

  /** Returns whether {@code future} has completed, in any way, by {@code endNanos}. */
  private static boolean awaitCompletion(CompletableFuture<?> future, long endNanos) {
    try {
      Uninterruptibles.getUninterruptibly(
          future, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller reads the outcome.
    }
    return future.isDone();
  }
}
