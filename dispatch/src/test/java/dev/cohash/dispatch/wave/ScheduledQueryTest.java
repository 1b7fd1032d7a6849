package dev.cohash.dispatch.wave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One query with a timeout of 3.2 s, alone on its coordinator. */
class ScheduledQueryTest {
  private final Simulation clock = new Simulation(1);
  private final FakeQuery query =
      new FakeQuery(
          new WaveScheduler(clock, 8),
          new Demand("analyst", 1, false, new QueryBudget(0, 3_200_000_000L)),
          new ScanSize(4_000, 1_000, 16));

  @Test
  void fastQueryComputesNoEstimate() {
    advanceTo(1_000);
    query.finishLastWave(1);
    advanceTo(1_000);
    assertThat(query.result).isCompletedWithValue("last");
    assertThat(query.lastWave).isEqualTo(new Wave.Last(1, OptionalDouble.empty()));
    assertThat(query.firstWave).isNull();
    assertThat(query.hasGroupSample).isFalse();
  }

  @Test
  void failsAtTheDeadlineAlthoughNoWaveEnds() {
    advanceTo(3_199);
    assertThat(query.result).isNotDone();
    advanceTo(3_200);
    assertThat(query.result.exceptionNow())
        .isInstanceOf(DeadlineExceededException.class)
        .hasMessageEndingWith(
            "its first wave was on the coordinator, and its last wave was on the coordinator");
  }

  @ParameterizedTest
  @CsvSource({"false, first", "true, groups"})
  void keptAnswerReplacesAnUnfinishedLastWave(boolean hasManyGroups, String expectedAnswer) {
    query.finishFirstWave(1);
    if (hasManyGroups) {
      query.finishGroupSample();
    }
    advanceTo(3_099);
    assertThat(query.result).isNotDone();
    advanceTo(3_100);
    assertThat(query.result).isCompletedWithValue(expectedAnswer);
  }

  @ParameterizedTest
  @CsvSource({"1, last", "0.02, last", "0.011, first"})
  void returnsTheWaveWithMoreData(double lastShare, String expectedAnswer) {
    query.finishFirstWave(0);
    advanceTo(3_000);
    query.finishLastWave(lastShare);
    advanceTo(3_000);
    assertThat(query.result).isCompletedWithValue(expectedAnswer);
  }

  @ParameterizedTest
  @CsvSource({"LARGE_FINAL_PLAN, 1600", "OTHER, 2400"})
  void groupSampleStartsEarlierIfTheRoundsHaveEnded(ExecutionPhase phase, int expectedMillis) {
    query.phase = phase;
    advanceTo(expectedMillis - 1);
    assertThat(query.hasGroupSample).isFalse();
    advanceTo(expectedMillis + 10);
    assertThat(query.hasGroupSample).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"BROADCASTING, 400", "OTHER, 1600"})
  void firstWaveStartsEarlierBesideABroadcast(ExecutionPhase phase, int expectedMillis) {
    query.phase = phase;
    advanceTo(expectedMillis - 20);
    assertThat(query.firstWave).isNull();
    advanceTo(expectedMillis);
    assertThat(query.firstWave).isEqualTo(new Wave.First(false, true));
  }

  @ParameterizedTest
  @CsvSource({"LARGE_FINAL_PLAN, groups", "BROADCASTING, first"})
  void sampleReplacesAnAvoidableErrorAtOnce(ExecutionPhase phase, String expectedAnswer) {
    query.phase = phase;
    query.failLastWave(SqlState.INSUFFICIENT_RESOURCES);
    query.finishFirstWave(1);
    query.finishGroupSample();
    advanceTo(0);
    assertThat(query.result).isCompletedWithValue(expectedAnswer);
  }

  @Test
  void keptAnswerHidesNoOtherError() {
    query.finishFirstWave(1);
    advanceTo(3_000);
    query.failLastWave(SqlState.DIVISION_BY_ZERO);
    advanceTo(3_000);
    assertThat(query.result.exceptionNow()).hasMessage("DIVISION_BY_ZERO");
  }

  @Test
  void errorOfTheFirstWaveHidesNoRefusal() {
    query.firstAnswer.completeExceptionally(
        new SqlException(SqlState.DIVISION_BY_ZERO, "only in the sample"));
    query.failLastWave(SqlState.INSUFFICIENT_RESOURCES);
    advanceTo(0);
    assertThat(query.result.exceptionNow()).hasMessage("INSUFFICIENT_RESOURCES");
  }

  @Test
  void canceledQueryStartsNoFurtherWave() {
    advanceTo(100);
    query.result.cancel(false);
    advanceTo(4_000);
    assertThat(query.firstWave).isNull();
    assertThat(query.hasGroupSample).isFalse();
  }

  private void advanceTo(long timeMillis) {
    clock.runFor(Duration.ofMillis(timeMillis).minusNanos(clock.getTimeNanos()));
  }
}
