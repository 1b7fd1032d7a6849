package dev.cohash.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AnswerLabelTest {
  @ParameterizedTest
  @CsvSource({"1, true, 100, true", "1, false, 99, false", "0.25, false, 25, false"})
  void sampleOfACompleteRoundIsNotExact(
      double share, boolean isComplete, int expectedPercent, boolean expectedExact) {
    AnswerLabel label =
        new AnswerLabel(
            8,
            8,
            8 * Buckets.COUNT,
            new ResultSample(share, isComplete),
            Map.of(),
            1,
            new VersionStatus(true, 0),
            false);

    assertThat(label.getIncludedPercent()).isEqualTo(expectedPercent);
    assertThat(label.isExact()).isEqualTo(expectedExact);
  }
}
