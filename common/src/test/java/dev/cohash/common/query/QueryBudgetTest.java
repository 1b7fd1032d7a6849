package dev.cohash.common.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryBudgetTest {
  /** A monotonic clock may be negative. */
  private static final long START_NANOS = -5_000_000_000L;

  @ParameterizedTest
  @CsvSource({"200, 25", "1000, 125", "3000, 750", "3600000, 10000"})
  void firstWaveIsDueEarlierInAShortTimeout(long timeoutMillis, long expectedMillis) {
    long deadlineNanos = START_NANOS + Duration.ofMillis(timeoutMillis).toNanos();
    QueryBudget budget = new QueryBudget(START_NANOS, deadlineNanos);
    assertThat(Duration.ofNanos(budget.getFirstWaveDueNanos() - START_NANOS))
        .hasMillis(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 100, 3_000, 60_000, 3_600_000})
  void sharesAreOrderedAndEndBeforeTheDeadline(long timeoutMillis) {
    long deadlineNanos = START_NANOS + Duration.ofMillis(timeoutMillis).toNanos();
    QueryBudget budget = new QueryBudget(START_NANOS, deadlineNanos);
    long endNanos = budget.getRoundEndNanos(START_NANOS, 0);
    RoundBudget round = new RoundBudget(START_NANOS, endNanos);
    assertThat(
            List.of(
                START_NANOS,
                round.getProbeNanos(),
                round.getStopNanos(Integer.MAX_VALUE, 1L << 40, 1L << 40),
                round.getStopNanos(0, 0, 0) + round.getOverrunNanos(),
                endNanos,
                budget.getGraceEndNanos(endNanos),
                budget.getExtendedEndNanos(),
                budget.getAbortNanos(),
                deadlineNanos))
        .isSorted()
        .doesNotHaveDuplicates();
    for (int percent = 0; percent <= 100; percent++) {
      long nowNanos = START_NANOS + budget.getTimeoutNanos() * percent / 100;
      assertThat(budget.getRoundEndNanos(nowNanos, 0)).isLessThanOrEqualTo(deadlineNanos);
      assertThat(budget.getGraceEndNanos(nowNanos)).isBetween(nowNanos, deadlineNanos);
    }
  }
}
