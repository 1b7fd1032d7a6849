package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upserts and cascading deletes. */
class CorrectionTest {
  private static final String UPSERT_ORDER =
      "INSERT INTO orders VALUES %s ON CONFLICT (order_id) DO UPDATE SET customer_id = excluded.customer_id, status = excluded.status";
  private static final String UPSERT_LINE =
      "INSERT INTO lines VALUES %s ON CONFLICT (order_id, position) DO UPDATE SET sku = excluded.sku, amount = excluded.amount";

  private static final String INCREMENT_LINE =
      "INSERT INTO lines VALUES (%d, 1, 'a', 100) ON CONFLICT (order_id, position) DO UPDATE SET amount = lines.amount + excluded.amount";

  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 3, 16);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    connection = cluster.openConnection();
    execute(
        connection,
        """
        CREATE TABLE products (sku text PRIMARY KEY, category text) DISTRIBUTED REPLICATED;
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text) DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint REFERENCES customers (customer_id), status text)
          COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
        CREATE TABLE lines (order_id bigint REFERENCES orders (order_id), position integer, sku text REFERENCES products (sku),
          amount integer, PRIMARY KEY (order_id, position)) COLOCATE WITH orders (order_id) ON DELETE CASCADE;
        CREATE TABLE disputes (dispute_id bigint PRIMARY KEY, order_id bigint REFERENCES orders (order_id)) DISTRIBUTED BY (dispute_id);
        BEGIN;
        INSERT INTO products VALUES ('a', 'food'), ('b', 'toys'), ('c', 'toys');
        INSERT INTO customers VALUES (1, 'retail'), (2, 'retail'), (3, 'trade');
        INSERT INTO orders VALUES (10, 1, 'open'), (11, 1, 'open'), (20, 2, 'open'), (30, NULL, 'open');
        INSERT INTO lines VALUES (10, 1, 'a', 1), (10, 2, 'b', 2), (11, 1, 'a', 4), (20, 1, 'a', 8), (30, 1, 'a', 16);
        COMMIT""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    assertManifestIsExact();
    execute(connection, "DROP TABLE disputes, lines, orders, customers, products");
    connection.close();
  }

  @Test
  void replacesRowsOfEveryLevelAndKeepsTheirChildren() throws SQLException, IOException {
    execute(
        connection,
        UPSERT_ORDER.formatted("(10, 1, 'cancelled'), (30, NULL, 'cancelled'), (12, 3, 'open')"));
    execute(connection, UPSERT_LINE.formatted("(10, 2, 'b', 32), (12, 1, 'b', 64)"));
    copyIn(connection, "COPY customers FROM STDIN (FORMAT csv, ON_CONFLICT update)", "1,trade\n");
    copyIn(connection, "COPY products FROM STDIN (FORMAT csv, ON_CONFLICT update)", "b,games\n");

    assertThat(sumAmounts("concat(segment, ' ', status, ' ', category)"))
        .containsExactly(
            " cancelled food 16",
            "retail open food 8",
            "trade cancelled food 1",
            "trade cancelled games 32",
            "trade open food 4",
            "trade open games 64");
  }

  @Test
  void rejectsAnUpsertThatRepeatsAKey() throws SQLException {
    assertSqlState(
        "21000", () -> execute(connection, UPSERT_ORDER.formatted("(10, 1, 'x'), (10, 1, 'y')")));

    assertThat(sumAmounts("status")).containsExactly("open 31");
  }

  @Test
  void movesARowToAnotherParentWithItsDescendants() throws SQLException {
    execute(connection, "INSERT INTO disputes VALUES (1, 10)");
    execute(
        connection,
        UPSERT_ORDER.formatted("(10, 2, 'moved'), (20, NULL, 'moved'), (30, 3, 'moved')"));
    assertThat(sumAmounts("concat(customer_id, ' ', status)"))
        .containsExactly(" moved 8", "1 open 4", "2 moved 3", "3 moved 16");
    assertSqlState("23503", () -> execute(connection, UPSERT_ORDER.formatted("(10, 99, 'moved')")));
    execute(connection, "DELETE FROM customers WHERE customer_id = 1");
    assertThat(sumAmounts("status")).containsExactly("moved 27");
  }

  @Test
  void combinesAMoveWithWritesToTheDescendants() throws SQLException {
    String move = UPSERT_ORDER.formatted("(10, 3, 'moved')");
    assertSqlState(
        "23505", () -> execute(connection, move + "; INSERT INTO lines VALUES (10, 1, 'a', 1)"));
    execute(
        connection,
        "DELETE FROM lines WHERE order_id = 10 AND position = 1; %s; %s"
            .formatted(move, UPSERT_LINE.formatted("(10, 2, 'a', 32), (10, 3, 'a', 64)")));
    assertThat(sumAmounts("concat(customer_id, ' ', status)"))
        .containsExactly(" open 16", "1 open 4", "2 open 8", "3 moved 96");
  }

  @Test
  void losesNoLineOfAnOrderThatMovesMeanwhile() throws InterruptedException, SQLException {
    int stepCount = 15;
    List<IntFunction<String>> writers =
        List.of(
            step -> UPSERT_ORDER.formatted("(10, %d, 'moved')".formatted(1 + step % 3)),
            step -> "INSERT INTO lines VALUES (10, %d, 'a', 100)".formatted(3 + step),
            step -> UPSERT_LINE.formatted("(10, 1, 'a', %d)".formatted(step + 1)));
    try (ExecutorService executor = Executors.newFixedThreadPool(writers.size())) {
      List<Callable<Integer>> tasks = new ArrayList<>();
      for (IntFunction<String> writer : writers) {
        tasks.add(
            () -> {
              try (Connection other = cluster.openConnection()) {
                for (int step = 0; step < stepCount; step++) {
                  execute(other, writer.apply(step));
                }
              }
              return stepCount;
            });
      }
      assertThat(executor.invokeAll(tasks)).extracting(Future::resultNow).containsOnly(stepCount);
    }
    assertThat(sumAmounts("status")).containsExactly("moved " + (101 * stepCount + 2), "open 28");
  }

  @Test
  void deletesDescendantsAndFreesTheirKeys() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("DELETE FROM customers WHERE customer_id = 1"))
          .isEqualTo(1);
      assertThat(statement.executeUpdate("DELETE FROM lines WHERE amount > 100")).isZero();
    }
    assertThat(sumAmounts("status")).containsExactly("open 24");
    assertSqlState("23503", () -> execute(connection, "INSERT INTO lines VALUES (10, 3, 'a', 1)"));

    execute(
        connection,
        "INSERT INTO orders VALUES (10, 3, 'new'); INSERT INTO lines VALUES (10, 1, 'a', 100)");
    assertThat(sumAmounts("status")).containsExactly("new 100", "open 24");
  }

  @Test
  void replacesABadLoadInOneRepeatableBatch() throws SQLException {
    String batch =
        """
        BEGIN; SET LOCAL cohash.batch_id = 'reload';
        DELETE FROM customers WHERE customer_id = 1;
        INSERT INTO orders VALUES (10, 3, 'reloaded');
        INSERT INTO lines VALUES (10, 1, 'a', 100);
        COMMIT""";
    execute(connection, batch);
    execute(connection, batch);

    assertThat(sumAmounts("status")).containsExactly("open 24", "reloaded 100");
  }

  @Test
  void rejectsAChildOfARowThatTheBatchDeletes() throws SQLException {
    assertSqlState(
        "23503",
        () ->
            execute(
                connection,
                "DELETE FROM customers WHERE customer_id = 1; INSERT INTO lines VALUES (11, 2, 'a', 1)"));

    assertThat(sumAmounts("status")).containsExactly("open 31");
  }

  @Test
  void cascadesToAChildThatTheBatchHasInserted() throws SQLException {
    execute(connection, "INSERT INTO lines VALUES (11, 2, 'a', 1); DELETE FROM customers");

    assertThat(Sql.queryColumn(connection, "SELECT count(*) FROM lines WHERE order_id = 11"))
        .containsExactly("0");
  }

  @Test
  void keepsRowsThatAnotherForeignKeyReferences() throws SQLException {
    execute(connection, "INSERT INTO disputes VALUES (1, 11)");

    assertSqlState("23503", () -> execute(connection, "DELETE FROM products WHERE sku = 'b'"))
        .hasMessageContaining("key [b] is still referenced from table \"lines\"");

    assertSqlState(
            "23503", () -> execute(connection, "DELETE FROM customers WHERE customer_id = 1"))
        .hasMessageContaining("from table \"disputes\"");

    execute(
        connection,
        "DELETE FROM disputes; DELETE FROM customers WHERE customer_id = 1; DELETE FROM products WHERE sku <> 'a'");
    assertThat(queryColumn(connection, "SELECT sku FROM products")).containsExactly("a");
    assertThat(sumAmounts("status")).containsExactly("open 24");
  }

  @Test
  void losesNoUpdateToATransactionThatReadAnOlderRow() throws SQLException {
    try (Connection other = cluster.openConnection()) {
      for (String write :
          List.of(
              INCREMENT_LINE.formatted(10),
              "DELETE FROM lines WHERE order_id = 10 AND amount < 200")) {
        execute(other, "BEGIN; " + write);
        execute(connection, INCREMENT_LINE.formatted(10));
        assertSqlState("40001", () -> execute(other, "COMMIT"))
            .hasMessageContaining("could not serialize");
      }
      execute(other, "BEGIN; DELETE FROM lines WHERE order_id = 30; ");
      execute(connection, INCREMENT_LINE.formatted(20));
      execute(other, "COMMIT");
    }

    assertThat(sumAmounts("status")).containsExactly("open 315");
  }

  @Test
  void comparesEveryColumnOfACompositeKey() throws SQLException {
    try (Connection other = cluster.openConnection()) {
      execute(other, "BEGIN; " + INCREMENT_LINE.formatted(10));
      execute(connection, "INSERT INTO lines VALUES (10, 8, 'a', 0), (10, 9, 'a', 0)");
      execute(connection, "DELETE FROM lines WHERE order_id = 10 AND position = 8");
      execute(other, "COMMIT");

      execute(other, "BEGIN; UPDATE lines SET amount = 5 WHERE order_id = 10 AND position = 9");
      execute(connection, "DELETE FROM lines WHERE order_id = 10 AND position = 9");
      assertSqlState("40001", () -> execute(other, "COMMIT"));
    }

    assertThat(queryColumn(connection, "SELECT amount FROM lines WHERE position > 7")).isEmpty();
  }

  @Test
  void doesNotRestoreARowThatACascadeDeletedAfterItWasRead() throws SQLException {
    try (Connection other = cluster.openConnection()) {
      execute(other, "BEGIN; " + INCREMENT_LINE.formatted(20));
      execute(connection, "DELETE FROM orders WHERE order_id = 20");
      execute(connection, "INSERT INTO orders VALUES (20, 2, 'open')");

      assertSqlState("40001", () -> execute(other, "COMMIT"));
    }

    assertThat(sumAmounts("status")).containsExactly("open 23");
  }

  @Test
  void recognizesAResentBatchByTheQueriesThatComputedItsRows() throws SQLException {
    String batch = "BEGIN; SET LOCAL cohash.batch_id = '%s'; %s; COMMIT";
    for (int sendCount = 0; sendCount < 2; sendCount++) {
      execute(connection, batch.formatted("increment", INCREMENT_LINE.formatted(10)));
      execute(connection, batch.formatted("erase", "DELETE FROM orders WHERE order_id = 20"));
    }

    assertSqlState(
        "23505",
        () -> execute(connection, batch.formatted("increment", INCREMENT_LINE.formatted(11))));
    assertSqlState(
        "23505",
        () ->
            execute(
                connection, batch.formatted("erase", "DELETE FROM orders WHERE order_id = 30")));
    assertThat(sumAmounts("status")).containsExactly("open 123");
  }

  @Test
  void recognizesABatchThatIsResentAfterAddColumn() throws SQLException {
    String batch =
        """
        BEGIN; SET LOCAL cohash.batch_id = 'altered';
        DELETE FROM orders WHERE order_id = 20;
        INSERT INTO orders VALUES (40, 1, 'open'), (41, %s, NULL);
        COMMIT""";
    String increment =
        "BEGIN; SET LOCAL cohash.batch_id = 'altered increment'; %s; COMMIT"
            .formatted(INCREMENT_LINE.formatted(10));
    for (String column : List.of("first", "second")) {
      execute(connection, batch.formatted("NULL"));
      execute(connection, increment);
      execute(connection, "ALTER TABLE orders ADD COLUMN %s_note text".formatted(column));
      execute(connection, "ALTER TABLE lines ADD COLUMN %s_note text".formatted(column));
    }

    assertSqlState("23505", () -> execute(connection, batch.formatted("1")))
        .hasMessageContaining("different rows");
    assertThat(sumAmounts("status")).containsExactly("open 123");
  }

  @Test
  void distinguishesBatchesByTheirParametersAndTemporaryTables() throws SQLException {
    execute(connection, "CREATE TEMP TABLE erased AS SELECT 20 AS order_id");
    deleteOrders(11);
    deleteOrders(11);
    assertSqlState("23505", () -> deleteOrders(10));
    execute(connection, "INSERT INTO erased VALUES (10)");
    assertSqlState("23505", () -> deleteOrders(11));
  }

  private void deleteOrders(int orderId) throws SQLException {
    execute(connection, "BEGIN; SET LOCAL cohash.batch_id = 'parameters'");
    try (PreparedStatement statement =
        connection.prepareStatement(
            "DELETE FROM orders WHERE order_id = ? OR order_id IN (SELECT order_id FROM erased)")) {
      statement.setInt(1, orderId);
      statement.execute();
    }
    execute(connection, "COMMIT");
  }

  @Test
  void catchesUpANodeThatMissedCorrections() throws SQLException {
    cluster.stopNode(0);
    execute(connection, "DELETE FROM orders WHERE order_id = 11");
    execute(connection, UPSERT_ORDER.formatted("(10, 1, 'paid'), (20, 2, 'paid')"));
    cluster.startNode(0);
    cluster.awaitReplication();

    for (int nodeId = 1; nodeId < 3; nodeId++) {
      cluster.stopNode(nodeId);
      assertThat(sumAmounts("status")).containsExactly("open 16", "paid 11");
      cluster.startNode(nodeId);
      cluster.awaitReplication();
    }
  }

  @Test
  void keepsKeysValidUnderRacingCorrections() throws InterruptedException, SQLException {
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      List<Callable<Integer>> writers =
          IntStream.range(0, 4)
              .<Callable<Integer>>mapToObj(seed -> () -> writeAtRandom(new Random(seed)))
              .toList();
      assertThat(executor.invokeAll(writers))
          .extracting(Future::resultNow)
          .allMatch(commitCount -> commitCount > 0);
    }

    execute(connection, "SET cohash.answer_mode = exact");
    assertThat(queryColumn(connection, "SELECT count(*) - count(DISTINCT order_id) FROM orders"))
        .containsExactly("0");
    assertThat(
            queryColumn(
                connection,
                "SELECT count(*) - count(DISTINCT order_id * 10 + position) FROM lines"))
        .containsExactly("0");
    assertThat(
            queryColumn(
                connection,
                "SELECT count(*) FROM lines WHERE sku NOT IN (SELECT sku FROM products)"))
        .containsExactly("0");
  }

  private static int writeAtRandom(Random random) throws SQLException {
    int commitCount = 0;
    try (Connection writer = cluster.openConnection()) {
      for (int step = 0; step < 40; step++) {
        int orderId = 40 + random.nextInt(3);
        String sql =
            switch (random.nextInt(8)) {
              case 0 -> "DELETE FROM orders WHERE order_id = " + orderId;
              case 1 -> "DELETE FROM products WHERE sku = 'e'";
              case 2 -> "INSERT INTO products VALUES ('e', 'toys') ON CONFLICT DO NOTHING";
              case 3, 4 ->
                  UPSERT_ORDER.formatted(
                      "(%d, %d, 'racing')".formatted(orderId, 1 + random.nextInt(2)));
              default ->
                  UPSERT_LINE.formatted(
                      "(%d, %d, 'e', %d)".formatted(orderId, random.nextInt(2), step));
            };
        try {
          execute(writer, sql);
          commitCount++;
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isIn("23503", "40001");
        }
      }
    }
    return commitCount;
  }

  private List<String> sumAmounts(String groupKey) throws SQLException {
    String sql =
        "SELECT %s AS label, sum(amount) FROM lines JOIN orders USING (order_id) JOIN products USING (sku) LEFT JOIN customers USING (customer_id) GROUP BY 1 ORDER BY 1"
            .formatted(groupKey);
    List<Map<String, String>> rows = queryRows(connection, sql);
    assertThat(rows).allMatch(row -> row.get("_answer").equals("exact"));
    return rows.stream().map(row -> row.get("label") + " " + row.get("sum")).toList();
  }

  private void assertManifestIsExact() throws SQLException {
    long rowCount = 0;
    for (String tableName : List.of("customers", "orders", "lines", "disputes")) {
      rowCount +=
          Long.parseLong(queryColumn(connection, "SELECT count(*) FROM " + tableName).getFirst());
    }
    assertThat(queryColumn(connection, "SELECT sum(row_count) FROM cohash.partitions"))
        .containsExactly(Long.toString(rowCount));
  }
}
