package dev.cohash.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryFutures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class PlanThreadsTest {
  private final CompletableFuture<String> result = new CompletableFuture<>();

  @AfterEach
  void finishPlan() {
    result.complete("late");
  }

  @ParameterizedTest(name = "deadline in {0} ms")
  @ValueSource(ints = {-1, 0, 50})
  void timesOutAlthoughThePlanNeverChecksForCancellation(int timeoutMillis) {
    assertThatThrownBy(
            () -> PlanThreads.runUntil(createBudget(timeoutMillis), result::join, Optional::empty))
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void fallbackReplacesAnUnfinishedPlan() throws TimeoutException {
    assertThat(
            PlanThreads.runUntil(createBudget(2_000), result::join, () -> Optional.of("fallback")))
        .isEqualTo("fallback");
  }

  @Test
  void planThatFinishesAfterTheFallbackIsPreferred() throws TimeoutException {
    assertThat(runAfterFallback(() -> result.completeOnTimeout("plan", 50, TimeUnit.MILLISECONDS)))
        .isEqualTo("plan");
  }

  @Test
  void fallbackReplacesARefusal() throws TimeoutException {
    assertThat(runAfterFallback(() -> failPlan(SqlState.INSUFFICIENT_RESOURCES)))
        .isEqualTo("fallback");
  }

  @Test
  void fallbackHidesNoOtherError() {
    assertThatThrownBy(() -> runAfterFallback(() -> failPlan(SqlState.DIVISION_BY_ZERO)))
        .hasMessage("DIVISION_BY_ZERO");
  }

  private void failPlan(SqlState state) {
    result.completeExceptionally(new SqlException(state, state.name()));
  }

  private String runAfterFallback(Runnable finishPlan) throws TimeoutException {
    return PlanThreads.runUntil(
        createBudget(10_000),
        () -> QueryFutures.awaitResult(result),
        () -> {
          finishPlan.run();
          return Optional.of("fallback");
        });
  }

  /** Returns the end of a long timeout, in which the fallback is already due. */
  private static QueryBudget createBudget(int remainingMillis) {
    long nowNanos = System.nanoTime();
    return new QueryBudget(
        nowNanos - Duration.ofMinutes(1).toNanos(),
        nowNanos + Duration.ofMillis(remainingMillis).toNanos());
  }
}
