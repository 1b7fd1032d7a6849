package dev.cohash.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.VersionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PilotRunTest {
  private static final int PARTITION_COUNT = 8;

  private final List<Goal> goals = new ArrayList<>();
  private int competitorCount = 1;

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0.01, 0.001, 0.003", "0.2, 0.35, 0.5", "Infinity, 1, 1"})
  void predictsTheUsefulShareFromTheWidth(double pilotError, double minShare, double maxShare) {
    Answer wider = createAnswer(64, 9);

    assertThat(runQuery(() -> createAnswer(32, pilotError), () -> wider)).isSameAs(wider);
    assertThat(goals.getLast().usefulShare()).isBetween(minShare, maxShare);
    assertThat(goals).extracting(Goal::maxShare).containsExactly(1.0 / 32, 1.0);
  }

  @Test
  void failedPilotAsksForAllData() {
    runQuery(createFailure(SqlState.DIVISION_BY_ZERO), () -> createAnswer(1024, 0));

    assertThat(goals.getLast()).isEqualTo(Goal.PREFER_EXACT);
  }

  @Test
  void returnsThePilotOnlyIfTimeRunsOut() {
    Answer pilot = createAnswer(32, 0.01);

    assertThat(runQuery(() -> pilot, createFailure(SqlState.INSUFFICIENT_RESOURCES)))
        .isSameAs(pilot);
    assertThatThrownBy(() -> runQuery(() -> pilot, createFailure(SqlState.DIVISION_BY_ZERO)))
        .hasMessage("DIVISION_BY_ZERO");
  }

  @Test
  void returnsThePilotIfItHasMoreData() {
    Answer pilot = createAnswer(32, 0.5);
    assertThat(runQuery(() -> pilot, () -> createAnswer(8, 0.01))).isSameAs(pilot);
  }

  @Test
  void overloadRunsOnlyThePilot() {
    competitorCount = 300;
    Answer pilot = createAnswer(32, 1);

    assertThat(runQuery(() -> pilot, () -> createAnswer(1024, 0))).isSameAs(pilot);
  }

  @Test
  void canceledPilotEndsTheQuery() {
    assertThatThrownBy(
            () -> runQuery(createFailure(SqlState.QUERY_CANCELED), () -> createAnswer(1024, 0)))
        .hasMessage("QUERY_CANCELED");
    assertThat(goals).hasSize(1);
  }

  private Answer runQuery(Supplier<Answer> pilot, Supplier<Answer> second) {
    return PilotRun.runQuery(
        competitorCount,
        PARTITION_COUNT,
        System.nanoTime(),
        (_, goal, _) -> {
          goals.add(goal);
          return goal.maxShare() < 1 ? pilot.get() : second.get();
        });
  }

  private static Supplier<Answer> createFailure(SqlState state) {
    return () -> {
      throw new SqlException(state, state.name());
    };
  }

  private static Answer createAnswer(int bucketCount, double error) {
    AnswerLabel label =
        new AnswerLabel(
            PARTITION_COUNT,
            PARTITION_COUNT,
            bucketCount,
            ResultSample.COMPLETE,
            Map.of(),
            1,
            new VersionStatus(true, 0),
            false);
    return new Answer(
        List.of(),
        Batch.fromRows(List.of(), List.of()),
        label,
        AnswerLayout.EMPTY,
        List.of(),
        error,
        error);
  }
}
