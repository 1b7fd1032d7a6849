package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators above an estimate must not treat its value, its uniqueness or its rank as certain. */
final class DerivedCertaintyTest {
  private static final int DRAW_COUNT = 10;
  private static final String UNITED_TOTALS =
      "SELECT 0 AS k, sum(amount) AS v FROM sales WHERE store = 0 UNION SELECT 1, sum(amount) FROM sales WHERE store = 1";

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            32,
            List.of(
                "CREATE TABLE sales (id integer PRIMARY KEY, store integer, amount integer, factor integer)",
                "INSERT INTO sales SELECT i, i % 3, i * i % 1009 % 101, NULL FROM generate_series(1, 3000) AS g (i)",
                "CREATE TABLE customers (id bigint PRIMARY KEY)",
                "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id)",
                "CREATE TABLE lines (order_id bigint, refund_id bigint, fee integer) COLOCATE WITH orders (order_id)",
                "CREATE TABLE refunds (id bigint PRIMARY KEY, customer_id bigint, order_id bigint, amount integer) COLOCATE WITH customers (customer_id)",
                "INSERT INTO customers SELECT i FROM generate_series(0, 499) AS g (i)",
                "INSERT INTO orders SELECT i, i % 500 FROM generate_series(0, 999) AS g (i)",
                "INSERT INTO lines SELECT i / 2, (i / 2 + i % 2) % 200, 1 + i % 5 FROM generate_series(0, 1999) AS g (i)",
                "INSERT INTO refunds SELECT i, i, i, 1000 + i FROM generate_series(0, 199) AS g (i)",
                "CREATE TABLE members (id bigint PRIMARY KEY, referrer_id bigint, income integer) DISTRIBUTED BY (id) WITH (split_threshold = 500)",
                "CREATE TABLE visits (id bigint PRIMARY KEY, member_id bigint) COLOCATE WITH members (member_id)",
                "INSERT INTO members SELECT i, i * i % 997, i * 7919 % 10007 FROM generate_series(0, 999) AS g (i)",
                "INSERT INTO visits SELECT i, 0 FROM generate_series(1, 2000) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  /** Each query has the key {@code k} and the aggregate {@code v}, which no sample proves. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        UNITED_TOTALS,
        "SELECT 0 AS k, count(net) AS v FROM (SELECT sum(amount) - nullif(count(factor), 0) AS net FROM sales GROUP BY id % 10) t",
        "SELECT 0 AS k, count(*) AS v FROM sales WHERE id IN (SELECT count(*) + 2000 FROM sales WHERE store = 1 UNION SELECT 0)",
        "SELECT 0 AS k, sum(v) AS v FROM (" + UNITED_TOTALS + ") t",
        "SELECT DISTINCT store AS k, sum(amount) AS v FROM sales GROUP BY store",
        "SELECT DISTINCT store AS k, sum(amount) OVER (PARTITION BY store) AS v FROM sales",
        "SELECT store AS k, sum(amount) AS v FROM sales GROUP BY store EXCEPT SELECT 0, 5",
        "SELECT 0 AS k, max(v) AS v FROM (SELECT DISTINCT sum(amount) AS v FROM sales GROUP BY store) t",
        "SELECT 0 AS k, count(*) AS v FROM (SELECT DISTINCT count(*) FROM sales GROUP BY floor(sqrt(id))) t",
        "SELECT 0 AS k, sum(amount) * coalesce(nullif(count(factor), 0), 7) AS v FROM sales WHERE store = 1",
        """
        SELECT 0 AS k, sum(amount + coalesce(fee, 0)) AS v FROM refunds LEFT JOIN (SELECT r.id, max(l.fee) AS fee
          FROM lines l JOIN refunds r ON r.id = l.refund_id AND r.order_id = l.order_id GROUP BY r.id) f USING (id)
        """,
        """
        SELECT 0 AS k, percentile_cont(0.5) WITHIN GROUP (ORDER BY a.income) AS v
        FROM members a LEFT JOIN members b ON b.referrer_id = a.id
        """
      })
  void coversTheTrueValue(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    Map<@Nullable String, @Nullable String> expected = new HashMap<>();
    query.computeTruth().rows().forEach(row -> expected.put(row.getFirst(), row.getLast()));
    SplittableRandom random = new SplittableRandom(1);
    int intervalCount = 0;
    int missCount = 0;
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      ResultTable answer = query.runSample(draw % 2 == 0 ? 50 : 90, random).table();
      for (int rowIndex = 0; rowIndex < answer.rows().size(); rowIndex++) {
        String low = answer.getValue(rowIndex, "v_low");
        String high = answer.getValue(rowIndex, "v_high");
        String value = expected.get(answer.getValue(rowIndex, "k"));
        intervalCount++;
        missCount += BoundEdgeCaseTest.containsValue(low, high, value) ? 0 : 1;
      }
    }
    assertThat(intervalCount).isGreaterThanOrEqualTo(DRAW_COUNT);
    assertThat(missCount).as(sql).isLessThanOrEqualTo(intervalCount / 10);
  }

  @Test
  void hashesABroadcastOfEstimatedKeys() {
    assertThat(
            warehouse
                .prepareQuery(
                    "SELECT count(*) AS v FROM sales WHERE amount IN (SELECT a FROM (SELECT min(amount) AS a FROM sales GROUP BY id % 500) t GROUP BY a HAVING count(*) > 5)")
                .listFragmentPlans(90, new SplittableRandom(1)))
        .anyMatch(
            plan ->
                Plans.containsMatch(
                    plan, node -> node instanceof PlanNode.Join join && !join.keys().isEmpty()));
  }

  @Test
  void hidesAnUnseenCountUnderAUnion() {
    ResultTable answer =
        warehouse
            .prepareQuery(
                "SELECT 0 AS k, count(*) AS v FROM sales WHERE amount * id % 7 = 3 AND id % 7 = 0 UNION SELECT 1, count(*) FROM sales")
            .runSample(50, new SplittableRandom(1))
            .table();

    assertThat(answer.rows()).extracting(row -> row.get(1)).containsExactly("3000", null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) - nullif(count(factor), 0)",
        "coalesce(count(*) - nullif(count(factor), 0), -1)",
        "sum(amount) - CASE WHEN count(factor) = 0 THEN NULL ELSE sum(store) END"
      })
  void appliesTheGuardOfAProvenFormula(String formula) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery("SELECT " + formula + " AS v FROM sales");

    assertThat(query.runSample(50, new SplittableRandom(1)).table().getValue(0, "v"))
        .isEqualTo(query.computeTruth().getValue(0, "v"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "max(amount)"})
  void answersAFormulaWhoseGuardReadsNoTotal(String operand) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT CASE WHEN %s = 0 THEN NULL ELSE sum(amount) END * count(*) AS v FROM sales GROUP BY store ORDER BY 1"
                .formatted(operand));

    assertThat(query.runQuery(Map.of()).table().getValue(0, "v"))
        .isEqualTo(query.computeTruth().getValue(0, "v"));
  }
}
