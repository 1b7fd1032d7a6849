package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.system.BucketOrder;
import dev.cohash.system.NodeWrites;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares random transactions with PostgreSQL: each row count, each error, and the tables inside
 * and after the transaction. A statement runs at random on the nodes or through the coordinator.
 */
final class RandomWriteTest {
  private static final long SEED = Long.getLong("random.seed", 1);
  private static final int TRANSACTION_COUNT = Integer.getInteger("random.transactionCount", 60);
  private static final int NODE_COUNT = 3;

  /** Braces enclose Cohash's clauses, and brackets those of PostgreSQL. */
  private static final String SCHEMA =
      """
      CREATE TABLE products (product_id int PRIMARY KEY, name text) {DISTRIBUTED REPLICATED};
      CREATE TABLE tags (product_id int, tag text) {DISTRIBUTED REPLICATED};
      CREATE TABLE customers (customer_id bigint PRIMARY KEY, score int NOT NULL)
        {DISTRIBUTED BY (customer_id) WITH (split_threshold = 20)};
      CREATE TABLE orders (order_id bigint PRIMARY KEY, day date, note text DEFAULT 'none',
        customer_id bigint [REFERENCES customers]) {COLOCATE WITH customers (customer_id)};
      CREATE TABLE lines (order_id bigint [REFERENCES orders ON DELETE CASCADE], line int,
        product_id int REFERENCES products, amount numeric(12,2), PRIMARY KEY (order_id, line))
        {COLOCATE WITH orders (order_id) ON DELETE CASCADE};
      CREATE TABLE visits (customer_id bigint [REFERENCES customers ON DELETE CASCADE], page text,
        duration int) {COLOCATE WITH customers (customer_id) ON DELETE CASCADE};
      CREATE TABLE totals AS SELECT customer_id, sum(score * 1.5) + 0::numeric AS total
        FROM customers GROUP BY 1 {DISTRIBUTED BY (customer_id)};
      CREATE TABLE reviews (review_id text PRIMARY KEY, order_id bigint REFERENCES orders, stars int)
        {DISTRIBUTED BY (review_id)};
      INSERT INTO products SELECT n, 'p' || n FROM generate_series(0, 9) n;
      INSERT INTO customers SELECT n, n % 7 FROM generate_series(0, 59) n;
      INSERT INTO orders (order_id, day, customer_id) SELECT n, date '2027-01-01' + n % 9,
        CASE WHEN n % 11 = 0 THEN NULL WHEN n % 5 = 0 THEN 1 ELSE n % 59 END FROM generate_series(0, 299) n;
      """;

  private static final List<String> TABLES =
      List.of("products", "tags", "customers", "orders", "lines", "visits", "totals", "reviews");

  /** Each # is a random digit up to 4, and each @ a new multiple of 1,000. */
  private static final List<String> STATEMENTS =
      """
      INSERT INTO products SELECT max(order_id) % 1000 + @, 'new' FROM orders HAVING count(*) > 0
      INSERT INTO tags SELECT product_id, 't' || line FROM lines WHERE order_id % 50 = #
      UPDATE tags SET product_id = product_id + 1 WHERE product_id % 5 = #
      DELETE FROM tags WHERE product_id % 5 = #
      INSERT INTO customers SELECT customer_id + @, score FROM customers WHERE customer_id < 5
      INSERT INTO customers SELECT n, # FROM generate_series(0, 59) n ON CONFLICT DO NOTHING
      INSERT INTO customers SELECT customer_id, # FROM orders WHERE order_id % 40 = # AND customer_id >= 0 ON CONFLICT (customer_id) DO UPDATE SET score = excluded.score
      UPDATE customers SET score = score + 1 WHERE customer_id % 5 = #
      UPDATE customers SET score = nullif(score, #) WHERE customer_id % 9 = #
      UPDATE customers c SET score = (SELECT count(*) FROM orders o WHERE o.customer_id = c.customer_id)
      DELETE FROM customers WHERE customer_id % 20 = #
      DELETE FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id)
      INSERT INTO orders (order_id, day, customer_id) SELECT customer_id + @, '2027-02-01', customer_id FROM customers WHERE customer_id < 60
      INSERT INTO orders (order_id, customer_id) SELECT customer_id, customer_id FROM customers WHERE customer_id % 20 = #
      INSERT INTO orders SELECT order_id + @, day, note, # FROM orders WHERE order_id < 30
      INSERT INTO orders (order_id) SELECT customer_id FROM customers ON CONFLICT DO NOTHING
      UPDATE orders SET note = 'n#', day = day + 1 WHERE order_id % 5 = #
      UPDATE orders SET customer_id = CASE WHEN order_id % 2 = 0 THEN customer_id ELSE nullif(#, 0) END WHERE order_id % 13 = #
      UPDATE orders o SET note = 's' || c.score FROM customers c WHERE c.customer_id = o.customer_id AND c.score % 5 = #
      DELETE FROM orders WHERE order_id % 17 = #
      DELETE FROM orders WHERE customer_id % 20 = #
      INSERT INTO lines SELECT order_id, @, order_id % 10, order_id % 7 FROM orders WHERE order_id % 5 <> #
      INSERT INTO lines SELECT order_id, #, order_id % 11, 1.5 FROM orders WHERE order_id % 41 = #
      INSERT INTO lines SELECT order_id, #, 1, 2 FROM lines WHERE order_id % 97 = #
      INSERT INTO lines SELECT order_id, #, 2, 3 FROM orders WHERE order_id % 5 = # ON CONFLICT (order_id, line) DO UPDATE SET amount = lines.amount + excluded.amount
      UPDATE lines SET amount = amount + 1, product_id = (product_id + #) % 11 WHERE order_id % 23 = #
      UPDATE lines SET amount = amount + 1 WHERE product_id % 5 = #
      DELETE FROM lines WHERE order_id IN (SELECT order_id FROM orders WHERE day = date '2027-01-01' + #)
      DELETE FROM lines l USING products p WHERE p.product_id = l.product_id AND p.name < 'p#'
      INSERT INTO visits SELECT customer_id, note, # FROM orders WHERE order_id % 5 = #
      UPDATE visits SET duration = duration + 1 WHERE duration <= #
      UPDATE visits SET customer_id = nullif(#, 0) WHERE duration % 5 = # AND customer_id % 3 = 1
      UPDATE visits v SET page = 'c' || c.score FROM customers c WHERE c.customer_id = v.customer_id AND c.score > #
      UPDATE visits v SET duration = duration + 1 FROM orders o WHERE o.customer_id = v.customer_id AND o.order_id % 5 = #
      DELETE FROM visits WHERE duration % 5 = #
      DELETE FROM visits WHERE duration IN (SELECT score FROM customers WHERE customer_id = #)
      INSERT INTO totals SELECT customer_id, sum(amount) FROM orders JOIN lines USING (order_id) GROUP BY 1
      INSERT INTO totals SELECT customer_id, count(*) FROM orders GROUP BY 1 ORDER BY 2
      INSERT INTO totals SELECT customer_id, score - (SELECT max(score) FROM customers) + (SELECT count(*) FROM visits) FROM customers
      UPDATE totals SET total = total + 1 WHERE total < 9 + #
      UPDATE totals SET customer_id = customer_id + # WHERE customer_id % 5 = #
      DELETE FROM totals WHERE total::text LIKE '%.00' OR customer_id % 5 = #
      MERGE INTO customers c USING (SELECT order_id % 70 AS id, count(*) AS n FROM orders GROUP BY 1) s ON c.customer_id = s.id WHEN MATCHED AND n > # THEN UPDATE SET score = n WHEN NOT MATCHED THEN INSERT VALUES (id, #)
      MERGE INTO customers c USING orders o ON c.customer_id = o.customer_id AND o.order_id % 90 = # WHEN MATCHED THEN UPDATE SET score = 9
      MERGE INTO orders o USING (VALUES (#), (# + 10), (@)) s (id) ON order_id = id WHEN MATCHED AND id = 1 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET note = DEFAULT WHEN NOT MATCHED THEN INSERT (order_id, customer_id) VALUES (id, 7)
      MERGE INTO lines l USING orders o ON l.order_id = o.order_id AND l.line = 1 WHEN MATCHED AND l.amount > # + 2 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = amount + 1 WHEN NOT MATCHED AND o.order_id % 5 = # THEN INSERT VALUES (o.order_id, 1, 3, #)
      MERGE INTO lines l USING tags t ON l.product_id = t.product_id AND l.order_id % 99 = # WHEN MATCHED THEN DELETE
      MERGE INTO visits v USING customers c ON v.customer_id = c.customer_id WHEN MATCHED AND duration > # + 1 THEN DELETE WHEN MATCHED AND score > # THEN UPDATE SET duration = duration + 1 WHEN NOT MATCHED THEN INSERT VALUES (c.customer_id, 'first', 0)
      MERGE INTO totals t USING orders o ON t.customer_id = o.customer_id AND o.order_id % 90 = # WHEN MATCHED THEN UPDATE SET total = 1.0 WHEN NOT MATCHED AND o.order_id = # THEN INSERT DEFAULT VALUES
      TRUNCATE totals
      TRUNCATE reviews
      INSERT INTO reviews SELECT 'r@' || order_id, order_id, # FROM orders WHERE order_id % 101 = #
      UPDATE reviews SET stars = stars + 1
      DELETE FROM reviews WHERE stars > #
      """
          .lines()
          .toList();

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<String> history = new ArrayList<>();
  private long lastKey;

  /** When a node restarts, once in each transaction. */
  enum Restart {
    NEVER,
    BETWEEN_STATEMENTS,
    DURING_A_STATEMENT
  }

  @ParameterizedTest
  @EnumSource
  void matchesPostgres(Restart restart, @TempDir Path directory) throws Exception {
    boolean hasFaults = restart != Restart.NEVER;
    assumeTrue(PostgresServer.isInstalled());
    try (BucketOrder _ = BucketOrder.forceIf(!hasFaults);
        NodeWrites nodeWrites = new NodeWrites();
        PostgresServer postgres = new PostgresServer();
        TestCluster cluster = TestCluster.start(directory, NODE_COUNT, 6);
        Connection expected = postgres.openConnection();
        Connection actual = cluster.openConnection()) {
      Sql.execute(expected, SCHEMA.replaceAll("\\{.*?}|[\\[\\]]", ""));
      Sql.execute(
          actual, "SET cohash.answer_mode = exact;" + SCHEMA.replaceAll("\\[.*?]|[{}]", ""));
      for (int index = 0;
          index < (hasFaults ? TRANSACTION_COUNT / 10 : TRANSACTION_COUNT);
          index++) {
        history.clear();
        history.add("seed %d, transaction %d".formatted(SEED, index));
        runTransaction(
            expected,
            actual,
            nodeWrites,
            () ->
                restart == Restart.DURING_A_STATEMENT
                    ? scheduleRestart(cluster)
                    : CompletableFuture.completedFuture(null),
            () -> {
              if (restart == Restart.BETWEEN_STATEMENTS) {
                restartNode(cluster, directory);
              }
            });
        compareTables(expected, actual, TABLES);
      }
    }
  }

  private void runTransaction(
      Connection expected,
      Connection actual,
      NodeWrites nodeWrites,
      Supplier<CompletableFuture<?>> concurrentFault,
      Runnable fault)
      throws SQLException {
    int statementCount = random.nextInt(1, 6);
    int faultIndex = random.nextInt(statementCount);
    Sql.execute(expected, "BEGIN");
    Sql.execute(actual, "BEGIN");
    for (int index = 0; index < statementCount; index++) {
      String sql = generateStatement();
      boolean runsOnNodes = random.nextInt(3) > 0;
      nodeWrites.setForced(runsOnNodes);
      history.add((runsOnNodes ? "nodes: " : "coordinator: ") + sql);
      long rowCount;
      try {
        rowCount = executeUpdate(expected, sql);
      } catch (SQLException violation) {
        // Cohash may report a key violation only at the commit, and another one of several.
        assertThat(violation.getSQLState()).as("%s", violation).matches("2[13]...");
        assertThatThrownBy(() -> Sql.execute(actual, sql + "; COMMIT"), "%s", history)
            .isInstanceOfSatisfying(
                SQLException.class,
                error ->
                    assertThat(error.getSQLState())
                        .as("%s: %s", history, error)
                        .matches("2[13]..."));
        Sql.execute(expected, "ROLLBACK");
        Sql.execute(actual, "ROLLBACK");
        return;
      }
      CompletableFuture<?> faultEnd =
          index == faultIndex ? concurrentFault.get() : CompletableFuture.completedFuture(null);
      assertThatCode(() -> assertThat(executeUpdate(actual, sql)).isEqualTo(rowCount))
          .as("%s", history)
          .doesNotThrowAnyException();
      faultEnd.join();
      if (index == faultIndex) {
        fault.run();
      }
      compareTables(expected, actual, List.of(TABLES.get(random.nextInt(TABLES.size()))));
    }
    Sql.execute(expected, "COMMIT");
    assertThatCode(() -> Sql.execute(actual, "COMMIT"))
        .as("%s", history)
        .doesNotThrowAnyException();
  }

  /** Restarts a node, with its disk or without, and does not wait for it. */
  private void restartNode(TestCluster cluster, Path directory) {
    int nodeId = random.nextInt(NODE_COUNT);
    cluster.awaitReplication();
    cluster.stopNode(nodeId);
    if (random.nextBoolean()) {
      assertThatCode(
              () ->
                  MoreFiles.deleteRecursively(
                      directory.resolve("node-" + nodeId), RecursiveDeleteOption.ALLOW_INSECURE))
          .doesNotThrowAnyException();
      history.add("disk lost");
    }
    cluster.startNode(nodeId);
    history.add("restart of node " + nodeId);
  }

  /** Restarts a node within about the time of a statement, whose writers may then run twice. */
  private CompletableFuture<?> scheduleRestart(TestCluster cluster) {
    int nodeId = random.nextInt(NODE_COUNT);
    int delayMillis = random.nextInt(40);
    cluster.awaitReplication();
    history.add("restart of node %d after %d ms".formatted(nodeId, delayMillis));
    return CompletableFuture.runAsync(
        () -> {
          cluster.stopNode(nodeId);
          cluster.startNode(nodeId);
        },
        CompletableFuture.delayedExecutor(
            delayMillis, TimeUnit.MILLISECONDS, task -> Thread.ofPlatform().start(task)));
  }

  private String generateStatement() {
    lastKey += 1_000;
    return Pattern.compile("#")
        .matcher(
            STATEMENTS.get(random.nextInt(STATEMENTS.size())).replace("@", String.valueOf(lastKey)))
        .replaceAll(_ -> String.valueOf(random.nextInt(5)));
  }

  private void compareTables(Connection expected, Connection actual, List<String> tableNames)
      throws SQLException {
    for (String tableName : tableNames) {
      List<String> expectedRows = readRows(expected, tableName);
      assertThatCode(
              () -> assertThat(readRows(actual, tableName)).containsExactlyElementsOf(expectedRows))
          .as("%s after %s", tableName, history)
          .doesNotThrowAnyException();
    }
  }

  /** Omits the columns of the answer's label. */
  private static List<String> readRows(Connection connection, String tableName)
      throws SQLException {
    return Sql.queryRows(connection, "SELECT * FROM " + tableName).stream()
        .map(row -> Maps.filterKeys(row, name -> !name.startsWith("_")).values().toString())
        .sorted()
        .toList();
  }

  private static long executeUpdate(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(sql);
    }
  }
}
