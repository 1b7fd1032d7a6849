package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.coverage.CoverageReport;
import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three split customers with 1,000 orders each, beside 8,000 with a few, and guests. */
final class SplitKeyIntervalTest {
  private static final int CUSTOMER_COUNT = 8000;
  private static final String CUSTOMERS_WITH_ORDERS =
      "FROM customers c LEFT JOIN orders o ON o.customer_id = c.customer_id AND day < 100";

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            100,
            List.of(
                "CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment integer NOT NULL) DISTRIBUTED BY (customer_id) WITH (split_threshold = 20)",
                "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, store integer NOT NULL, day integer NOT NULL) COLOCATE WITH customers (customer_id)"));
    SplittableRandom random = new SplittableRandom(1);
    List<String> orders = new ArrayList<>();
    for (int order = 0; order < 40_000; order++) {
      Object customer = order < 3000 ? order % 3 : random.nextInt(CUSTOMER_COUNT);
      orders.add(
          "%d,%s,%d,%d"
              .formatted(
                  order, order < 38_000 ? customer : "", random.nextInt(10), random.nextInt(365)));
    }
    warehouse.loadBatch(
        Map.of(
            "customers",
            IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(customer -> customer + "," + customer % 2)
                .toList(),
            "orders",
            orders));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT segment, count(DISTINCT c.customer_id) AS n, count(DISTINCT o.customer_id) AS m "
            + CUSTOMERS_WITH_ORDERS
            + " GROUP BY 1",
        "SELECT count(DISTINCT order_id) AS n, count(DISTINCT c.customer_id) AS m "
            + CUSTOMERS_WITH_ORDERS,
        "SELECT segment, count(*) AS n FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id)"
            + " AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND day < 30) GROUP BY 1",
        "SELECT count(*) AS n FROM (SELECT store, row_number() OVER (PARTITION BY customer_id ORDER BY day, order_id) AS position FROM orders"
            + " WHERE customer_id IS NOT NULL) numbered WHERE position = 1 AND store < 5",
        "SELECT avg(gap) AS n FROM (SELECT day - lag(day) OVER (PARTITION BY customer_id ORDER BY day, order_id) AS gap FROM orders WHERE customer_id IS NOT NULL) gaps",
        "SELECT count(*) AS n FROM orders a WHERE EXISTS (SELECT 1 FROM orders b WHERE b.customer_id = a.customer_id AND b.day < a.day)"
      })
  void halfOfThePartitionsGiveAUsefulInterval(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    ResultTable truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(2);
    CoverageTally tally = new CoverageTally();
    // A shortfall is judged only on a conclusive number of draws.
    for (int draw = 0;
        draw < (tally.getCoverage() < 0.93 ? CoverageReport.CONCLUSIVE_ANSWER_COUNT : 100);
        draw++) {
      tally.addAnswer(query.runSample(50, random), truth);
    }

    assertThat(tally.getViolations()).isEmpty();
    assertThat(tally.getCoverage()).isGreaterThanOrEqualTo(0.93);
    assertThat(tally.getMedianHalfWidth()).isLessThan(0.2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(DISTINCT o.customer_id)",
        "count(DISTINCT order_id)",
        "count(DISTINCT store)"
      })
  void distinctCustomersOfAnOuterJoinStayOnTheNodes(String otherCount) {
    String sql =
        "SELECT segment, count(DISTINCT c.customer_id), %s %s GROUP BY 1"
            .formatted(otherCount, CUSTOMERS_WITH_ORDERS);
    String customers = "SELECT count(*) AS n FROM customers WHERE segment = 0";

    Answer answer = warehouse.executeQuery(sql + " ORDER BY 1", AnswerMode.BEST_EFFORT, Map.of());

    assertThat(answer.rounds()).allMatch(round -> round.rowCount() < CUSTOMER_COUNT / 4);
    assertThat(answer.rows().getValue(0, 1))
        .hasToString(warehouse.computeTruth(customers).getValue(0, "n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(store) AS n FROM (SELECT store, row_number() OVER (PARTITION BY customer_id ORDER BY day, order_id) AS position FROM orders WHERE customer_id IS NOT NULL) numbered WHERE position = 1",
        "SELECT avg(total) AS n FROM (SELECT total, ntile(4) OVER (ORDER BY total) AS tile FROM (SELECT sum(day) AS total FROM orders WHERE customer_id IS NOT NULL GROUP BY customer_id) totals) tiles WHERE tile = 3",
        "SELECT sum(total) AS n FROM (SELECT sum(day) AS total FROM orders WHERE customer_id > 1 GROUP BY customer_id HAVING count(*) < 1000) totals",
        "SELECT sum(total) AS n FROM (SELECT sum(store) AS total FROM orders GROUP BY day / 7 HAVING count(*) > 300) totals"
      })
  void showsASumThatItsUndecidedGroupsHardlyBias(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    ResultTable truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(3);
    CoverageTally tally = new CoverageTally();
    for (int draw = 0; draw < 20; draw++) {
      tally.addAnswer(query.runSample(30, random), truth);
    }

    assertThat(tally.getErrors().getNullShare()).isLessThan(0.2);
    assertThat(tally.getErrors().getMeanEstimate()).isBetween(0.95, 1.05);
  }

  @Test
  void onlyBoundsASumOfFirstRowsThatSplitKeysDominate() {
    String sql =
        "SELECT sum(day + 1) AS n FROM (SELECT day, row_number() OVER (PARTITION BY customer_id ORDER BY order_id) AS position FROM orders WHERE customer_id % 4000 < 10) numbered WHERE position = 1";

    assertThat(
            warehouse
                .prepareQuery(sql)
                .runSample(30, new SplittableRandom(3))
                .table()
                .getValue(0, "n"))
        .isNull();
  }

  /** The only nonzero value is that of a root row which every order of its split key repeats. */
  @Test
  void boundsARootColumnOverAllChildrenOfASplitKey(@TempDir Path accountDirectory) {
    try (InProcessWarehouse accounts =
        new InProcessWarehouse(
            accountDirectory,
            20,
            List.of(
                "CREATE TABLE accounts (account_id integer PRIMARY KEY, fee integer) DISTRIBUTED BY (account_id) WITH (split_threshold = 5)",
                "INSERT INTO accounts SELECT i, CASE WHEN i = 0 THEN 1 ELSE 0 END FROM generate_series(0, 4000) i",
                "CREATE TABLE orders (order_id integer PRIMARY KEY, account_id integer) COLOCATE WITH accounts (account_id)",
                "INSERT INTO orders SELECT i, i % 2 * i FROM generate_series(1, 4000) i"))) {
      LabeledAnswer answer =
          accounts
              .prepareQuery("SELECT sum(fee) AS fees FROM orders JOIN accounts USING (account_id)")
              .runSample(50, new SplittableRandom(1));
      assertThat(Long.parseLong(answer.table().getValue(0, "fees"))).isBetween(1800L, 2200L);
    }
  }

  @Test
  void firstRowsOfSplitKeysAreFoundBucketByBucket() {
    List<String> lines =
        warehouse.explainQuery(
            "SELECT store FROM (SELECT store, row_number() OVER (PARTITION BY customer_id ORDER BY day) AS position"
                + " FROM orders WHERE customer_id IN (0, 1)) numbered WHERE position = 1");

    assertThat(String.join("\n", lines.subList(lines.indexOf("Rounds: 1"), lines.size())))
        .containsSubsequence("ForEachBucket", "Window");
  }

  @Test
  void windowOverTooManyRowsOfSplitKeysReadsASampleOfThem() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT store % 2 AS k, avg(gap) AS n, count(gap) AS m FROM (SELECT store, day - lag(day) OVER (PARTITION BY customer_id ORDER BY day, order_id) AS gap"
                + " FROM orders WHERE customer_id IS NOT NULL) gaps GROUP BY 1");
    assertThat(query.runQuery(Map.of()).exact()).isTrue();
    query.setTimeout(Duration.ZERO);

    LabeledAnswer answer = query.runQuery(Map.of());

    CoverageTally tally = new CoverageTally();
    tally.addAnswer(answer, query.computeTruth());
    assertThat(answer.notice())
        .contains("100 of 100 partitions", "(100 not fully sampled); 94% of the data");
    assertThat(tally.getCoverage()).isEqualTo(1);
    assertThat(tally.getMedianHalfWidth()).isLessThan(0.05);
  }
}
