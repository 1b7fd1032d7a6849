package dev.cohash.dispatch.wave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each last wave of a {@link FailingQuery} ends when the test says so, or at once. */
class RetriesTest {
  private static final String ROLE_NAME = "analyst";
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final ScanSize PARTITIONS = new ScanSize(4_000, 1_000, 16);

  private final SqlException contentionError =
      new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "revoked", MemoryPool.CONTENTION_HINT);
  private final SqlException missingError =
      new SqlException(SqlState.SERIALIZATION_FAILURE, "a partition is missing");
  private final Simulation clock = new Simulation(1);
  private final WaveScheduler scheduler = new WaveScheduler(clock, 8);

  @Test
  void retriesWithoutDelayOnceNothingRuns() {
    FailingQuery write = startWrite();
    FailingQuery query = submitQuery(LONG_TIMEOUT, contentionError);
    clock.runFor(Duration.ofMillis(250));
    write.finishWave();
    query.finishWave();
    clock.runFor(Duration.ofMillis(1));

    assertThat(query.result).isCompletedWithValue("answer");
    assertThat(query.startMillis).containsExactly(0L, 250L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doublesTheDelayBesideOtherWorkAndEndsAtTheRetryLimit(boolean readsPartitions) {
    startWrite();
    FailingQuery query =
        new FailingQuery(
            createDemand(ROLE_NAME, true, LONG_TIMEOUT),
            readsPartitions ? PARTITIONS : new ScanSize(0, 0, 0),
            Collections.nCopies(100, contentionError));
    clock.runFor(Duration.ofMinutes(2));

    assertThat(query.result.exceptionNow()).isSameAs(contentionError);
    assertThat(query.startMillis).containsExactly(0L, 500L, 1500L, 3500L, 7500L, 15500L, 31500L);
  }

  @Test
  void retriesABroadcastWhoseInputLostItsMemory() {
    startWrite();
    FailingQuery query =
        submitQuery(
            LONG_TIMEOUT,
            new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "revoked",
                Fragment.BROADCAST_LIMIT_HINT,
                contentionError));
    query.finishWave();
    clock.runFor(Duration.ofSeconds(1));

    assertThat(query.result).isCompletedWithValue("answer");
  }

  @Test
  void retriesAQueryWhoseFirstWaveHasFailedToo() {
    startWrite();
    FailingQuery query =
        new FailingQuery(
            createDemand(ROLE_NAME, false, Duration.ofSeconds(3)),
            PARTITIONS,
            List.of(contentionError));
    query.finishWave();
    clock.runFor(Duration.ofSeconds(1));

    assertThat(query.result).isCompletedWithValue("answer");
  }

  @Test
  void doesNotRetryAQueryThatRanAlone() {
    FailingQuery query = submitQuery(LONG_TIMEOUT, contentionError);
    clock.runFor(Duration.ofMillis(1));

    assertThat(query.result.exceptionNow()).isSameAs(contentionError);
  }

  @Test
  void doesNotRetryAnOversizedQuery() {
    startWrite();
    SqlException limitError = MemoryPool.createLimitError("too large");
    FailingQuery query = submitQuery(LONG_TIMEOUT, limitError);
    clock.runFor(Duration.ofMillis(1));

    assertThat(query.result.exceptionNow()).isSameAs(limitError);
  }

  @ParameterizedTest
  @CsvSource({"analyst, 5500", "other, 1000"})
  void awaitsOnlyARetryOfItsRoleForHalfOfTheRemainingTime(String roleName, long expectedMillis) {
    startWrite();
    new FailingQuery(
        createDemand(roleName, true, LONG_TIMEOUT), PARTITIONS, List.of(contentionError));
    clock.runFor(Duration.ofMillis(500));
    FailingQuery query = submitQuery(Duration.ofSeconds(10), contentionError);
    clock.runFor(Duration.ofSeconds(6));

    assertThat(query.startMillis).containsExactly(500L, expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheMemoryErrorIfTheRetryTimesOut(boolean isTimeoutOfWave) {
    startWrite();
    SqlException timeoutError = new SqlException(SqlState.INSUFFICIENT_RESOURCES, "timeout");
    FailingQuery query =
        isTimeoutOfWave
            ? submitQuery(Duration.ofSeconds(3), contentionError, timeoutError)
            : submitQuery(Duration.ofSeconds(3), contentionError);
    clock.runFor(Duration.ofSeconds(3));

    assertThat(query.result.exceptionNow()).isSameAs(contentionError);
  }

  @Test
  void cancellationEndsTheWait() {
    startWrite();
    FailingQuery query = submitQuery(LONG_TIMEOUT, contentionError);
    clock.runFor(Duration.ofMillis(100));
    query.result.cancel(false);
    clock.runFor(Duration.ofSeconds(1));

    assertThat(query.startMillis).containsExactly(0L);
  }

  @Test
  void retriesMissingPartitionsAtAFixedIntervalWithoutALimit() {
    FailingQuery query =
        new FailingQuery(
            createDemand(ROLE_NAME, true, LONG_TIMEOUT),
            PARTITIONS,
            Collections.nCopies(20, missingError));
    query.finishWave();
    clock.runFor(Duration.ofSeconds(11));

    assertThat(query.result).isCompletedWithValue("answer");
    assertThat(query.startMillis).hasSize(21).endsWith(9_500L, 10_000L);
  }

  private FailingQuery startWrite() {
    return new FailingQuery(createDemand("loader", true, LONG_TIMEOUT), PARTITIONS, List.of());
  }

  private FailingQuery submitQuery(Duration timeout, SqlException... errors) {
    return new FailingQuery(createDemand(ROLE_NAME, true, timeout), PARTITIONS, List.of(errors));
  }

  private Demand createDemand(String roleName, boolean requiresExact, Duration timeout) {
    long nowNanos = clock.getTimeNanos();
    return new Demand(
        roleName, 1, requiresExact, new QueryBudget(nowNanos, nowNanos + timeout.toNanos()));
  }

  /** Its first wave fails, and its last waves fail with {@code errors} in turn, after 1 µs. */
  private final class FailingQuery implements WaveRunner<String> {
    final List<Long> startMillis = new ArrayList<>();
    final CompletableFuture<String> result;
    private final CompletableFuture<WaveAnswer<String>> answer = new CompletableFuture<>();
    private final Queue<SqlException> errors;

    FailingQuery(Demand demand, ScanSize scanSize, List<SqlException> errors) {
      this.errors = new ArrayDeque<>(errors);
      result = scheduler.submitQuery(demand, scanSize, this).getResult();
    }

    /** Ends the wave that follows the errors, whether or not it has started. */
    void finishWave() {
      answer.complete(new WaveAnswer<>("answer", 1, 1));
    }

    @Override
    public CompletableFuture<WaveAnswer<String>> startWave(Wave wave, Consumer<Activity> listener) {
      if (wave instanceof Wave.First) {
        return CompletableFuture.failedFuture(contentionError);
      }
      // A retry starts with the first pass of the scheduler after its delay.
      startMillis.add(Duration.ofNanos(clock.getTimeNanos()).toMillis() / 250 * 250);
      SqlException error = errors.poll();
      if (error == null) {
        return answer;
      }
      CompletableFuture<WaveAnswer<String>> failure = new CompletableFuture<>();
      clock.scheduleTask(Duration.ofNanos(1_000), () -> failure.completeExceptionally(error));
      return failure;
    }

    @Override
    public Optional<RetryCause> findRetryCause(SqlException error, boolean wasConcurrent) {
      if (error.equals(missingError)) {
        return Optional.of(RetryCause.MISSING_PARTITIONS);
      }
      return Optional.of(RetryCause.CONTENTION)
          .filter(_ -> wasConcurrent && RetryCause.isContentionError(error));
    }

    @Override
    public boolean isAvoidableBySample(SqlException error) {
      return true;
    }

    @Override
    public void stopLastWave() {}
  }
}
