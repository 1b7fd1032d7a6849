package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.AnswerCheck.CheckedInterval;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One best seller among 400,000 products holds nearly all the error of their squares. */
final class ConcentratedErrorTest {
  private static final int DRAW_COUNT = 8;

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            50,
            List.of(
                "CREATE TABLE sales (id bigint, product_id integer, amount integer) DISTRIBUTED BY (id)",
                "INSERT INTO sales SELECT i, CASE WHEN i < 1200000 THEN i % 400000 ELSE 7 END, 1 + i * 7919 % 19 FROM (SELECT a * 1000::bigint + b AS i FROM generate_series(0, 1299) a, generate_series(0, 999) b) s"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  /** Two products of three rows each have a quotient that is 1,000 times the usual one. */
  @Test
  void allowsForTheErrorOfTheLargestQuotient() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT sum(ratio * ratio) AS n FROM (SELECT sum(amount)::float8 / sum(CASE WHEN product_id IN (11, 12) THEN 1 ELSE 1000 END) AS ratio FROM sales GROUP BY product_id) p");
    double expected = Double.parseDouble(query.computeTruth().getValue(0, "n"));
    query.holdResults();
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < 3; draw++) {
      ResultTable answer = query.runSample(70, random).table();
      String low = answer.rows().getFirst().get(1);
      String high = answer.rows().getFirst().get(2);
      assertThat(
              new CheckedInterval("n", 0, null, low, high, String.valueOf(expected)).coversTruth())
          .as("%s in [%s, %s]", expected, low, high)
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "sum(revenue::float8 * revenue), 150000, false",
    "sum(revenue::float8 * revenue), 400000, true",
    "stddev(revenue), 400000, true"
  })
  void allowsForTheErrorOfTheLargestGroup(String formula, int productCount, boolean isHeld) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT %s AS n FROM (SELECT sum(amount) AS revenue FROM sales WHERE product_id < %d GROUP BY product_id) p"
                .formatted(formula, productCount));
    double expected = Double.parseDouble(query.computeTruth().getValue(0, "n"));
    if (isHeld) {
      query.holdResults();
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      ResultTable answer = query.runSample(90, random).table();
      assertThat(Double.parseDouble(answer.getValue(0, "n_low")))
          .isBetween(0.8 * expected, expected);
      assertThat(Double.parseDouble(answer.getValue(0, "n_high")))
          .isBetween(expected, 1.2 * expected);
    }
  }
}
