package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterators;
import dev.cohash.common.query.MissingReason;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Weights and contributor counts follow from the keys by which each step sampled. */
final class SampleKeyTest {
  private static final String DAILY_TOTALS =
      "WITH g AS (SELECT product_id, day, count(*) AS n FROM sales GROUP BY 1, 2) ";

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            100,
            List.of(
                "CREATE TABLE customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id)",
                "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, store_id integer) COLOCATE WITH customers (customer_id)",
                "CREATE TABLE returns (buyer bigint, order_id bigint, refund integer) DISTRIBUTED BY (buyer)",
                "CREATE TABLE profiles (owner bigint PRIMARY KEY, score integer)",
                "CREATE TABLE products (product_id integer PRIMARY KEY, sku text, brand integer)",
                "CREATE TABLE prices (product_id integer, day integer, price integer, sku text) DISTRIBUTED BY (product_id)",
                "CREATE TABLE sales (sale_id integer, product_id integer, day integer, customer_id bigint) DISTRIBUTED BY (sale_id)",
                "CREATE TABLE visits (visitor bigint, account bigint) DISTRIBUTED BY (visitor)",
                "INSERT INTO customers SELECT i FROM generate_series(0, 4999) AS g (i)",
                "INSERT INTO orders SELECT i, i * 7919 % 5000, i % 10 FROM generate_series(0, 19999) AS g (i)",
                "INSERT INTO returns SELECT customer_id, id, 10 FROM orders WHERE id % 3 = 0",
                "INSERT INTO profiles SELECT i, i % 2 FROM generate_series(0, 4999) AS g (i) WHERE i % 5 > 0",
                "INSERT INTO products SELECT i, 'SKU-' || i, i / 5 FROM generate_series(0, 999) AS g (i)",
                "INSERT INTO prices SELECT i % 1000, i / 1000, 5, 'SKU-' || i % 1000 FROM generate_series(0, 19999) AS g (i)",
                "INSERT INTO sales SELECT i + 100000, i % 1000, i / 1000 % 20, i % 4999 FROM generate_series(0, 99999) AS g (i)",
                "INSERT INTO visits SELECT i % 5000, i % 5000 FROM generate_series(0, 9999) AS g (i)",
                "CREATE TABLE brands (brand integer PRIMARY KEY, margin integer)",
                "INSERT INTO brands SELECT i, 1 FROM generate_series(0, 199) AS g (i)",
                "CREATE TABLE days (id integer PRIMARY KEY, day integer NOT NULL)",
                "INSERT INTO days SELECT i, i % 4 FROM generate_series(0, 1999) AS g (i)",
                "CREATE TABLE clicks (customer_id bigint, session integer, step integer) COLOCATE WITH customers (customer_id)",
                "INSERT INTO clicks SELECT NULL, i / 3, i % 3 FROM generate_series(0, 17999) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(refund) FROM returns JOIN orders ON orders.id = order_id WHERE store_id = 3",
        "SELECT count(*) FROM returns WHERE EXISTS (SELECT 1 FROM orders WHERE id = order_id AND store_id = 3)",
        "SELECT count(*) FROM visits JOIN profiles ON owner = account WHERE score = 1",
        "SELECT count(*) FROM clicks a JOIN clicks b ON a.session = b.session AND a.step < b.step",
        "SELECT sum(margin) FROM sales JOIN products USING (product_id) JOIN brands USING (brand) WHERE sale_id % 7 = 0",
        "SELECT count(*) FROM visits WHERE NOT EXISTS (SELECT 1 FROM profiles WHERE owner = account)",
        "SELECT count(*) FILTER (WHERE owner IS NULL) FROM visits LEFT JOIN profiles ON owner = account",
        "SELECT count(*) FROM sales JOIN products USING (product_id) WHERE brand < 150",
        "SELECT count(*) FROM sales JOIN products USING (product_id) JOIN profiles ON owner = customer_id WHERE brand < 150 AND score = 1"
      })
  void scalesEachPairByItsInclusionProbability(String sql) {
    double expected = parseValue(warehouse.prepareQuery(sql).computeTruth().rows().getFirst());
    List<Double> values = listShownValues(sql, 30, 20);
    assertThat(values).hasSizeGreaterThan(15);
    assertThat(values.stream().mapToDouble(value -> value).average().orElseThrow())
        .isCloseTo(expected, withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM sales JOIN products USING (product_id) WHERE sku = 'SKU-3'",
        "SELECT count(*) FROM sales JOIN products USING (product_id) WHERE brand = 7",
        "SELECT count(*) FILTER (WHERE sku = 'SKU-3') FROM sales LEFT JOIN products USING (product_id)",
        "SELECT sum(price) FROM sales JOIN prices USING (product_id, day) WHERE sku = 'SKU-3'",
        "SELECT sum(count(*)) OVER (), day FROM sales JOIN products USING (product_id) WHERE sku = 'SKU-3' GROUP BY day"
      })
  void hidesATotalOfFewBroadcastKeys(String sql) {
    assertThat(listShownValues(sql, 40, 20)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n) FROM g JOIN (SELECT product_id FROM g WHERE product_id > 1) AS h USING (product_id)",
        "SELECT sum(m) FROM (SELECT sum(n) AS m FROM g GROUP BY product_id / 2) AS t",
        "SELECT sum(n) FROM (SELECT count(*) AS n FROM sales LEFT JOIN products USING (product_id) WHERE brand < 150 GROUP BY sale_id / 3) AS t",
        "SELECT count(*) FROM sales JOIN products USING (product_id) WHERE sale_id % 50 = 0 AND NOT EXISTS (SELECT 1 FROM brands b WHERE b.brand = products.brand AND b.brand % 2 = 0)"
      })
  void hidesATotalThatNoWeightMakesUpFor(String sql) {
    String groups =
        "WITH g AS (SELECT product_id, count(*) AS n FROM sales JOIN products USING (product_id) GROUP BY 1) ";
    assertThat(listShownValues(groups + sql, 50, 3)).isEmpty();
  }

  @Test
  void scalesPairsOfOneFamilyIfOnlyTheBroadcastLacksPartitions() {
    String sql = "SELECT sum(refund) FROM returns JOIN orders ON orders.id = order_id";
    assertThat(parseValue(runWithIncompleteBroadcast(sql)))
        .isCloseTo(parseValue(warehouse.computeTruth(sql).rows().getFirst()), withinPercentage(10));
    assertThat(
            parseValue(
                runWithIncompleteBroadcast(
                    "SELECT count(*) FROM sales JOIN products USING (product_id) WHERE brand < 150")))
        .isCloseTo(75_000, withinPercentage(10));
  }

  private static List<@Nullable String> runWithIncompleteBroadcast(String sql) {
    Iterator<Map<MissingReason, BitSet>> rounds =
        List.of(
                Map.of(
                    MissingReason.DOWN,
                    warehouse.drawMissingPartitions(50, new SplittableRandom(1))))
            .iterator();
    return warehouse
        .prepareQuery(sql)
        .runRounds(() -> Iterators.getNext(rounds, Map.of()))
        .table()
        .rows()
        .getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day, count(*) FROM days GROUP BY ROLLUP (day)",
        "SELECT product_id, count(*) FROM sales JOIN products USING (product_id) WHERE product_id < 10 GROUP BY ROLLUP (product_id)"
      })
  void listsEachGroupOfARollupOnce(String sql) {
    assertThat(warehouse.prepareQuery(sql).runSample(50, new SplittableRandom(1)).table().rows())
        .extracting(List::getFirst)
        .doesNotHaveDuplicates();
  }

  @Test
  void showsOnlyTheLargeTotalsOfOneUnit() {
    assertThat(listShownValues("SELECT count(*), customer_id FROM sales GROUP BY 2", 1, 5))
        .isEmpty();
    assertThat(listShownValues("SELECT count(*), day < 10 FROM sales GROUP BY 2", 1, 5))
        .hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n) OVER (PARTITION BY product_id ORDER BY day), product_id, day FROM g",
        "SELECT sum(n) OVER (PARTITION BY product_id), product_id, day FROM g",
        "SELECT sum(n), product_id, 0, count(DISTINCT n) FROM g GROUP BY product_id"
      })
  void doesNotScaleWithinASampledKey(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(DAILY_TOTALS + sql);
    Map<List<@Nullable String>, Double> expected =
        query.computeTruth().rows().stream()
            .collect(Collectors.toMap(row -> row.subList(1, 3), SampleKeyTest::parseValue));
    query.sampleGroups(16 << 10);
    List<List<@Nullable String>> rows = query.runQuery(Map.of()).table().rows();

    assertThat(rows).isNotEmpty().hasSizeLessThan(expected.size() / 4);
    assertThat(rows)
        .allSatisfy(row -> assertThat(parseValue(row)).isEqualTo(expected.get(row.subList(1, 3))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n), product_id FROM g GROUP BY product_id",
        "SELECT sum(n) OVER (PARTITION BY product_id + 1), day FROM g"
      })
  void hidesATotalOfFewSampledKeys(String sql) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(DAILY_TOTALS + sql.replace("sum(n)", "sum(least(n, 9))"));
    query.sampleGroups(16 << 10);

    assertThat(query.runQuery(Map.of()).table().rows())
        .isNotEmpty()
        .allSatisfy(row -> assertThat(row.getFirst()).isNull());
  }

  private static List<Double> listShownValues(String sql, double percent, int drawCount) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    SplittableRandom random = new SplittableRandom(1);
    List<Double> values = new ArrayList<>();
    for (int draw = 0; draw < drawCount; draw++) {
      query.runSample(percent, random).table().rows().stream()
          .filter(row -> row.getFirst() != null)
          .forEach(row -> values.add(parseValue(row)));
    }
    return values;
  }

  private static double parseValue(List<@Nullable String> row) {
    return Double.parseDouble(requireNonNull(row.getFirst()));
  }
}
