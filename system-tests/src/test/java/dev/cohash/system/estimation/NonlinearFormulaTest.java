package dev.cohash.system.estimation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.AnswerCheck;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Formulas whose error is not that of their linearization: steps, squares and roundings. */
final class NonlinearFormulaTest {
  private static final int HOUR_COUNT = 12;
  private static final int COVERAGE_DRAW_COUNT = 60;
  private static final int BIAS_DRAW_COUNT = 12;

  private static InProcessWarehouse warehouse;

  /** Each hour has a total of 2,000. The mean change is near 0 in both tables that have one. */
  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            100,
            List.of(
                "CREATE TABLE visits (id int PRIMARY KEY, hour int, amount int)",
                "INSERT INTO visits SELECT i, i % 12, 10 FROM generate_series(1, 2400) i",
                "CREATE VIEW totals AS SELECT %s FROM visits"
                    .formatted(repeatText("sum(amount) FILTER (WHERE hour = #) AS total_#", ", ")),
                "CREATE TABLE prices (id int PRIMARY KEY, region int, change float8)",
                """
                INSERT INTO prices SELECT i, i / 2 % 20, 0.65 + i / 40 * 7 % 50 * (2 * (i % 2) - 1)
                FROM generate_series(0, 9999) i""",
                "CREATE TABLE products (product_id int PRIMARY KEY, region int, change numeric(8,2))",
                """
                INSERT INTO products SELECT i, i / 2 % 2, 0.05 + i / 2 * 7 % 50 * (2 * (i % 2) - 1)
                FROM generate_series(0, 1999) i""",
                "CREATE TABLE sales (id int PRIMARY KEY, product_id int, store int, day int, amount int, created timestamp)",
                """
                INSERT INTO sales SELECT 10000 + i, i % 2000, i % 20, i % 365, 10 + abs(hashtext('a' || i)) % 60,
                  timestamp '2024-01-01' + abs(hashtext('a' || i)) % 60 * interval '1 second'
                FROM generate_series(1, 10000) i"""));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  static Stream<Arguments> listCoveredQueries() {
    Stream<String> pivots =
        Stream.of(
                "power(total_# - 2000, 2)",
                "(total_# - 2000) * (total_# - 2000)",
                "total_# / 2001",
                "floor(total_# / 2000.5)",
                "sign(total_# - 2000.5)",
                "(total_# = 2000)::int")
            .map(term -> "SELECT %s FROM totals".formatted(repeatText(term, " + ")));
    Stream<String> subqueries =
        Stream.of("(%s > 2000)::int", "power(%s - 2000, 2)")
            .map(term -> term.formatted("(SELECT sum(amount) FROM visits WHERE hour = #)"))
            .map(term -> "SELECT " + repeatText(term, " + "));
    Stream<String> unpivots =
        Stream.of(
                repeatText("(n = #)::int * total_#", " + "),
                "coalesce(%s)".formatted(repeatText("CASE WHEN n = # THEN total_# END", ", ")))
            .map("SELECT max(%s) FROM totals, generate_series(0, 11) n"::formatted);
    Stream<String> squares =
        Stream.of(
                "count(*) * power(avg(change), 2) / var_samp(change)",
                "avg(change) * avg(change)",
                "avg(change) * sum(change)")
            .map("SELECT region, %s FROM prices GROUP BY 1"::formatted);
    return Stream.concat(
        Stream.of(pivots, subqueries, unpivots)
            .flatMap(sqls -> sqls)
            .map(sql -> Arguments.of(30, sql)),
        squares.map(sql -> Arguments.of(90, sql)));
  }

  @ParameterizedTest
  @MethodSource("listCoveredQueries")
  void coversTheTruth(double percent, String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    var truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(1);
    int intervalCount = 0;
    int coveringCount = 0;
    for (int draw = 0; draw < COVERAGE_DRAW_COUNT; draw++) {
      AnswerCheck check = new AnswerCheck(query.runSample(percent, random), truth);
      intervalCount += check.getIntervalCount();
      coveringCount += check.getCoveringIntervalCount();
      assertThat(check.getOpenIntervalCount()).isZero();
    }
    assertThat((double) coveringCount / intervalCount).isGreaterThanOrEqualTo(0.93);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          50 | SELECT count(*) * power(avg(change), 2) / var_samp(change) FROM products WHERE region = 0
          50 | SELECT avg(change) * sum(change) FROM products WHERE region = 0
          50 | SELECT avg(change) * avg(change) FROM sales JOIN products USING (product_id)
          30 | SELECT var_pop(mean) FROM (SELECT avg(amount) OVER (PARTITION BY store) AS mean FROM sales) s
          30 | SELECT corr(amount, mean) FROM sales JOIN (SELECT store, avg(amount) AS mean FROM sales GROUP BY 1) m USING (store)
          70 | SELECT sum(n), max(n) FROM (SELECT count(*) AS n FROM sales JOIN products USING (product_id) GROUP BY product_id, day) d
          60 | SELECT regr_slope(amount, extract(epoch FROM created)) FROM sales WHERE amount > 10
          60 | SELECT stddev(extract(epoch FROM created)) FROM sales WHERE amount > 10
          60 | SELECT stddev(extract(epoch FROM created)) FROM sales JOIN products USING (product_id)
          30 | SELECT abs(avg(change + 1)) FROM products WHERE region = 0
          30 | SELECT greatest(avg(change + 1), 0) FROM products WHERE region = 0
          30 | SELECT exp(avg(change)) FROM products WHERE region = 0
          30 | SELECT 100 * exp(avg(change)::float8) FROM products WHERE region = 0
          30 | SELECT power(2, avg(change)) FROM products WHERE region = 0
          30 | SELECT power(1 + avg(change) / 100, 52) FROM products WHERE region = 0
          30 | SELECT 100 * power(1 + avg(change)::float8 / 100, -52) FROM products WHERE region = 0
          30 | SELECT (SELECT avg(change) FROM prices WHERE region < 3) * (SELECT avg(change) FROM prices WHERE region < 2)
          30 | SELECT sum(change) * sum(sum(change)) OVER () FROM prices WHERE region < 2 GROUP BY region ORDER BY region
          30 | SELECT avg(change) * percentile_cont(0.5) WITHIN GROUP (ORDER BY change) FROM products WHERE region = 0
          """)
  void showsNoBiasedEstimate(double percent, String sql) {
    DoubleSummaryStatistics ratios = summarizeRatios(percent, sql);
    if (ratios.getCount() > 0) {
      assertThat(List.of(ratios.getMin(), ratios.getMax()))
          .allMatch(ratio -> Math.abs(ratio - 1) < 0.2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          50 | SELECT avg(change + 20) * sum(change + 20) FROM products WHERE region = 0
          50 | SELECT avg(change + 20) * avg(change + 20) FROM sales JOIN products USING (product_id)
          50 | SELECT var_samp(change) FROM products WHERE region = 0
          30 | SELECT abs(avg(change + 20)) FROM products WHERE region = 0
          30 | SELECT sum(amount)::float8 / greatest(count(*), 1) FROM sales WHERE store = 0
          30 | SELECT exp(avg(ln(amount))) FROM sales WHERE amount > 10
          30 | SELECT power(1 + avg(change) / 1000, 52) FROM products WHERE region = 0
          30 | SELECT 100 * exp(avg(change)::float8 / 20) FROM products WHERE region = 0
          30 | SELECT (SELECT avg(amount) FROM sales WHERE store < 8) * (SELECT sum(amount) FROM sales WHERE store < 5)
          50 | SELECT stddev(change) FROM sales JOIN products USING (product_id)
          30 | SELECT avg(amount / mean) FROM (SELECT amount, avg(amount) OVER (PARTITION BY store) AS mean FROM sales) s
          70 | SELECT sum(n), max(n) FROM (SELECT sum(amount) AS n FROM sales JOIN products USING (product_id) GROUP BY product_id, day) d
          60 | SELECT regr_slope(amount, extract(epoch FROM created) - 1704067200) FROM sales WHERE amount > 10
          60 | SELECT stddev(extract(epoch FROM created) + 60 * day) FROM sales JOIN products USING (product_id)
          """)
  void keepsASoundEstimate(double percent, String sql) {
    DoubleSummaryStatistics ratios = summarizeRatios(percent, sql);
    assertThat(ratios.getCount()).isEqualTo(BIAS_DRAW_COUNT);
    assertThat(ratios.getAverage()).isBetween(0.9, 1.1);
  }

  /** Summarizes the shown values of the first column of {@code sql}, divided by the true value. */
  private static DoubleSummaryStatistics summarizeRatios(double percent, String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    double expected =
        Double.parseDouble(String.valueOf(query.computeTruth().rows().getFirst().getFirst()));
    SplittableRandom random = new SplittableRandom(1);
    DoubleSummaryStatistics ratios = new DoubleSummaryStatistics();
    for (int draw = 0; draw < BIAS_DRAW_COUNT; draw++) {
      Object value = query.runSample(percent, random).table().rows().getFirst().getFirst();
      if (value != null) {
        ratios.accept(Double.parseDouble(value.toString()) / expected);
      }
    }
    return ratios;
  }

  /** Replaces {@code #} in {@code template} with each hour. */
  private static String repeatText(String template, String separator) {
    return IntStream.range(0, HOUR_COUNT)
        .mapToObj(hour -> template.replace("#", String.valueOf(hour)))
        .collect(joining(separator));
  }
}
