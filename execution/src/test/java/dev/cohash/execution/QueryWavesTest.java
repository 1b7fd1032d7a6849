package dev.cohash.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.wave.WaveAnswer;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.VersionStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueryWavesTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0.02, 0.005, 0.01", "0.2, 0.4, 0.45", "Infinity, 1, 1"})
  void predictsTheUsefulShareFromTheWidth(double medianError, double minShare, double maxShare) {
    AnswerLabel label =
        new AnswerLabel(
            8,
            8,
            8 * Buckets.COUNT / 32,
            ResultSample.COMPLETE,
            Map.of(),
            1,
            new VersionStatus(true, 0),
            false);

    WaveAnswer<Answer> answer =
        QueryWaves.assessAnswer(
            new Answer(
                List.of(),
                ResultRows.fromBatch(Batch.fromRows(List.of(), List.of())),
                label,
                new AnswerLayout(List.of(), List.of()),
                List.of(),
                medianError,
                medianError));

    assertThat(answer.includedShare()).isEqualTo(1.0 / 32);
    assertThat(answer.usefulShare()).isBetween(minShare, maxShare);
  }
}
