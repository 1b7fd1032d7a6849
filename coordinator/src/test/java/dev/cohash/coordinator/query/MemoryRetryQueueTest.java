package dev.cohash.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A nested call is a concurrent execution. Each poll advances the clock by {@link #POLL_TIME}. */
class MemoryRetryQueueTest {
  private static final String ROLE_NAME = "analyst";
  private static final Duration POLL_TIME = Duration.ofMillis(250);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final SqlException contentionError =
      new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "revoked", MemoryPool.CONTENTION_HINT);

  /** The start times of the attempts of the last query from {@link #createQuery}. */
  private final List<Long> attemptMillis = new ArrayList<>();

  private long nowNanos;

  private final MemoryRetryQueue queue =
      new MemoryRetryQueue(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void retriesWithoutDelayOnceNothingRuns() {
    Supplier<String> query = createQuery(1, contentionError);
    Supplier<String> overlappedQuery = () -> queue.runWrite("loader", query);
    assertThat(runQuery(ROLE_NAME, LONG_TIMEOUT, overlappedQuery)).isEqualTo("answer");
    assertThat(attemptMillis).containsExactly(0L, 250L);
  }

  @Test
  void doublesTheDelayBesideOtherWorkAndEndsAtTheRetryLimit() {
    assertThatThrownBy(() -> runBesideWrite(LONG_TIMEOUT, createQuery(100, contentionError)))
        .isSameAs(contentionError);
    assertThat(attemptMillis).containsExactly(0L, 500L, 1500L, 3500L, 7500L, 15500L, 31500L);
  }

  @Test
  void retriesABroadcastWhoseInputLostItsMemory() {
    SqlException broadcastError =
        new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "revoked",
            Fragment.BROADCAST_LIMIT_HINT,
            contentionError);
    assertThat(runBesideWrite(LONG_TIMEOUT, createQuery(1, broadcastError))).isEqualTo("answer");
  }

  @Test
  void doesNotRetryAQueryThatRanAlone() {
    assertThatThrownBy(() -> runQuery(ROLE_NAME, LONG_TIMEOUT, createQuery(1, contentionError)))
        .isSameAs(contentionError);
  }

  @Test
  void doesNotRetryAnOversizedQuery() {
    SqlException limitError = MemoryPool.createLimitError("too large");
    assertThatThrownBy(() -> runBesideWrite(LONG_TIMEOUT, createQuery(1, limitError)))
        .isSameAs(limitError);
  }

  @Test
  void awaitsARetryOfItsRoleForHalfOfTheRemainingTime() {
    runBesideRetry(ROLE_NAME);
    assertThat(attemptMillis).containsExactly(500L, 5500L);
  }

  @Test
  void awaitsNoRetryOfAnotherRole() {
    runBesideRetry("other");
    assertThat(attemptMillis).containsExactly(500L, 1000L);
  }

  @Test
  void reportsTheMemoryErrorIfTheRetryTimesOut() {
    SqlException timeoutError = new SqlException(SqlState.INSUFFICIENT_RESOURCES, "timeout");
    Supplier<String> query =
        () -> {
          throw nowNanos == 0 ? contentionError : timeoutError;
        };
    assertThatThrownBy(() -> runBesideWrite(LONG_TIMEOUT, query)).isSameAs(contentionError);
  }

  @Test
  void cancellationEndsTheWaitAndLeavesNoExecution() {
    SqlException cancellation = new SqlException(SqlState.QUERY_CANCELED, "canceled");
    Runnable cancellationCheck =
        () -> {
          throw cancellation;
        };
    Supplier<String> canceledQuery =
        () ->
            queue.runQuery(
                ROLE_NAME,
                LONG_TIMEOUT.toNanos(),
                cancellationCheck,
                createQuery(1, contentionError));
    assertThatThrownBy(() -> queue.runWrite("loader", canceledQuery)).isSameAs(cancellation);
    assertThatThrownBy(() -> runQuery(ROLE_NAME, LONG_TIMEOUT, createQuery(1, contentionError)))
        .isSameAs(contentionError);
  }

  /** Runs a query with a timeout of 10 s, which fails once, during a retry of {@code roleName}. */
  private void runBesideRetry(String roleName) {
    Supplier<String> outerQuery =
        () -> {
          if (nowNanos == 0) {
            throw contentionError;
          }
          return runQuery(ROLE_NAME, Duration.ofSeconds(10), createQuery(1, contentionError));
        };
    assertThat(queue.runWrite("loader", () -> runQuery(roleName, LONG_TIMEOUT, outerQuery)))
        .isEqualTo("answer");
  }

  private String runBesideWrite(Duration timeout, Supplier<String> query) {
    return queue.runWrite("loader", () -> runQuery(ROLE_NAME, timeout, query));
  }

  private String runQuery(String roleName, Duration timeout, Supplier<String> query) {
    return queue.runQuery(
        roleName, nowNanos + timeout.toNanos(), () -> nowNanos += POLL_TIME.toNanos(), query);
  }

  private Supplier<String> createQuery(int failureCount, SqlException error) {
    attemptMillis.clear();
    return () -> {
      attemptMillis.add(Duration.ofNanos(nowNanos).toMillis());
      if (attemptMillis.size() <= failureCount) {
        throw error;
      }
      return "answer";
    };
  }
}
