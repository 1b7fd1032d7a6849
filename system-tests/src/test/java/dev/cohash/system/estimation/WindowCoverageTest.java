package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.common.query.MissingReason;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Window functions whose results often depend on a missing row. */
final class WindowCoverageTest {
  private static final int DRAW_COUNT = 12;

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            200,
            List.of(
                "CREATE TABLE sales (id integer PRIMARY KEY, amount integer NOT NULL)",
                """
                INSERT INTO sales SELECT i, 1000 + (i::bigint * i % 10007 * 7919) % 1000
                FROM generate_series(1, 2000) AS g (i)
                """));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(amount, 40) OVER (ORDER BY id)",
        "lead(amount, -40, 0) OVER (ORDER BY id)",
        "lag(amount, id % 80) OVER (ORDER BY id)",
        "nth_value(amount, 40) OVER (PARTITION BY id / 100 ORDER BY id)",
        "first_value(amount) OVER (ORDER BY id ROWS 40 PRECEDING)",
        "last_value(amount) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 40 FOLLOWING)",
        "first_value(amount) OVER (ORDER BY id / 2 * 2, id GROUPS 40 PRECEDING)",
        "sum(amount) OVER (ORDER BY id / 50 GROUPS 1 PRECEDING)",
        "count(*) OVER (ORDER BY id / 50 GROUPS 1 PRECEDING)",
        "sum(amount) OVER (ORDER BY id RANGE 40 PRECEDING)",
        "sum(amount) OVER (ORDER BY id ROWS BETWEEN 40 PRECEDING AND 38 PRECEDING)",
        "sum(amount - 1500) OVER (ORDER BY id ROWS BETWEEN 38 FOLLOWING AND 40 FOLLOWING)",
        "count(*) OVER (PARTITION BY id / 50 ORDER BY id ROWS 40 PRECEDING)",
        "max(amount) OVER (ORDER BY id ROWS BETWEEN 40 PRECEDING AND 38 PRECEDING)",
        "min(id) OVER (ORDER BY id ROWS 40 PRECEDING)",
        "max(amount) OVER (ORDER BY id)",
        "nth_value(amount, 20) OVER (ORDER BY id RANGE 40 PRECEDING)",
        "dense_rank() OVER (ORDER BY amount)",
        "cume_dist() OVER (PARTITION BY id / 100 ORDER BY amount)",
        "ntile(50) OVER (ORDER BY id)"
      })
  void coversTheTrueValue(String function) {
    for (double percent : List.of(70.0, 98.0, 99.5)) {
      assertThat(measureCoverage(function, percent).getCoverage())
          .as("at %s%%", percent)
          .isGreaterThanOrEqualTo(0.93);
    }
  }

  /** The bounds of the whole window partition would be at least twice as wide. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg(amount) OVER (ORDER BY id ROWS 100 PRECEDING)",
        "sum(amount) OVER (ORDER BY id ROWS BETWEEN 50 PRECEDING AND 50 FOLLOWING)",
        "sum(amount) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
        "count(*) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND UNBOUNDED FOLLOWING)",
        "lag(id + 1, 40) OVER (ORDER BY id)",
        "lead(id + 1, 40) OVER (ORDER BY id)"
      })
  void coversTheTrueValueNarrowly(String function) {
    for (double percent : List.of(98.0, 99.5)) {
      CoverageTally tally = measureCoverage(function, percent);
      assertThat(tally.getCoverage()).as("at %s%%", percent).isGreaterThanOrEqualTo(0.93);
      assertThat(tally.getMedianHalfWidth()).as("at %s%%", percent).isLessThan(0.1);
    }
  }

  /** Each of the 100 window partitions has 20 rows, of which 10 tie in {@code id / 1000}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "count(*) FILTER (WHERE value = 1); row_number() OVER (w ORDER BY id); true",
        "count(*) FILTER (WHERE value > 10); rank() OVER (w ORDER BY id); true",
        "sum(CASE WHEN value <= 3 THEN amount END); dense_rank() OVER (w ORDER BY id); true",
        "count(*); rank() OVER (w ORDER BY (id - 1) / 1000); value = 1"
      })
  void onlyBoundsTotalsOfFirstRows(String total, String function, String condition) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            """
            SELECT %s AS total FROM (SELECT *, %s AS value FROM sales WINDOW w AS (PARTITION BY id %% 100)) s
            WHERE %s
            """
                .formatted(total, function, condition));

    LabeledAnswer answer = query.runSample(50, new SplittableRandom(1));

    assertThat(answer.table().getValue(0, "total")).isNull();
    assertThat(new AnswerCheck(answer, query.computeTruth()).getIntervals())
        .singleElement()
        .matches(interval -> interval.coversTruth() && !interval.isOpen());
  }

  private static CoverageTally measureCoverage(String function, double percent) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery("SELECT id, %s AS value FROM sales".formatted(function));
    ResultTable truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(1);
    CoverageTally tally = new CoverageTally();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      tally.addAnswer(
          query.runQuery(
              Map.of(MissingReason.DOWN, warehouse.drawMissingPartitions(percent, random))),
          truth);
    }
    return tally;
  }
}
