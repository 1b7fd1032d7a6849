package dev.cohash.coordinator.query;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.coordinator.query.OverloadDetector.Load;
import dev.cohash.execution.ExecutionPhase;
import dev.cohash.execution.stage.SizeErrors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan and its fallbacks on their own threads, so that a session returns the best answer
 * that is ready at the deadline. See docs/dispatch.md.
 */
final class PlanThreads<T> {
  /** The ways to answer one query, from the best to the cheapest. */
  interface Alternatives<T> {
    T computeAnswer();

    /** Shares the rounds of {@link #computeAnswer}. Empty unless they have a large grouping. */
    Optional<T> computeFromGroupSample();

    /** Runs rounds of its own. Called at most once, and not in an irreducible phase. */
    T computeFromSmallestSample();

    ExecutionPhase getPhase();

    Load getLoad();

    /** Stops {@link #computeAnswer} and {@link #computeFromGroupSample}. */
    void shedQuery();

    /** Stops the rounds of {@link #computeAnswer}, which has failed, and releases their memory. */
    void releaseFailedPlan();
  }

  private static final Duration UNMEASURED_POLL_INTERVAL = Duration.ofMillis(20);

  private final QueryBudget budget;
  private final Alternatives<T> alternatives;
  private @Nullable CompletableFuture<Optional<T>> groupSample;
  private @Nullable CompletableFuture<T> smallestSample;
  private long smallestSampleDueNanos;

  private PlanThreads(QueryBudget budget, Alternatives<T> alternatives) {
    this.budget = budget;
    this.alternatives = alternatives;
  }

  /** Returns the best answer that is ready in time. The caller must then cancel all others. */
  static <T> T runUntil(QueryBudget budget, Alternatives<T> alternatives) throws TimeoutException {
    return new PlanThreads<>(budget, alternatives).awaitAnswer();
  }

  private T awaitAnswer() throws TimeoutException {
    while (alternatives.getPhase() != ExecutionPhase.IRREDUCIBLE
        && alternatives.getLoad() == Load.UNMEASURED
        && !isPast(budget.getSampleDueNanos(budget.startNanos()))) {
      Uninterruptibles.sleepUninterruptibly(UNMEASURED_POLL_INTERVAL);
    }
    if (alternatives.getPhase() != ExecutionPhase.IRREDUCIBLE && alternatives.getLoad().isHigh()) {
      // If the burst goes on, the plan would only delay the smallest samples.
      awaitCompletion(startSmallestSample(), smallestSampleDueNanos);
    }
    if (mustShed()) {
      return shedQuery();
    }
    CompletableFuture<T> result = QueryThreads.startTask(alternatives::computeAnswer);
    do {
      if (mustShed()) {
        return shedQuery();
      }
      startDueFallbacks();
    } while (!awaitCompletion(result, budget.getNextCheckNanos(System.nanoTime()))
        && !isPast(budget.getFallbackEndNanos()));
    if (!result.isDone()) {
      var _ = selectFallback().thenAccept(value -> value.ifPresent(result::complete));
    }
    try {
      return awaitResult(result);
    } catch (SqlException error) {
      return awaitFallback(error).orElseThrow(() -> error);
    }
  }

  /** Returns empty unless a sample avoids {@code planError} and is ready by the deadline. */
  private Optional<T> awaitFallback(SqlException planError) {
    ExecutionPhase phase = alternatives.getPhase();
    if (planError.getSqlState() == SqlState.INSUFFICIENT_RESOURCES) {
      // Held results were lost and too few partitions answered again, or a broadcast came too late.
      if (phase == ExecutionPhase.LARGE_FINAL_PLAN) {
        startGroupSample();
      }
    } else if (SizeErrors.isSizeError(planError) && phase == ExecutionPhase.BROADCASTING) {
      alternatives.releaseFailedPlan();
      var _ = startSmallestSample();
    } else {
      return Optional.empty();
    }
    CompletableFuture<Optional<T>> fallback = selectFallback();
    return awaitCompletion(fallback, budget.deadlineNanos()) ? fallback.join() : Optional.empty();
  }

  /** Under a severe load, a slow smallest sample shows that the nodes are congested too. */
  private boolean mustShed() {
    ExecutionPhase phase = alternatives.getPhase();
    if (phase == ExecutionPhase.IRREDUCIBLE) {
      return false;
    }
    if (smallestSample != null && smallestSample.isCompletedExceptionally()) {
      return false;
    }
    Load load = alternatives.getLoad();
    if (load == Load.OVERLOADED && !isPast(budget.getHalfTimeNanos())) {
      return true;
    }
    return smallestSample != null
        && !smallestSample.isDone()
        && phase != ExecutionPhase.LARGE_FINAL_PLAN
        && isPast(smallestSampleDueNanos)
        && !isPast(budget.getFallbackStartNanos())
        && load.compareTo(Load.SEVERE) >= 0;
  }

  private T shedQuery() throws TimeoutException {
    alternatives.shedQuery();
    return awaitResult(startSmallestSample());
  }

  private void startGroupSample() {
    if (groupSample == null) {
      groupSample = ignoreError(QueryThreads.startTask(alternatives::computeFromGroupSample));
    }
  }

  private CompletableFuture<T> startSmallestSample() {
    if (smallestSample == null) {
      smallestSampleDueNanos = budget.getSampleDueNanos(System.nanoTime());
      smallestSample = QueryThreads.startTask(alternatives::computeFromSmallestSample);
    }
    return smallestSample;
  }

  private void startDueFallbacks() {
    if (!isPast(budget.getSampleDueNanos(budget.startNanos()))) {
      return;
    }
    ExecutionPhase phase = alternatives.getPhase();
    boolean isLoadNormal = !alternatives.getLoad().isHigh();
    boolean hasAnswer = smallestSample != null && smallestSample.state() == Future.State.SUCCESS;
    if ((isLoadNormal || !hasAnswer)
        && isPast(
            phase == ExecutionPhase.LARGE_FINAL_PLAN
                ? budget.getHalfTimeNanos()
                : budget.getFallbackStartNanos())) {
      startGroupSample();
    }
    if (phase != ExecutionPhase.IRREDUCIBLE && isSmallestSampleDue(phase, isLoadNormal)) {
      var _ = startSmallestSample();
    }
  }

  private boolean isSmallestSampleDue(ExecutionPhase phase, boolean isLoadNormal) {
    if (groupSample != null && groupSample.isDone()) {
      return groupSample.join().isEmpty();
    }
    return !isLoadNormal
        || phase == ExecutionPhase.BROADCASTING
        || isPast(budget.getSampleStartNanos());
  }

  /**
   * A sample may cause an error that the whole result does not, so only the plan's errors count.
   */
  private CompletableFuture<Optional<T>> ignoreError(CompletableFuture<Optional<T>> fallback) {
    return fallback.exceptionally(_ -> Optional.empty());
  }

  /** Returns the best fallback that is ready, or else the first to be; empty if all have none. */
  private CompletableFuture<Optional<T>> selectFallback() {
    List<CompletableFuture<Optional<T>>> started =
        Stream.concat(
                Stream.ofNullable(groupSample),
                Stream.ofNullable(smallestSample)
                    .map(answer -> ignoreError(answer.thenApply(Optional::of))))
            .toList();
    CompletableFuture<Optional<T>> first = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                started.stream()
                    .map(
                        fallback ->
                            fallback.thenAccept(
                                value -> value.ifPresent(_ -> first.complete(value))))
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> first.complete(Optional.empty()));
    return first;
  }

  private T awaitResult(CompletableFuture<T> result) throws TimeoutException {
    if (!awaitCompletion(result, budget.deadlineNanos())) {
      throw new TimeoutException();
    }
    return QueryFutures.awaitResult(result);
  }

  private static boolean isPast(long timeNanos) {
    return System.nanoTime() - timeNanos >= 0;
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
