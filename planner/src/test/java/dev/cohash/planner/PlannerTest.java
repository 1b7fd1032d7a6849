package dev.cohash.planner;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.planner.shuffle.ShuffleChooser;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the shapes of plans. The system tests check their results. */
final class PlannerTest {
  private static final PlannerFixture RETAIL =
      new PlannerFixture(
          """
          CREATE TABLE products (product_id integer PRIMARY KEY, category text) DISTRIBUTED REPLICATED;
          CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text) DISTRIBUTED BY (customer_id);
          CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint REFERENCES customers,
            order_date date) COLOCATE WITH customers (customer_id);
          CREATE TABLE line_items (order_id bigint REFERENCES orders, line_number integer,
            product_id integer NOT NULL REFERENCES products, amount numeric(12,2),
            PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id);
          CREATE TABLE visits (customer_id integer, page text) DISTRIBUTED BY (customer_id);
          CREATE TABLE offers (product_id integer, day date, seller text, price numeric(12,2)) DISTRIBUTED BY (product_id);
          CREATE TABLE prices (product_id integer, valid_from date, price numeric(12,2)) DISTRIBUTED REPLICATED""");

  @Test
  void probesWithDeepestChildAndNestsParents() {
    assertThat(
            formatOperators(
                """
                SELECT segment, category, extract(year FROM order_date), sum(amount)
                FROM products p, customers c, orders o, line_items l
                WHERE c.customer_id = o.customer_id AND o.order_id = l.order_id AND p.product_id = l.product_id
                  AND segment <> 'x' GROUP BY 1, 2, 3"""))
        .isEqualTo(
            """
            Aggregate
              Gather
                Project
                  Join INNER
                    Join INNER
                      Scan line_items
                      Project
                        Join INNER
                          Scan orders
                          Filter
                            Scan customers
                    Scan products
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT max(amount) FROM line_items l WHERE l.order_id = o.order_id) FROM orders o",
        "SELECT n FROM (SELECT order_id, count(*) n FROM line_items GROUP BY 1) l JOIN orders USING (order_id)",
        "SELECT n FROM (SELECT order_id, rank() OVER (PARTITION BY order_id ORDER BY amount) n FROM line_items) l JOIN orders USING (order_id)"
      })
  void groupsOnlyTheChildrenOfSelectedParents(String sql) {
    assertThat(formatPlan(sql + " WHERE order_date >= '2024-12-01'").replaceAll("\\s+", " "))
        .containsPattern(
            "BY order_id.* Join INNER ON order_id = order_id Scan line_items \\S+( \\S+)? Filter order_date");
  }

  @Test
  void checksForCancellationInsideARule() {
    String sql =
        IntStream.range(1, 40)
            .mapToObj(index -> " JOIN orders o%d USING (order_id)".formatted(index))
            .collect(Collectors.joining("", "SELECT count(*) FROM orders", ""));
    AtomicInteger checkCount = new AtomicInteger();
    Manifest manifest = new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);
    // More checks than there are rules.
    Runnable check = () -> checkState(checkCount.incrementAndGet() < 200, "canceled");

    assertThatIllegalStateException()
        .isThrownBy(
            () -> Planner.planQuery(RETAIL.bindQuery(sql), RETAIL.getCatalog(), manifest, check))
        .withMessage("canceled");
  }

  @Test
  void removesJoinsThatForeignKeysMakeRedundant() {
    assertThat(
            formatPlan(
                "SELECT count(*) FROM line_items JOIN orders USING (order_id) JOIN products USING (product_id)"))
        .contains("Scan line_items ()")
        .doesNotContain("Join");
    assertThat(formatPlan("SELECT count(*) FROM orders JOIN customers USING (customer_id)"))
        .contains("Filter NOT (customer_id IS NULL)")
        .doesNotContain("Join");
  }

  @Test
  void turnsDateFunctionsIntoRanges() {
    assertThat(formatPlan("SELECT count(*) FROM orders WHERE extract(year FROM order_date) = 2024"))
        .contains("(order_date >= '2024-01-01') AND (order_date < '2025-01-01')");
    assertThat(
            formatPlan(
                "SELECT count(*) FROM orders WHERE date_trunc('month', order_date) > '2024-02-01'"))
        .contains("order_date >= '2024-03-01'");
    assertThat(
            formatPlan(
                "SELECT count(*) FROM orders WHERE order_date >= now() + interval '36 hours'"))
        .contains("order_date > '1970-01-02'");
  }

  @Test
  void filtersBothInputsOfKeyLookup() {
    assertThat(
            formatPlan(
                "SELECT order_date, amount FROM orders o JOIN line_items USING (order_id) WHERE o.order_id = 7"))
        .containsSubsequence(
            "Filter order_id = 7", "Scan line_items", "Filter order_id = 7", "Scan orders");
  }

  @Test
  void gathersGroupOfNullParentKeySeparately() {
    assertThat(formatOperators("SELECT customer_id FROM orders GROUP BY 1 HAVING count(*) > 5"))
        .containsSubsequence(
            "UnionAll",
            "Gather",
            "Filter",
            "Aggregate",
            "Scan",
            "Filter",
            "Aggregate",
            "Gather",
            "Scan");
  }

  @Test
  void omitsNullGroupIfPredicateJoinOrManifestExcludesIt() {
    String groups = "SELECT customer_id, count(*) AS n FROM orders %s GROUP BY 1";
    assertThat(formatPlan(groups.formatted("WHERE customer_id > 0"))).containsOnlyOnce("Gather");
    assertThat(
            formatPlan(
                "SELECT segment, max(n) FROM (%s) t JOIN customers USING (customer_id) GROUP BY 1"
                    .formatted(groups.formatted(""))))
        .containsOnlyOnce("Gather");

    TableStatistics orders =
        new TableStatistics(9, 1, Collections.nCopies(3, new ColumnStatistics(0, 1, 9, 45, 9)));
    int ordersId =
        RETAIL.getCatalog().findTable(RelationName.createPublic("orders")).orElseThrow().id();
    PartitionEntry partition =
        new PartitionEntry(1, new PartitionStatistics(Map.of(ordersId, orders)));
    assertThat(
            RETAIL.formatPlan(
                groups.formatted(""), new Manifest(1, List.of(partition), PartitionEntry.EMPTY)))
        .containsOnlyOnce("Gather");
  }

  @Test
  void runsSubqueriesOnHierarchyKeysInsidePartitions() {
    assertThat(
            formatPlan(
                """
                SELECT count(*) FROM orders o
                WHERE (SELECT count(*) FROM orders e WHERE e.customer_id = o.customer_id AND e.order_date < o.order_date) > 2
                  OR NOT EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.order_id)"""))
        .containsOnlyOnce("Gather")
        .doesNotContain("Broadcast");
  }

  @Test
  void broadcastsRoundedThresholdsOfSelectedProductsOnly() {
    assertThat(
            formatPlan(
                """
                SELECT count(*) FROM line_items l JOIN products p USING (product_id)
                WHERE category = 'x' AND amount > (SELECT avg(amount) FROM line_items WHERE product_id = p.product_id)"""))
        .containsSubsequence(
            "Gather", "Broadcast", "floor(", "Aggregate", "Gather", "Join SEMI", "category = 'x'");
  }

  @Test
  void aggregatesOuterJoinFromReplicatedTableInOneScan() {
    assertThat(
            formatPlan(
                "SELECT category, count(amount) FROM products LEFT JOIN line_items USING (product_id) GROUP BY 1"))
        .containsOnlyOnce("Scan line_items")
        .containsSubsequence("Join LEFT", "Gather", "Scan products", "Aggregate", "Gather");
  }

  @Test
  void decidesUnmatchedReplicatedRowsOnCoordinator() {
    assertThat(
            formatPlan(
                "SELECT category FROM products p WHERE NOT EXISTS (SELECT 1 FROM line_items l WHERE l.product_id = p.product_id)"))
        .containsSubsequence(
            "Join ANTI", "Gather", "Scan products", "GROUP BY", "Gather", "Scan line_items")
        .doesNotContain("Broadcast");
  }

  @Test
  void gathersOnlyTopRowsOfEachPartition() {
    assertThat(formatPlan("SELECT order_id FROM line_items ORDER BY amount OFFSET 2 LIMIT 3"))
        .containsSubsequence("Limit 3 OFFSET 2", "Sort", "Gather", "Limit 5", "Sort");
    assertThat(
            formatPlan(
                "SELECT * FROM (SELECT amount, rank() OVER (PARTITION BY product_id ORDER BY amount) AS r FROM line_items) t WHERE r <= 3"))
        .containsSubsequence("Window", "Gather", "Filter partition_rank <= 3", "Window");
  }

  @Test
  void joinsAggregateInPlaceOfWindowOverGatheredRows() {
    assertThat(
            formatPlan(
                "SELECT max(share) FROM (SELECT amount / sum(amount) OVER (PARTITION BY product_id) AS share FROM line_items) t"))
        .contains("Broadcast")
        .doesNotContain("Window");
  }

  @Test
  void dropsGroupKeysThatOthersDetermine() {
    assertThat(
            formatPlan(
                "SELECT order_id, order_date, sum(amount) FROM orders JOIN line_items USING (order_id) GROUP BY 1, 2"))
        .contains("any_value(order_date) GROUP BY order_id\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM orders FULL JOIN visits USING (customer_id)",
        "SELECT customer_id, count(*) FROM customers LEFT JOIN visits USING (customer_id) GROUP BY 1",
        "SELECT customer_id FROM customers UNION SELECT customer_id FROM visits WHERE customer_id > 0"
      })
  void combinesRootsThatAreHashedAlikeInsidePartitions(String sql) {
    assertThat(formatPlan(sql)).containsOnlyOnce("Gather").doesNotContain("Broadcast");
  }

  @Test
  void broadcastsOnlyTheOffersOfSelectedProductsAndDays() {
    assertThat(
            formatPlan(
                """
                SELECT avg(amount / price) FROM line_items l JOIN orders USING (order_id) JOIN products USING (product_id)
                JOIN offers f ON f.product_id = l.product_id AND day = order_date
                WHERE category = 'x' AND order_date >= '2024-12-01'"""))
        .containsSubsequence(
            "Scan line_items",
            "Broadcast",
            "Gather",
            "Join SEMI",
            "day >= '2024-12-01'",
            "Scan offers (product_id, day, price)",
            "category = 'x'");
  }

  @Test
  void looksUpADimensionByItsKeyBeforeComparingItByAnInequality() {
    assertThat(
            formatPlan(
                """
                SELECT count(*) FROM line_items l JOIN orders USING (order_id) JOIN offers f ON day = order_date
                JOIN products p ON p.product_id = l.product_id JOIN products q ON q.product_id = f.product_id
                WHERE p.category <> q.category"""))
        .doesNotContain("Join INNER WHERE");
  }

  @Test
  void exchangesDistinctValuesOnlyIfTheExchangeDividesThem() {
    String sql = "SELECT sum(DISTINCT product_id)%s FROM line_items";
    assertThat(needsShuffle(sql.formatted(""))).isTrue();
    assertThat(needsShuffle(sql.formatted(", count(DISTINCT order_id)"))).isFalse();
  }

  private static boolean needsShuffle(String sql) {
    Manifest manifest = createLargeManifest();
    var plan = Planner.planQuery(RETAIL.bindQuery(sql), RETAIL.getCatalog(), manifest, () -> {});
    return new ShuffleChooser(
            plan, RETAIL.getCatalog(), manifest, new ShuffleCosts(4, 10, true), true, false)
        .needsShuffle(_ -> OptionalDouble.empty());
  }

  /** Every column ranges from 1 to 1,000. */
  private static Manifest createLargeManifest() {
    List<ColumnStatistics> columns = Collections.nCopies(4, new ColumnStatistics(0, 1, 1000, 0, 0));
    Map<Integer, TableStatistics> tables =
        Map.of(
            RETAIL
                .getCatalog()
                .findTable(RelationName.createPublic("line_items"))
                .orElseThrow()
                .id(),
            new TableStatistics(100_000_000, 1, columns),
            RETAIL.getCatalog().findTable(RelationName.createPublic("offers")).orElseThrow().id(),
            new TableStatistics(5_000_000, 1, columns));
    return new Manifest(
        1, List.of(new PartitionEntry(1, new PartitionStatistics(tables))), PartitionEntry.EMPTY);
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT * FROM line_items ORDER BY amount, 100000000",
    "SELECT * FROM line_items LIMIT 10, 10",
    "SELECT * FROM offers ORDER BY price LIMIT 1000000000, 5000000",
    "SELECT sum(amount) + 1 FROM line_items, 1"
  })
  void estimatesTheRowsOfAResult(String sql, double expectedCount) {
    Manifest manifest = createLargeManifest();
    QueryPlan plan =
        Planner.planQuery(RETAIL.bindQuery(sql), RETAIL.getCatalog(), manifest, () -> {});

    assertThat(Planner.estimateRowCount(plan, RETAIL.getCatalog(), manifest, () -> {}))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"product_id, true", "seller, false"})
  void groupsABroadcastOnlyIfThatIsKnownToReduceIt(String groupKey, boolean isGrouped) {
    String plan =
        RETAIL.formatPlan(
            "SELECT sum(amount * price) FROM line_items JOIN offers USING (product_id) GROUP BY "
                + groupKey,
            createLargeManifest());

    assertThat(plan.contains("partial := sum(price)")).as(plan).isEqualTo(isGrouped);
  }

  @ParameterizedTest
  @CsvSource({"1000, offers", "10, line_items"})
  void broadcastsTheInputThatIsSmallerAfterItsFilter(int maxAmount, String expectedTable) {
    Manifest manifest = createLargeManifest();

    assertThat(
            RETAIL.formatPlan(
                "SELECT amount / price FROM line_items JOIN offers USING (product_id) WHERE amount <= "
                    + maxAmount,
                manifest))
        .containsSubsequence("Broadcast", "Scan " + expectedTable);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(price) FROM %s, LATERAL (SELECT price FROM %s ORDER BY valid_from DESC LIMIT 1) p",
        "SELECT sum((SELECT price FROM %2$s ORDER BY valid_from DESC LIMIT 1)) FROM %1$s",
        "SELECT (SELECT max(valid_from) FROM %2$s AND valid_from > order_date - 7) FROM %1$s"
      })
  void joinsAsOfLookupWithPeriodsInOneRound(String template) {
    assertThat(
            formatPlan(
                template.formatted(
                    "line_items l JOIN orders USING (order_id)",
                    "prices h WHERE h.product_id = l.product_id AND valid_from <= order_date")))
        .containsOnlyOnce("Gather")
        .containsOnlyOnce("Scan line_items")
        .contains("next_valid_from := lead(");
  }

  @Test
  void boundsPlansThatGrowExponentially() {
    StringBuilder sql = new StringBuilder("SELECT count(*) FROM line_items l");
    for (int index = 0; index < 25; index++) {
      sql.append(
          " FULL JOIN products p%1$d ON p%1$d.product_id = l.product_id + %1$d".formatted(index));
    }
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> formatPlan(sql.toString()))
        .satisfies(
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15})
  void limitsCopiesOfInputsOfNestedOuterJoins(int joinCount) {
    StringBuilder sql = new StringBuilder("SELECT count(*) FROM line_items l");
    for (int index = 0; index < joinCount; index++) {
      sql.append(" FULL JOIN orders o%1$d ON o%1$d.order_id = l.order_id + %1$d".formatted(index));
    }
    assertThat(formatOperators(sql.toString()).lines())
        .filteredOn(line -> line.endsWith("Gather"))
        .hasSizeLessThanOrEqualTo(4 * (joinCount + 1));
  }

  @Test
  void keepsRepeatedComputationsOutOfLine() {
    String sql = "SELECT amount AS x, order_date FROM line_items JOIN orders USING (order_id)";
    for (int level = 0; level < 30; level++) {
      sql = "SELECT x + x AS x, order_date FROM (%s) t WHERE x > 0".formatted(sql);
    }
    // Inlining every level would give 2^30 terms.
    assertThat(formatPlan(sql).length()).isLessThan(1_000_000);
  }

  private static String formatPlan(String sql) {
    return RETAIL.formatPlan(sql, PlannerFixture.EMPTY_MANIFEST);
  }

  /** Returns only the kind of each node, with the join type or table name. */
  private static String formatOperators(String sql) {
    return formatPlan(sql).replaceAll("(?m)^( *(?:Join \\w+|Scan \\w+|\\w+)).*$", "$1");
  }
}
