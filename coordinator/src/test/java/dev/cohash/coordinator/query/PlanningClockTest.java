package dev.cohash.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.QueryBudget;
import org.junit.jupiter.api.Test;

class PlanningClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final QueryBudget BUDGET = new QueryBudget(0, 3 * SECOND_NANOS);

  private long wallNanos;
  private long cpuNanos = 100 * SECOND_NANOS;
  private final PlanningClock clock = new PlanningClock(() -> wallNanos, () -> cpuNanos);

  private void runStatement(double wallSeconds, double cpuSeconds) {
    clock.beginStatement();
    wallNanos = (long) (wallSeconds * SECOND_NANOS);
    cpuNanos += (long) (cpuSeconds * SECOND_NANOS);
  }

  @Test
  void starvedStatementIsPlannedAndChargedOnlyItsCpuTime() {
    runStatement(10, 1);
    assertThat(clock.isExpired(BUDGET, BUDGET.deadlineNanos())).isFalse();
    assertThat(clock.getExactStartNanos(BUDGET)).isEqualTo(9 * SECOND_NANOS);
  }

  @Test
  void expensiveStatementExpiresAtItsDeadline() {
    runStatement(2.9, 2.9);
    assertThat(clock.isExpired(BUDGET, BUDGET.deadlineNanos())).isFalse();
    runStatement(3.1, 2.5);
    assertThat(clock.isExpired(BUDGET, BUDGET.deadlineNanos())).isTrue();
  }

  @Test
  void statementPlannedEarlyKeepsItsDeadline() {
    runStatement(1, 0.01);
    assertThat(clock.getExactStartNanos(BUDGET)).isZero();
  }

  @Test
  void shortDeadlineCountsWallTime() {
    QueryBudget budget = new QueryBudget(0, SECOND_NANOS / 10);
    runStatement(0.2, 0.01);
    assertThat(clock.isExpired(budget, budget.deadlineNanos())).isTrue();
    assertThat(clock.getExactStartNanos(budget)).isZero();
  }
}
