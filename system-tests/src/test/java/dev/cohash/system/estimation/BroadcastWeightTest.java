package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Totals over incomplete broadcasts are unbiased, whichever units each round lacks. */
final class BroadcastWeightTest {
  private static final int PARTITION_COUNT = 40;
  private static final int DRAW_COUNT = 6;
  private static final String GROUPS =
      """
      WITH revenues AS (
        SELECT product_id, sum(quantity * price) AS revenue
        FROM sales JOIN products USING (product_id) GROUP BY 1)
      """;

  /** Which partitions the round of the join lacks, if each broadcast lacks the same half. */
  private enum JoinRound {
    SAME_HALF,
    OTHER_HALF,
    NONE
  }

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE suppliers (supplier_id integer PRIMARY KEY, rating integer)",
                "CREATE TABLE products (product_id integer PRIMARY KEY, supplier_id integer, price integer, label text)",
                "CREATE TABLE offers (supplier_id integer, label text, discount integer) DISTRIBUTED BY (supplier_id)",
                "CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, rater_id integer, quantity integer)",
                "CREATE TABLE orders (order_id bigint, customer_id bigint, referrer_id bigint) DISTRIBUTED BY (customer_id)",
                "CREATE TABLE refunds (order_id bigint, customer_id bigint, amount integer) DISTRIBUTED BY (customer_id)",
                "CREATE TABLE members (customer_id bigint PRIMARY KEY, points integer)",
                "INSERT INTO suppliers SELECT 10000 + i, 10 + i % 9 FROM generate_series(0, 599) AS g (i)",
                "INSERT INTO products SELECT i, 10000 + i % 901, 10 + i % 7, 'L' || i % 500 FROM generate_series(0, 999) AS g (i)",
                "INSERT INTO offers SELECT 10000 + i / 2, 'L' || i / 2, 5 FROM generate_series(0, 799) AS g (i)",
                "INSERT INTO sales SELECT 100000 + i, i % 1100, 10000 + i % 599, 1 + i % 3 FROM generate_series(0, 32999) AS g (i)",
                "INSERT INTO orders SELECT 100000 + i, i % 3000, i % 3000 FROM generate_series(0, 8999) AS g (i)",
                "INSERT INTO refunds SELECT 100000 + i, i % 3000, 10 + i % 5 FROM generate_series(0, 3999) AS g (i)",
                "INSERT INTO members SELECT 2 * i, 7 FROM generate_series(0, 1499) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(quantity * rating) AS total FROM sales JOIN products p USING (product_id) JOIN suppliers USING (supplier_id)",
        "count(*) FILTER (WHERE rating > 13) AS total FROM sales JOIN products p USING (product_id) JOIN suppliers USING (supplier_id)",
        "count(rating) AS total FROM sales s LEFT JOIN products p USING (product_id) LEFT JOIN suppliers u ON u.supplier_id = rater_id AND rating / coalesce(price, (s.product_id / 1000)) > 0",
        "avg(rating) AS total FROM sales JOIN products p USING (product_id) JOIN suppliers USING (supplier_id)",
        "count(*) AS total FROM sales JOIN products p USING (product_id) JOIN suppliers u ON u.supplier_id = rater_id AND price < rating",
        "sum(coalesce(rating, 5)) AS total FROM sales JOIN products USING (product_id) LEFT JOIN suppliers USING (supplier_id)",
        "sum(coalesce(rating, 5)) AS total FROM sales LEFT JOIN products USING (product_id) LEFT JOIN suppliers USING (supplier_id)",
        "count(*) AS total FROM sales JOIN products p USING (product_id) WHERE EXISTS (SELECT 1 FROM suppliers u WHERE u.supplier_id = p.supplier_id)",
        "count(*) AS total FROM sales JOIN products p USING (product_id) WHERE NOT EXISTS (SELECT 1 FROM suppliers u WHERE u.supplier_id = p.supplier_id AND rating > 13)"
      })
  void estimatesAndBoundsChainedJoin(String selection) {
    for (ResultTable answer : checkMeanEstimate("SELECT " + selection, JoinRound.SAME_HALF)) {
      assertThat(parseValue(answer, "total_low")).isFinite();
      assertThat(parseValue(answer, "total_high")).isFinite();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(discount) AS total FROM sales JOIN products USING (product_id) JOIN offers USING (supplier_id)",
        "SELECT sum(discount) AS total FROM sales JOIN products USING (product_id) JOIN offers USING (label)",
        "SELECT count(*) AS total FROM sales JOIN products USING (product_id) LEFT JOIN offers USING (supplier_id)"
      })
  void estimatesChainedJoinWithSeveralMatches(String sql) {
    checkMeanEstimate(sql, JoinRound.SAME_HALF);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(revenue) AS total FROM revenues",
        "SELECT count(*) AS total FROM revenues",
        "SELECT avg(revenue) AS total FROM revenues",
        "SELECT sum(revenue) OVER () AS total FROM revenues",
        "SELECT count(*) AS total FROM (SELECT DISTINCT product_id FROM sales JOIN products USING (product_id)) AS t",
        "SELECT sum(n) AS total FROM (SELECT sum(price) AS n FROM sales LEFT JOIN products USING (product_id) GROUP BY product_id) AS t",
        "SELECT sum(n) AS total FROM (SELECT count(*) AS n FROM sales s WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.product_id = s.product_id AND price > 12) GROUP BY product_id) AS t"
      })
  void estimatesTotalOfGroupsByJoinKey(String sql) {
    checkMeanEstimate(GROUPS + sql, JoinRound.SAME_HALF);
    checkMeanEstimate(GROUPS + sql, JoinRound.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(amount) AS total FROM refunds JOIN orders USING (order_id)",
        "SELECT count(*) AS total FROM orders a JOIN orders b USING (order_id)",
        "SELECT count(*) AS total FROM orders WHERE NOT EXISTS (SELECT 1 FROM members m WHERE m.customer_id = referrer_id)",
        "SELECT sum(coalesce(points, 3)) AS total FROM orders LEFT JOIN members m ON m.customer_id = referrer_id",
        "SELECT sum(amount) AS total FROM (SELECT amount, rank() OVER (ORDER BY amount) AS r FROM refunds JOIN orders USING (order_id)) AS t HAVING max(r) > 0",
        "SELECT sum(n) AS total FROM (SELECT count(*) AS n FROM orders JOIN members m ON m.customer_id = referrer_id GROUP BY referrer_id) AS t"
      })
  void estimatesPairsOfOneFamily(String sql) {
    for (JoinRound round : JoinRound.values()) {
      checkMeanEstimate(sql, round);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(revenue) AS total FROM daily GROUP BY product_id",
        "SELECT sum(revenue) OVER (PARTITION BY product_id) AS total FROM daily"
      })
  void doesNotWeightGroupsOfOneJoinKey(String sql) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "WITH daily AS (SELECT product_id, sale_id % 2 AS day, sum(price) AS revenue FROM sales JOIN products USING (product_id) GROUP BY 1, 2) "
                + sql);
    assertThat(computeMean(query.runSample(70, new SplittableRandom(1)).table()))
        .isCloseTo(computeMean(query.computeTruth()), withinPercentage(5));
  }

  /** The mean is so far above the spread that a count rounded to an integer hides the variance. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT var_samp(price + 2000) FROM sales JOIN products USING (product_id)",
        "SELECT stddev(coalesce(price, 13) + 2000) FROM sales LEFT JOIN products USING (product_id)",
        "SELECT corr(price + 2000, 2 * price + 1000) FROM sales JOIN products USING (product_id)",
        "SELECT var_samp(price + 2000) FROM sales JOIN products USING (product_id) GROUP BY ROLLUP (quantity)",
        "SELECT var_samp(quantity + 2000) FROM sales GROUP BY ROLLUP (sale_id % 4)",
        "SELECT v, a FROM (SELECT avg(product_id) AS a, stddev(quantity + 2000) AS v FROM sales GROUP BY CUBE (sale_id % 4)) AS t",
        "SELECT stddev(quantity + 2000), avg(product_id), var_pop(rater_id) FROM sales GROUP BY ROLLUP (sale_id % 4)"
      })
  void estimatesSpreadFromEquallyScaledTotals(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    double expected = computeMean(query.computeTruth());
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      assertThat(query.runSample(85, random).table().rows())
          .extracting(List::getFirst)
          .filteredOn(value -> value != null)
          .isNotEmpty()
          .allSatisfy(
              value ->
                  assertThat(Double.parseDouble(value)).isCloseTo(expected, withinPercentage(10)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(price)::float8 / (sum(price) - 3 * sum(quantity))",
        "sum(price)::float8 / nullif(sum(price) - 3 * sum(quantity), 0)",
        "100 * sum(price) / (sum(price) - 3 * sum(quantity))",
        "100 * sum(price) / sum(price - 3 * quantity - 2)",
        "sum(price)::float8 / sum(price - 3 * quantity - 2)",
        "avg(price) / (avg(price) - 3 * avg(quantity))",
        "1e6 / (sum(price) - 100000)",
        "power(sum(price)::float8 / sum(quantity), 2)"
      })
  void estimatesFormulaWhoseOperandIsFarFromZero(String formula) {
    checkMeanEstimate(
        "SELECT %s AS total FROM sales JOIN products USING (product_id)".formatted(formula),
        JoinRound.SAME_HALF);
  }

  /** The divisor's bounds exclude 0, but a second margin of their width would not. */
  @Test
  void closesTheBoundsOfAQuotientByAPreciseDifference() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT avg(price) / (avg(price) - 2 * avg(quantity)) AS total FROM sales JOIN products USING (product_id)");
    ResultTable answer = query.runSample(75, new SplittableRandom(1)).table();

    assertThat(parseValue(query.computeTruth(), "total"))
        .isBetween(parseValue(answer, "total_low"), parseValue(answer, "total_high"));
    assertThat(parseValue(answer, "total_low")).isPositive();
  }

  /** The mean price is 13, so each divisor is mostly the error of the sampled products. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(price)::float8 / (sum(price) - 13 * count(*))",
        "100 * sum(price) / (sum(price) - 13 * count(*))",
        "sum(price)::float8 / sum(price - 13)"
      })
  void hidesQuotientByADifferenceNearZero(String formula) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT %s AS total FROM sales JOIN products USING (product_id)".formatted(formula));
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      assertThat(query.runSample(50, random).table().getValue(0, "total")).isNull();
    }
  }

  /** Most buckets have no supplier, and those that have one hold its unmatched sales too. */
  @Test
  void hidesUnmatchedRowsIfSeenBucketsAreNotRandom(@TempDir Path directory) {
    try (InProcessWarehouse bucketed =
        new InProcessWarehouse(
            directory,
            8,
            List.of(
                "CREATE TABLE suppliers (supplier_id integer PRIMARY KEY, rating integer)",
                "CREATE TABLE sales (sale_id bigint PRIMARY KEY, supplier_id integer, rating integer)",
                "INSERT INTO suppliers SELECT i, 1 FROM generate_series(0, 499) AS g (i)",
                "INSERT INTO sales SELECT 10000 + i, i % 500, i / 500 % 4 FROM generate_series(0, 9999) AS g (i)"))) {
      ResultTable answer =
          bucketed
              .prepareQuery(
                  "SELECT count(*) AS total FROM sales s WHERE NOT EXISTS (SELECT 1 FROM suppliers u WHERE u.supplier_id = s.supplier_id AND u.rating > s.rating)")
              .runSample(50, new SplittableRandom(1))
              .table();

      assertThat(answer.getValue(0, "total")).isNull();
      assertThat(7500.0)
          .isBetween(parseValue(answer, "total_low"), parseValue(answer, "total_high"));
    }
  }

  /** Both broadcasts have the same products, so no ratio of the join's round corrects a pair. */
  @Test
  void hidesPairsOfTwoBroadcastsThatLackDifferentPartitions() {
    SplittableRandom random = new SplittableRandom(1);
    ResultTable answer =
        warehouse
            .prepareQuery(
                "SELECT sum(p.price + q.supplier_id) AS total FROM sales s JOIN products p USING (product_id) JOIN products q ON -q.product_id = -s.product_id")
            .runRounds(
                () -> Map.of(MissingReason.DOWN, warehouse.drawMissingPartitions(50, random)))
            .table();

    assertThat(answer.getValue(0, "total")).isNull();
    assertThat(answer.getValue(0, "total_low")).isNotNull();
  }

  @Test
  void namesTheGroupsOfARollupIfAllMatchesAreMissing() {
    BitSet missing = new BitSet();
    for (long productId : List.of(7L, 8L)) {
      missing.set(
          PartitionHash.computePartition(
              List.of(DataType.INTEGER), List.of(productId), PARTITION_COUNT));
    }
    ResultTable answer =
        warehouse
            .runQuery(
                "SELECT product_id, sum(price) FROM sales JOIN products USING (product_id) WHERE product_id IN (7, 8) GROUP BY ROLLUP (product_id)",
                Map.of(MissingReason.DOWN, missing))
            .table();

    assertThat(answer.rows()).extracting(List::getFirst).containsExactlyInAnyOrder("7", "8", null);
  }

  private static double computeMean(ResultTable answer) {
    return answer.rows().stream()
        .map(List::getFirst)
        .filter(total -> total != null)
        .mapToDouble(Double::parseDouble)
        .average()
        .orElseThrow();
  }

  /** Checks that each answer has an estimate and covers the true value, and returns the answers. */
  private static List<ResultTable> checkMeanEstimate(String sql, JoinRound round) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    double expected = parseValue(query.computeTruth(), "total");
    SplittableRandom random = new SplittableRandom(1);
    List<ResultTable> answers = new ArrayList<>();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      BitSet missing = warehouse.drawMissingPartitions(50, random);
      BitSet laterMissing =
          switch (round) {
            case SAME_HALF -> missing;
            case OTHER_HALF -> warehouse.drawMissingPartitions(50, random);
            case NONE -> new BitSet();
          };
      Iterator<BitSet> rounds = Stream.iterate(missing, _ -> laterMissing).iterator();
      ResultTable answer =
          query
              .runRounds(
                  () -> {
                    BitSet partitions = rounds.next();
                    return partitions.isEmpty() ? Map.of() : Map.of(MissingReason.DOWN, partitions);
                  })
              .table();
      assertThat(answer.getValue(0, "total"))
          .as("%s in %s: %s", sql, round, answer.rows().getFirst())
          .isNotNull();
      if (answer.getValue(0, "total_low") != null) {
        assertThat(parseValue(answer, "total_low")).as(sql).isLessThanOrEqualTo(expected);
      }
      if (answer.getValue(0, "total_high") != null) {
        assertThat(parseValue(answer, "total_high")).as(sql).isGreaterThanOrEqualTo(expected);
      }
      answers.add(answer);
    }
    assertThat(
            answers.stream()
                .mapToDouble(answer -> parseValue(answer, "total"))
                .average()
                .orElseThrow())
        .as("%s in %s", sql, round)
        .isCloseTo(expected, withinPercentage(10));
    return answers;
  }

  private static double parseValue(ResultTable answer, String columnName) {
    return Double.parseDouble(requireNonNull(answer.getValue(0, columnName), columnName));
  }
}
