package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The contract of approximate answers. Each of 2,000 customers has 5 orders, of 10 times the number
 * of the product. Products 1 to 4 sell evenly; product 5 sold once, to customer 7; product 6 never.
 * The partition of customer 7 is down.
 */
final class ApproximateAnswerTest {
  private static final int PARTITION_COUNT = 200;
  private static final long LOST_CUSTOMER = 7;
  private static final Map<MissingReason, BitSet> ONE_DOWN =
      Map.of(MissingReason.DOWN, createSet(findPartition(LOST_CUSTOMER)));

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE products (product_id integer PRIMARY KEY, name text NOT NULL) DISTRIBUTED REPLICATED",
                "CREATE TABLE customers (customer_id bigint PRIMARY KEY, city text) DISTRIBUTED BY (customer_id)",
                "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint REFERENCES customers, product_id integer NOT NULL REFERENCES products,"
                    + " amount numeric(10,2), ordered date) COLOCATE WITH customers (customer_id)"));
    List<String> orders = new ArrayList<>(List.of("0,%d,5,50,2026-01-09".formatted(LOST_CUSTOMER)));
    for (int order = 1; order <= 10_000; order++) {
      int product = 1 + order % 4;
      orders.add(
          "%d,%d,%d,%d,2026-01-0%d"
              .formatted(
                  order, 1 + order % 2000, 1 + order / 7 % 4, 10 * (1 + order / 7 % 4), product));
    }
    IntStream.rangeClosed(20_001, 20_400).forEach(order -> orders.add(order + ",,1,10,2026-01-01"));
    warehouse.loadBatch(
        Map.of(
            "products",
                IntStream.rangeClosed(1, 6).mapToObj(product -> product + ",p" + product).toList(),
            "customers",
                IntStream.rangeClosed(1, 2000)
                    .mapToObj(customer -> customer + ",c" + customer % 3)
                    .toList(),
            "orders", orders));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void exactAnswerHasEqualBoundsAndItsLabel() {
    assertThat(warehouse.runQuery("SELECT count(*) FROM orders", Map.of()).table().rows())
        .containsExactly(
            List.of("10401", "10401", "10401", "exact", "present", "f", "200", "200", "1", "100"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS n FROM orders GROUP BY order_id % 10 ORDER BY 1 DESC LIMIT 1",
        "SELECT n FROM (SELECT count(*) AS n, row_number() OVER (ORDER BY count(*) DESC) AS rank FROM orders GROUP BY order_id % 10) WHERE rank = 1"
      })
  void joinWithAnUncertainFirstRowHasOneEstimatedRow(String firstRowQuery) {
    ResultTable table =
        runQuery(
            "SELECT * FROM (SELECT count(*) FROM orders) a LEFT JOIN (%s) b ON true"
                .formatted(firstRowQuery));

    assertThat(getColumn(table, "_status"))
        .filteredOn(status -> !"possibly_missing".equals(status))
        .hasSize(1);
  }

  @Test
  void modeHasOneRowWhoseBoundsSpanTheNearTies() {
    ResultTable table = runQuery("SELECT mode() WITHIN GROUP (ORDER BY order_id % 10) FROM orders");

    assertThat(getColumn(table, "mode_low")).containsExactly("0");
    assertThat(getColumn(table, "mode_high")).containsExactly("9");
    assertThat(
            getColumn(
                runQuery("SELECT mode() WITHIN GROUP (ORDER BY city) FROM customers"), "_status"))
        .containsExactly("uncertain");
  }

  @Test
  void noticeNamesTheReasons() {
    Answer answer =
        warehouse.executeQuery(
            "SELECT count(*) FROM orders",
            AnswerMode.BEST_EFFORT,
            Map.of(MissingReason.DOWN, createSet(1, 2), MissingReason.LATE, createSet(3)));
    assertThat(requireNonNull(answer.label()).formatNotice())
        .startsWith("approximate answer: 197 of 200 partitions at load version 1 (2 down, 1 late)");
  }

  @Test
  void labelStatesTheSmallestOfDisjointSamples() {
    Iterator<BitSet> missing =
        List.of(
                createSet(IntStream.range(10, PARTITION_COUNT).toArray()),
                createSet(IntStream.range(0, PARTITION_COUNT - 4).toArray()))
            .iterator();
    Answer answer =
        warehouse.executeRounds(
            "SELECT count(*) FROM orders WHERE amount > (SELECT avg(amount) FROM orders)",
            AnswerMode.BEST_EFFORT,
            () -> Map.of(MissingReason.LATE, missing.next()));
    assertThat(requireNonNull(answer.label()).formatNotice())
        .startsWith("approximate answer: 4 of 200 partitions at load version 1 (196 late)");
  }

  @Test
  void refusesFewerThanOnePercent() {
    BitSet missing = createSet(IntStream.range(2, PARTITION_COUNT).toArray());
    assertThat(
            warehouse
                .runQuery("SELECT count(*) FROM orders", Map.of(MissingReason.DOWN, missing))
                .includedPartitionCount())
        .isEqualTo(2);
    missing.set(1);
    assertThatThrownBy(
            () ->
                warehouse.runQuery(
                    "SELECT count(*) FROM orders", Map.of(MissingReason.DOWN, missing)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES))
        .hasMessage(
            "1 of 200 partitions responded before the deadline (199 down); the minimum is 2");
  }

  @ParameterizedTest
  @CsvSource({"EXACT", "EXPLICIT"})
  void answerWithoutLabelColumnsIsExactOrRefused(AnswerMode mode) {
    String sql = "SELECT count(*) FROM orders";
    assertThat(warehouse.executeQuery(sql, mode, Map.of()).rows().toRows())
        .containsExactly(List.of(10_401L));
    assertThatThrownBy(() -> warehouse.executeQuery(sql, mode, ONE_DOWN))
        .hasMessageContaining("an exact answer needs all of them");
  }

  @Test
  void explicitModeReturnsTheSelectedBoundsAndLabels() {
    Answer answer =
        warehouse.executeQuery(
            "SELECT cohash_low(count(*)), cohash_high(count(*)), cohash_answer(), cohash_status(), cohash_partitions_included() FROM orders",
            AnswerMode.EXPLICIT,
            ONE_DOWN);
    List<@Nullable Object> row = answer.rows().getRow(0);
    assertThat(10_401L).isBetween((Long) row.get(0), (Long) row.get(1));
    assertThat(row.subList(2, 5)).containsExactly("approximate", "present", 199L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS n FROM orders WHERE product_id = 5",
        "SELECT coalesce(sum(amount), 0) AS n FROM orders WHERE product_id = 5",
        "SELECT count(DISTINCT ordered) AS n FROM orders WHERE product_id = 5",
        "SELECT count(*) AS n FROM orders WHERE customer_id = 7",
        "SELECT count(o.order_id) AS n FROM products p LEFT JOIN orders o USING (product_id) WHERE name = 'p5' GROUP BY name",
        "SELECT coalesce(t.n, 0) AS n FROM products LEFT JOIN (SELECT product_id, count(*) AS n FROM orders GROUP BY 1) t USING (product_id) WHERE name = 'p5'",
        "SELECT (SELECT count(*) FROM orders o WHERE o.product_id = p.product_id) AS n FROM products p WHERE name = 'p5'"
      })
  void unseenGroupIsNeverZero(String sql) {
    ResultTable answer = runQuery(sql);
    assertThat(answer.getValue(0, "n")).isNull();
    assertThat(answer.getValue(0, "_status")).isEqualTo("possibly_missing");
    assertThat(answer.getValue(0, "_groups_possibly_missing")).isEqualTo("t");
    assertContainsTruth(
        answer, 0, "n", requireNonNull(warehouse.computeTruth(sql).getValue(0, "n")));
  }

  @Test
  void seenGroupKeepsItsProvenZero() {
    ResultTable answer = runQuery("SELECT sum(product_id / 7) AS n FROM orders");
    assertThat(answer.getValue(0, "n")).isEqualTo("0");
    assertThat(answer.getValue(0, "_status")).isEqualTo("present");
  }

  /** The true sum is 1. */
  @Test
  void seenGroupWithAnUnprovenZeroIsNotPossiblyMissing() {
    ResultTable answer = runQuery("SELECT sum(product_id / 5) AS n FROM orders");
    assertThat(answer.getValue(0, "n")).isNull();
    assertThat(answer.getValue(0, "n_low")).isEqualTo("0");
    assertThat(Long.parseLong(requireNonNull(answer.getValue(0, "n_high")))).isPositive();
    assertThat(answer.getValue(0, "_status")).isEqualTo("uncertain");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FILTER (WHERE product_id = 5) AS n, count(*) FROM orders",
        "SELECT sum(CASE WHEN product_id = 5 THEN amount ELSE 0 END) AS n FROM orders",
        "SELECT sum((product_id = 5)::integer) AS n FROM orders",
        "SELECT CASE WHEN sum(product_id / 5) > 0 THEN sum(amount) ELSE 0 END AS n FROM orders",
        "SELECT count(order_id) AS n FROM customers c LEFT JOIN orders o ON o.customer_id = c.customer_id AND product_id = 5",
        "SELECT sum(m) AS n FROM (SELECT 0 AS m FROM customers UNION ALL SELECT amount FROM orders WHERE product_id = 5) u",
        "SELECT count(DISTINCT ordered) FILTER (WHERE product_id = 5) AS n FROM orders",
        "SELECT sum(m) AS n FROM (SELECT count(*) FILTER (WHERE product_id = 5) AS m FROM orders GROUP BY customer_id) c",
        "SELECT sum(m) AS n FROM (SELECT count(*) FILTER (WHERE product_id = 5) AS m FROM orders GROUP BY ordered) d"
      })
  void conditionThatNoCountedRowMeetsHasOnlyBounds(String sql) {
    ResultTable answer = runQuery(sql);
    assertThat(answer.getValue(0, "n")).isNull();
    assertThat(answer.getValue(0, "n_high")).isNotNull();
    assertThat(answer.getValue(0, "_status")).isEqualTo("uncertain");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "power(d, 2)",
        "d * d",
        "d * d / m",
        "0.5 * (m - 24) * (m - 24)",
        "sqrt(d * d)",
        "-d * d",
        "d / 2 * d",
        "d * (d / m)",
        "round(d, 4) * d",
        "(m - 24) * (24 - m)",
        "d * d / (m - 1)"
      })
  void squareOfADifferenceHasOnlyBounds(String square) {
    BitSet missing = new BitSet();
    missing.set(0, PARTITION_COUNT / 2);
    String sql =
        "SELECT %s AS n FROM (SELECT avg(amount) AS m, avg(amount) - 24 AS d FROM orders WHERE order_id %% 3 = 0) t"
            .formatted(square);
    ResultTable answer = warehouse.runQuery(sql, Map.of(MissingReason.DOWN, missing)).table();
    assertThat(answer.getValue(0, "n")).isNull();
    assertThat(answer.getValue(0, "_status")).isEqualTo("uncertain");
  }

  @Test
  void formulaOfAConditionThatNoCountedRowMeetsHasOnlyBounds() {
    BitSet missing = createSet(findPartition(LOST_CUSTOMER));
    missing.set(0, PARTITION_COUNT / 2);
    String sql =
        "SELECT 1000.0 * count(*) FILTER (WHERE product_id = 5) / count(*) - 1 AS lift FROM orders";
    ResultTable answer = warehouse.runQuery(sql, Map.of(MissingReason.DOWN, missing)).table();
    assertThat(answer.getValue(0, "lift")).isNull();
    assertThat(answer.getValue(0, "_status")).isEqualTo("uncertain");
  }

  @Test
  void conditionThatNoRowCanMeetKeepsItsProvenZero() {
    ResultTable answer =
        runQuery(
            "SELECT sum(CASE WHEN product_id > 50 THEN 1 ELSE 0 END), count(*) FILTER (WHERE product_id > 50) FROM orders");
    assertThat(answer.rows().getFirst())
        .startsWith("0", "0", "0", "0", "0", "0", "approximate", "present");
  }

  @Test
  void listsUnseenGroupsByName() {
    ResultTable answer =
        runQuery(
            "SELECT name, sum(amount) AS total FROM orders JOIN products USING (product_id) GROUP BY name ORDER BY name");
    assertThat(getColumn(answer, "name")).containsExactly("p1", "p2", "p3", "p4", "p5", "p6");
    assertThat(getColumn(answer, "_status").subList(3, 6))
        .containsExactly("present", "possibly_missing", "possibly_missing");
    assertThat(answer.getValue(4, "total")).isNull();
    assertContainsTruth(answer, 4, "total", "50");
  }

  @Test
  void flagsFurtherGroupsUnlessTheyAreRuledOut() {
    assertThat(getFlag("SELECT city, count(*) FROM customers GROUP BY city")).isEqualTo("t");
    assertThat(getFlag("SELECT product_id, count(*) FROM orders WHERE product_id <= 4 GROUP BY 1"))
        .isEqualTo("f");
    assertThat(getFlag("SELECT city, count(*) FROM customers GROUP BY city HAVING count(*) > 500"))
        .isEqualTo("f");
    assertThat(
            getFlag(
                "SELECT product_id, sum(amount) FROM orders GROUP BY 1 ORDER BY count(*) DESC LIMIT 1"))
        .isEqualTo("f");
    assertThat(getFlag("SELECT order_id FROM orders WHERE order_id = 20")).isEqualTo("f");
    assertThat(getFlag("SELECT order_id FROM orders WHERE order_id = 0")).isEqualTo("t");
  }

  @Test
  void groupsOfOnePartitionAreNotScaledButGuestOrdersAre() {
    ResultTable answer =
        runQuery(
            "SELECT customer_id, count(*) AS n FROM orders GROUP BY 1 ORDER BY 1 NULLS FIRST LIMIT 2");
    assertContainsTruth(answer, 0, "n", "400");
    assertThat(answer.getValue(0, "n_low")).isNotEqualTo(answer.getValue(0, "n_high"));
    assertThat(answer.rows().get(1)).startsWith("1", "5", "5", "5");
  }

  @Test
  void namedKeysAreProvenOrHardBounded() {
    assertThat(
            runQuery("SELECT count(*) FROM orders WHERE customer_id IN (1, 2)").rows().getFirst())
        .startsWith("10", "10", "10", "approximate");
    assertThat(
            runQuery("SELECT count(*) FROM orders WHERE customer_id IN (1, 7)").rows().getFirst())
        .startsWith(null, "5", "11");
  }

  @Test
  void extremeHasNoWidthOnlyIfTheManifestProvesIt() {
    assertThat(
            runQuery("SELECT min(amount), max(amount), max(ordered) FROM orders").rows().getFirst())
        .startsWith(
            "10.00",
            null,
            "2026-01-04",
            "10.00",
            "10.00",
            "40.00",
            "50.00",
            "2026-01-04",
            "2026-01-09");
  }

  @Test
  void havingNearTheThresholdIsUncertainOrPossiblyMissing() {
    String sql =
        "SELECT city, count(*) AS n FROM customers GROUP BY city HAVING count(*) > %d AND city = 'c0'";
    long estimate = Long.parseLong(requireNonNull(runQuery(sql.formatted(0)).getValue(0, "n")));
    assertThat(runQuery(sql.formatted(600)).getValue(0, "_status")).isEqualTo("present");
    assertThat(runQuery(sql.formatted(estimate - 1)).getValue(0, "_status")).isEqualTo("uncertain");
    assertThat(runQuery(sql.formatted(estimate)).rows().getFirst())
        .startsWith("c0", null)
        .contains("possibly_missing");
  }

  @Test
  void nearMissesFollowTheLimit() {
    ResultTable answer =
        runQuery("SELECT city, count(*) AS n FROM customers GROUP BY city ORDER BY n DESC LIMIT 1");
    assertThat(getColumn(answer, "_status"))
        .containsExactly("uncertain", "possibly_missing", "possibly_missing");
  }

  @Test
  void textThatCouldFlipMakesTheRowUncertain() {
    String sql =
        "SELECT CASE WHEN count(*) >= %d THEN 'many' ELSE 'few' END FROM customers WHERE city = 'c0'";
    assertThat(runQuery(sql.formatted(100)).getValue(0, "_status")).isEqualTo("present");
    assertThat(runQuery(sql.formatted(666)).getValue(0, "_status")).isEqualTo("uncertain");
  }

  @Test
  void resultThatFollowsAnEstimatedOrderIsNotProven() {
    String counts =
        "(SELECT product_id, count(*) AS n FROM orders WHERE product_id <= 4 GROUP BY 1 ORDER BY n) counts";
    for (String list : List.of("array_agg(product_id ORDER BY n)", "array_agg(product_id)")) {
      assertThat(runQuery("SELECT %s FROM %s".formatted(list, counts)).getValue(0, "_status"))
          .as(list)
          .isEqualTo("uncertain");
    }
    ResultTable ranks = runQuery("SELECT row_number() OVER () AS position FROM " + counts);
    assertThat(getColumn(ranks, "position_low")).isNotEqualTo(getColumn(ranks, "position_high"));
  }

  @Test
  void emptyApproximateAnswerCarriesItsLabel() {
    assertThat(runQuery("SELECT order_id, amount FROM orders WHERE amount = 50").rows())
        .containsExactly(
            Arrays.asList(
                null, null, "approximate", "possibly_missing", "t", "199", "200", "1", "99"));
  }

  @Test
  void estimateOfZeroDoesNotRaiseDivisionByZero() {
    ResultTable answer =
        runQuery(
            "SELECT sum(amount) / count(*) FILTER (WHERE product_id = 5) AS ratio FROM orders");
    assertThat(answer.getValue(0, "ratio")).isNull();
  }

  @Test
  void averageOfAConstantIsThatConstant() {
    ResultTable answer = runQuery("SELECT avg(amount) AS mean FROM orders WHERE product_id = 2");
    assertThat(new BigDecimal(requireNonNull(answer.getValue(0, "mean"))))
        .isEqualByComparingTo("20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT corr(amount, customer_id) AS n FROM orders",
        "SELECT regr_slope(order_id, amount) AS n FROM orders",
        "SELECT var_samp(amount) AS n FROM orders",
        "SELECT stddev(sqrt(amount::float8)) AS n FROM orders",
        "SELECT corr(sqrt(amount::float8), customer_id) AS n FROM orders",
        "SELECT percentile_disc(0.1) WITHIN GROUP (ORDER BY amount DESC) AS n FROM orders",
        "SELECT count(*) AS n FROM (SELECT count(*) AS size FROM orders GROUP BY customer_id) sizes WHERE size = 5 GROUP BY size"
      })
  void smallestSampleHasClosedBounds(String sql) {
    BitSet missing = createSet(IntStream.range(2, PARTITION_COUNT).toArray());
    assertContainsTruth(
        warehouse.runQuery(sql, Map.of(MissingReason.DOWN, missing)).table(),
        0,
        "n",
        requireNonNull(warehouse.computeTruth(sql).getValue(0, "n")));
  }

  @Test
  void percentileOfRowsThatOnlyPossiblyQualifyHasNoEstimate() {
    String guestCount =
        runQuery("SELECT count(*) AS n FROM orders WHERE customer_id IS NULL").getValue(0, "n");
    ResultTable answer =
        runQuery(
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY store) AS n FROM (SELECT 7 AS store, count(*) AS size FROM orders GROUP BY customer_id) sizes WHERE size > "
                + guestCount);
    assertThat(answer.getValue(0, "n")).isNull();
    assertThat(answer.getValue(0, "_answer")).isEqualTo("approximate");
  }

  @Test
  void formulaThatOnlyResemblesAVarianceMayBeNegative() {
    String sql =
        "SELECT (count(customer_id) * sum(amount * amount) - sum(amount) * sum(amount)) / (count(customer_id) * count(customer_id)) AS n"
            + " FROM orders WHERE product_id = 1";
    String truth = requireNonNull(warehouse.computeTruth(sql).getValue(0, "n"));
    assertThat(new BigDecimal(truth)).isNegative();
    assertContainsTruth(runQuery(sql), 0, "n", truth);
  }

  @Test
  void explainShowsRoundsAndTreatments() {
    List<String> lines =
        warehouse.explainQuery(
            "SELECT product_id, avg(amount) AS mean, max(amount) AS top FROM orders WHERE amount > (SELECT avg(amount) FROM orders) GROUP BY 1");
    assertThat(lines)
        .contains(
            "Rounds: 2",
            "Round 2, on every partition:",
            "  product_id: exact in the rows that are seen",
            "  mean: linearized over its totals; score interval; widened by the intervals of earlier rounds",
            "  top: seen extreme on one side, manifest on the other; widened by the intervals of earlier rounds");
  }

  private static ResultTable runQuery(String sql) {
    return warehouse.runQuery(sql, ONE_DOWN).table();
  }

  private static @Nullable String getFlag(String sql) {
    return runQuery(sql).getValue(0, "_groups_possibly_missing");
  }

  private static List<@Nullable String> getColumn(ResultTable table, String name) {
    return IntStream.range(0, table.rows().size())
        .<@Nullable String>mapToObj(row -> table.getValue(row, name))
        .toList();
  }

  private static void assertContainsTruth(
      ResultTable answer, int rowIndex, String column, String truth) {
    assertThat(new BigDecimal(truth))
        .isBetween(
            new BigDecimal(requireNonNull(answer.getValue(rowIndex, column + "_low"))),
            new BigDecimal(requireNonNull(answer.getValue(rowIndex, column + "_high"))));
  }

  private static int findPartition(long customerId) {
    return PartitionHash.computePartition(
        List.of(DataType.BIGINT), List.of(customerId), PARTITION_COUNT);
  }

  private static BitSet createSet(int... partitions) {
    BitSet set = new BitSet();
    Arrays.stream(partitions).forEach(set::set);
    return set;
  }
}
