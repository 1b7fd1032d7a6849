package dev.cohash.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.coordinator.query.OverloadDetector.Load;
import dev.cohash.execution.ExecutionPhase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each query has a timeout of 40 s, and starts at the point of it that the test is about. */
@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class PlanThreadsTest {
  private static final int TIMEOUT_MILLIS = 40_000;

  private final CompletableFuture<String> result = new CompletableFuture<>();
  private final CompletableFuture<Void> shedding = new CompletableFuture<>();
  private Supplier<Optional<String>> groupSample = Optional::empty;
  private Supplier<String> smallestSample = result::join;
  private ExecutionPhase phase = ExecutionPhase.LARGE_FINAL_PLAN;
  private Load load = Load.NORMAL;
  private @Nullable Load loadAfterPlanStart;
  private volatile boolean hasStartedPlan;
  private boolean hasReleasedPlan;

  @AfterEach
  void finishPlan() {
    result.complete("late");
  }

  @ParameterizedTest(name = "deadline in {0} ms")
  @ValueSource(ints = {-1, 0, 50})
  void timesOutAlthoughThePlanNeverChecksForCancellation(int remainingMillis) {
    assertThatThrownBy(() -> runQuery(remainingMillis)).isInstanceOf(TimeoutException.class);
  }

  @Test
  void groupSampleReplacesAnUnfinishedPlan() throws TimeoutException {
    groupSample = () -> Optional.of("groups");
    assertThat(runQuery(3_000)).isEqualTo("groups");
  }

  @Test
  void smallestSampleReplacesAnUnfinishedPlanWithoutLargeGrouping() throws TimeoutException {
    smallestSample = () -> "smallest";
    assertThat(runQuery(3_000)).isEqualTo("smallest");
  }

  @Test
  void planThatFinishesAfterTheFallbackIsPreferred() throws TimeoutException {
    setGroupSample(() -> result.completeOnTimeout("plan", 50, TimeUnit.MILLISECONDS));
    assertThat(runQuery(10_000)).isEqualTo("plan");
  }

  @Test
  void groupSampleStartsAtHalfTimeIfTheRoundsHaveEnded() throws TimeoutException {
    long startNanos = System.nanoTime();
    setGroupSample(() -> result.complete("plan"));
    assertThat(runQuery(20_000)).isEqualTo("plan");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(9));
  }

  @ParameterizedTest(name = "deadline in {0} ms")
  @ValueSource(ints = {10_000, TIMEOUT_MILLIS})
  void groupSampleReplacesARefusalAfterTheRounds(int remainingMillis) throws TimeoutException {
    failPlan(SqlState.INSUFFICIENT_RESOURCES);
    groupSample = () -> Optional.of("groups");
    assertThat(runQuery(remainingMillis)).isEqualTo("groups");
  }

  @Test
  void fallbackHidesNoOtherError() {
    setGroupSample(() -> failPlan(SqlState.DIVISION_BY_ZERO));
    assertThatThrownBy(() -> runQuery(10_000)).hasMessage("DIVISION_BY_ZERO");
  }

  @Test
  void smallestSampleReplacesAnOversizedBroadcast() throws TimeoutException {
    phase = ExecutionPhase.BROADCASTING;
    result.completeExceptionally(MemoryPool.createLimitError("the broadcast exhausts the memory"));
    smallestSample = () -> "smallest";
    assertThat(runQuery(TIMEOUT_MILLIS)).isEqualTo("smallest");
    assertThat(hasReleasedPlan).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "IRREDUCIBLE, PROGRAM_LIMIT_EXCEEDED",
    "BROADCASTING, DIVISION_BY_ZERO",
    "BROADCASTING, PROGRAM_LIMIT_EXCEEDED"
  })
  void smallestSampleHidesNoDataErrorAndNoLimitOfAnExactQuery(
      ExecutionPhase planPhase, SqlState state) {
    phase = planPhase;
    failPlan(state);
    smallestSample = () -> "smallest";
    assertThatThrownBy(() -> runQuery(TIMEOUT_MILLIS)).hasMessage(state.name());
  }

  @Test
  void errorOfAFallbackHidesNoRefusal() {
    phase = ExecutionPhase.BROADCASTING;
    smallestSample =
        () -> {
          failPlan(SqlState.INSUFFICIENT_RESOURCES);
          throw new SqlException(SqlState.DIVISION_BY_ZERO, "only in the sample");
        };
    assertThatThrownBy(() -> runQuery(26_000)).hasMessage("INSUFFICIENT_RESOURCES");
  }

  @ParameterizedTest(name = "{0}, load {1}, deadline in {2} ms")
  @CsvSource({"BROADCASTING, NORMAL, 35000", "GATHERING, HIGH, 35000"})
  void smallestSampleStartsEarlyBesideThePlan(
      ExecutionPhase planPhase, Load coordinatorLoad, int remainingMillis) throws TimeoutException {
    phase = planPhase;
    load = coordinatorLoad;
    long startNanos = System.nanoTime();
    smallestSample =
        () -> {
          failPlan(SqlState.INSUFFICIENT_RESOURCES);
          return "smallest";
        };
    assertThat(runQuery(remainingMillis)).isEqualTo("smallest");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(15));
    assertThat(shedding).isNotDone();
  }

  @Test
  void overloadRunsOnlyTheSmallestSample() throws TimeoutException {
    phase = ExecutionPhase.GATHERING;
    load = Load.OVERLOADED;
    smallestSample = () -> "smallest";
    assertThat(runQuery(TIMEOUT_MILLIS)).isEqualTo("smallest");
    assertThat(hasStartedPlan).isFalse();
  }

  @Test
  void slowSmallestSampleReplacesThePlanUnderASevereLoad() throws TimeoutException {
    phase = ExecutionPhase.GATHERING;
    load = Load.SEVERE;
    smallestSample = () -> shedding.thenApply(_ -> "smallest").join();
    assertThat(runQuery(35_000)).isEqualTo("smallest");
    assertThat(hasStartedPlan).isFalse();
  }

  @Test
  void overloadStopsARunningPlan() throws TimeoutException {
    phase = ExecutionPhase.GATHERING;
    loadAfterPlanStart = Load.OVERLOADED;
    smallestSample = () -> shedding.thenApply(_ -> "smallest").join();
    assertThat(runQuery(TIMEOUT_MILLIS)).isEqualTo("smallest");
  }

  @Test
  void overloadShedsNoQueryThatMustBeExact() throws TimeoutException {
    phase = ExecutionPhase.IRREDUCIBLE;
    load = Load.OVERLOADED;
    smallestSample = () -> "smallest";
    result.completeOnTimeout("plan", 50, TimeUnit.MILLISECONDS);
    assertThat(runQuery(30_000)).isEqualTo("plan");
    assertThat(shedding).isNotDone();
  }

  private void failPlan(SqlState state) {
    result.completeExceptionally(new SqlException(state, state.name()));
  }

  private void setGroupSample(Runnable finishPlan) {
    groupSample =
        () -> {
          finishPlan.run();
          return Optional.of("groups");
        };
  }

  private String runQuery(int remainingMillis) throws TimeoutException {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(remainingMillis).toNanos();
    return PlanThreads.runUntil(
        new QueryBudget(deadlineNanos - Duration.ofMillis(TIMEOUT_MILLIS).toNanos(), deadlineNanos),
        new FakeAlternatives());
  }

  private final class FakeAlternatives implements PlanThreads.Alternatives<String> {
    @Override
    public String computeAnswer() {
      hasStartedPlan = true;
      return QueryFutures.awaitResult(result);
    }

    @Override
    public Optional<String> computeFromGroupSample() {
      return groupSample.get();
    }

    @Override
    public String computeFromSmallestSample() {
      return smallestSample.get();
    }

    @Override
    public ExecutionPhase getPhase() {
      return phase;
    }

    @Override
    public Load getLoad() {
      return hasStartedPlan && loadAfterPlanStart != null ? loadAfterPlanStart : load;
    }

    @Override
    public void shedQuery() {
      shedding.complete(null);
    }

    @Override
    public void releaseFailedPlan() {
      hasReleasedPlan = true;
    }
  }
}
