package dev.cohash.system.estimation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.AnswerCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries in which one group, or any of many estimates, decides the result. */
final class SharedErrorRateTest {
  private static final int DRAW_COUNT = 200;
  private static final String TOTALS =
      "(SELECT product_id, sum(amount) AS total FROM sales GROUP BY 1) t";

  private static InProcessWarehouse warehouse;

  /** One ordinary customer buys only product 0, which also has by far the most promotion days. */
  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            100,
            List.of(
                "CREATE TABLE sales (customer_id int NOT NULL, product_id int, amount int) DISTRIBUTED BY (customer_id)",
                "CREATE TABLE watch_list (product_id int PRIMARY KEY) DISTRIBUTED REPLICATED",
                "CREATE TABLE visits (id int PRIMARY KEY, week int, amount int) DISTRIBUTED BY (id)",
                "CREATE TABLE prices (product_id int, day int, is_promotion boolean, PRIMARY KEY (product_id, day)) DISTRIBUTED BY (product_id)",
                "INSERT INTO watch_list VALUES (0)",
                """
                INSERT INTO sales SELECT i / 4, abs(hashtext('p' || i)) % 200, 10 + i % 10 FROM generate_series(0, 23999) i
                UNION ALL SELECT -1, 0, 19 FROM generate_series(1, 60)
                UNION ALL SELECT -10 - i % 30, 1 + i % 199, 19 FROM generate_series(1, 1860) i""",
                "INSERT INTO visits SELECT i, i % 40, 10 + abs(hashtext('a' || i)) % 10 FROM generate_series(1, 100000) i",
                "INSERT INTO prices SELECT p, d, d = 0 OR p = 0 FROM generate_series(0, 199) p, generate_series(0, 59) d"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  static Stream<Arguments> listQueries() {
    Stream<String> halfSampled =
        Stream.of(
            "SELECT total FROM " + TOTALS + " WHERE product_id IN (SELECT * FROM watch_list)",
            "SELECT total FROM watch_list LEFT JOIN " + TOTALS + " USING (product_id)",
            "SELECT sum(total) FROM " + TOTALS + " JOIN watch_list USING (product_id)",
            "SELECT total FROM " + TOTALS + " ORDER BY product_id DESC OFFSET 199",
            "SELECT sum(total) FROM " + TOTALS + " GROUP BY product_id = 0 HAVING count(*) = 1",
            "SELECT total FROM (SELECT total, rank() OVER (ORDER BY product_id) AS r FROM "
                + TOTALS
                + ") s WHERE r = 1",
            "SELECT product_id, first_value(total) OVER (ORDER BY product_id) FROM " + TOTALS,
            """
            SELECT sum(day_count) FROM sales JOIN (SELECT product_id, count(*) AS day_count FROM prices
              WHERE is_promotion GROUP BY 1) p USING (product_id)""");
    return Stream.concat(
        halfSampled.map(sql -> Arguments.of(sql, 50)),
        Stream.of(
            Arguments.of(
                "SELECT least(%s) FROM visits"
                    .formatted(repeatText("sum(amount) FILTER (WHERE week = %d)", ", ")),
                20),
            Arguments.of(
                "SELECT min(total) FROM (%s) t"
                    .formatted(
                        repeatText(
                            "SELECT sum(amount) AS total FROM visits WHERE week = %d",
                            " UNION ALL ")),
                20),
            Arguments.of(
                "SELECT sum(latest) FROM (%s) t"
                    .formatted(
                        repeatText(
                            "SELECT max(id) AS latest FROM visits WHERE week = %d AND id < 50000",
                            " UNION ALL ")),
                99)));
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void coversTheTruth(String sql, double percent) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    var truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(1);
    int intervalCount = 0;
    int coveringCount = 0;
    int openCount = 0;
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      AnswerCheck check = new AnswerCheck(query.runSample(percent, random), truth);
      intervalCount += check.getIntervalCount();
      coveringCount += check.getCoveringIntervalCount();
      openCount += check.getOpenIntervalCount();
    }
    assertThat(intervalCount - openCount).isGreaterThan(DRAW_COUNT / 2);
    assertThat((double) coveringCount / intervalCount).isGreaterThanOrEqualTo(0.93);
  }

  private static String repeatText(String template, String separator) {
    return IntStream.range(0, 40)
        .mapToObj(index -> template.replace("%d", String.valueOf(index)))
        .collect(joining(separator));
  }
}
