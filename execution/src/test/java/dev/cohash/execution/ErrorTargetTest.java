package dev.cohash.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ErrorTargetTest {
  private static final VariableAllocator VARIABLES = new VariableAllocator();
  private static final QueryPlan PLAN =
      new QueryPlan(
          Plans.createValues(
              List.of(VARIABLES.createVariable("count", DataType.BIGINT)), List.of()),
          List.of(new QueryPlan.OutputColumn("count", true)),
          true,
          VARIABLES);

  private final List<Double> requestedPercents = new ArrayList<>();

  @Test
  void stopsAfterAPilotThatIsPreciseEnough() {
    assertThat(runQuery(0.1, AnswerMode.BEST_EFFORT, 100).relativeError()).isLessThan(0.1);
    assertThat(requestedPercents).containsExactly(2.5);
  }

  @Test
  void sizesTheSecondSampleFromThePilot() {
    assertThat(runQuery(0.02, AnswerMode.BEST_EFFORT, 100).relativeError()).isBetween(0.015, 0.02);
    assertThat(requestedPercents).hasSize(2);
  }

  @Test
  void requestsEverythingIfASampleWouldSaveLittle() {
    assertThat(runQuery(0.001, AnswerMode.BEST_EFFORT, 100).relativeError()).isZero();
    assertThat(requestedPercents).containsExactly(2.5, 100.0);
  }

  @Test
  void keepsThePilotIfALargerSampleMissesTheDeadline() {
    assertThat(runQuery(0.02, AnswerMode.BEST_EFFORT, 5).relativeError())
        .isEqualTo(computeError(2.5));
  }

  @Test
  void neverSamplesAnAnswerThatMustBeExact() {
    runQuery(0.5, AnswerMode.EXACT, 100);
    assertThat(requestedPercents).containsExactly(100.0);
  }

  private Answer runQuery(double maxError, AnswerMode mode, double maxPercentInTime) {
    return new ErrorTarget(maxError, 100, 4000, () -> 0)
        .runQuery(
            PLAN,
            mode,
            TimeUnit.HOURS.toNanos(1),
            (percent, _) -> {
              requestedPercents.add(percent);
              if (percent > maxPercentInTime) {
                throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the deadline has passed");
              }
              return new Answer(
                  List.of(),
                  ResultRows.fromBatch(Batch.fromRows(List.of(), List.of())),
                  null,
                  AnswerLayout.EMPTY,
                  List.of(),
                  computeError(percent),
                  computeError(percent));
            });
  }

  private static double computeError(double percent) {
    return 0.01 * Math.sqrt(100 / percent - 1);
  }
}
