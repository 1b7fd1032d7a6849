package dev.cohash.bench.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CoverageReportTest {
  private static final ResultTable TRUTH =
      new ResultTable(List.of("sale_count"), List.of(List.of("100")));
  private static final String COVERING_ROW = "99,90,110,present";
  private static final String MISSING_ROW = "80,70,90,present";

  private final CoverageReport report = new CoverageReport();

  @ParameterizedTest
  @CsvSource({"931, 69, true", "929, 71, false", "31, 9, true", "30, 10, false"})
  void excusesAShortfallOnlyBelowOneThousandAnswers(
      int coveringCount, int missCount, boolean passes) {
    addAnswers(coveringCount, COVERING_ROW);
    addAnswers(missCount, MISSING_ROW);

    assertThat(report.listFailures()).hasSize(passes ? 0 : 1);
  }

  @Test
  void givesNoCreditForOpenIntervals() {
    addAnswers(9, COVERING_ROW);
    addAnswers(1, MISSING_ROW);
    addAnswers(90, "99,90,,present");

    assertThat(report.getTally("query", "5%").getCoverage()).isEqualTo(0.9);
    assertThat(report.listPooledFailures())
        .containsExactly("90.0% of the intervals at 5% are open");
  }

  @Test
  void reportsTheHalfWidthPerTrueError() {
    addAnswers(2, "98,80,120,present");
    addAnswers(1, "104,84,124,present");
    addAnswers(1, ",80,120,uncertain");

    assertThat(report.formatReport()).contains("5 (25.0)");
  }

  @ParameterizedTest
  @CsvSource({"115, true", "105, false"})
  void detectsABiasOfOverTenPercent(int estimate, boolean isBiased) {
    addAnswers(10, estimate + ",0,200,present");

    assertThat(report.getTally("query", "5%").getErrors().findBias().isPresent())
        .isEqualTo(isBiased);
  }

  @ParameterizedTest
  @CsvSource({
    "'0,0,200,present', 1",
    "'0,0,200,possibly_missing', 1",
    "',0,200,possibly_missing', 0"
  })
  void detectsAnUnseenGroupShownAsZero(String row, int violationCount) {
    addAnswers(1, row);

    assertThat(report.listFailures()).hasSize(violationCount);
  }

  private void addAnswers(int answerCount, String row) {
    ResultTable table =
        new ResultTable(
            List.of(
                "sale_count",
                "sale_count_low",
                "sale_count_high",
                "_status",
                "_answer",
                "_groups_possibly_missing",
                "_partitions_included",
                "_partitions_total",
                "_load_version"),
            List.of(
                Arrays.stream((row + ",approximate,t,5,100,1").split(",", -1))
                    .map(value -> value.isEmpty() ? null : value)
                    .toList()));
    for (int index = 0; index < answerCount; index++) {
      report.addAnswer("query", "5%", new LabeledAnswer(table, false, 5, 100, 1, ""), TRUTH);
    }
  }
}
