package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Detection of heavy keys, and loads that change their rows. */
class KeySplittingTest {
  private static final int PARTITION_COUNT = 64;
  private static final int CUSTOMER_COUNT = 12;
  private static final String THRESHOLD_OF_20 = "WITH (split_threshold = 20)";
  private static final String UPSERT_CUSTOMER =
      "INSERT INTO customers VALUES (%d, '%s') ON CONFLICT (customer_id) DO UPDATE SET segment = excluded.segment";

  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2, PARTITION_COUNT);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
  }

  @AfterEach
  void dropTables() throws SQLException {
    execute(connection, "RESET ALL; DROP TABLE IF EXISTS orders, customers");
    assertThat(listSplitKeys()).isEmpty();
    connection.close();
  }

  @Test
  void splitsAKeyThatBecomesHeavyInALaterBatch() throws SQLException {
    createTables("");
    execute(connection, formatOrders(1, 0, 9_400));
    execute(connection, formatOrders(2, 0, 499));
    assertThat(listSplitKeys()).isEmpty();
    String oldVersion =
        queryColumn(connection, "SELECT load_version FROM cohash.cluster").getFirst();

    execute(connection, formatOrders(1, 9_400, 9_600));
    assertThat(listSplitKeys()).containsExactly("1");
    execute(connection, formatOrders(1, 9_600, 15_000));

    assertThat(queryColumn(connection, "SELECT max(row_count) < 10200 FROM cohash.partitions"))
        .containsExactly("t");
    assertThat(queryColumn(connection, "SELECT sum(row_count) FROM cohash.partitions"))
        .containsExactly(Integer.toString(15_499 + CUSTOMER_COUNT));
    assertThat(queryColumn(connection, "SELECT count(*) FROM customers"))
        .containsExactly(Integer.toString(CUSTOMER_COUNT));
    assertThat(countOrders()).containsExactly("1 retail 15000", "2 retail 499");
    execute(connection, "SET cohash.load_version = " + oldVersion);
    assertThat(countOrders()).containsExactly("1 retail 9400", "2 retail 499");
  }

  @Test
  void splitsNoKeyIfTheOptionIsOff() throws SQLException {
    createTables("WITH (split_threshold = off)");
    execute(connection, formatOrders(1, 0, 10_000));
    assertThat(listSplitKeys()).isEmpty();
    assertSqlState(
        "22023",
        () ->
            execute(
                connection,
                "CREATE TABLE t (id int PRIMARY KEY) DISTRIBUTED BY (id) WITH (split_threshold = 0)"));
  }

  @Test
  void findsChildrenStoredBeforeAndAfterTheSplit() throws SQLException {
    createTables(THRESHOLD_OF_20);
    execute(connection, formatOrders(1, 0, 10));
    execute(connection, formatOrders(1, 10, 40));

    for (int orderNumber = 5; orderNumber < 15; orderNumber++) {
      String duplicate = formatOrders(1, orderNumber, orderNumber + 1);
      assertSqlState("23505", () -> execute(connection, duplicate));
    }
    execute(
        connection,
        formatOrders(1, 0, 50)
            + " ON CONFLICT (customer_id, order_number) DO UPDATE SET amount = excluded.amount");
    execute(connection, formatOrders(1, 0, 60) + " ON CONFLICT DO NOTHING");
    execute(connection, "DELETE FROM orders WHERE order_number BETWEEN 5 AND 14");

    assertThat(countOrders()).containsExactly("1 retail 50");
  }

  @Test
  void replacesAndDeletesEveryCopyOfARootRow() throws SQLException {
    createTables(THRESHOLD_OF_20);
    execute(connection, formatOrders(1, 0, 100));
    execute(connection, "INSERT INTO customers VALUES (1, 'ignored') ON CONFLICT DO NOTHING");
    assertThat(countOrders()).containsExactly("1 retail 100");

    execute(connection, UPSERT_CUSTOMER.formatted(1, "trade"));
    execute(connection, "ALTER TABLE customers ADD COLUMN note text");
    assertThat(countOrders()).containsExactly("1 trade 100");
    assertThat(
            queryColumn(
                connection, "SELECT concat(segment, note) FROM customers WHERE customer_id = 1"))
        .containsExactly("trade");

    execute(
        connection,
        "BEGIN; DELETE FROM customers WHERE customer_id = 1; INSERT INTO customers VALUES (1, 'new'); %s; COMMIT"
            .formatted(formatOrders(1, 0, 30)));
    assertThat(countOrders()).containsExactly("1 new 30");

    execute(connection, "DELETE FROM customers WHERE customer_id = 1");
    assertThat(listSplitKeys()).isEmpty();
    assertThat(queryColumn(connection, "SELECT count(*) FROM orders")).containsExactly("0");
    assertThat(queryColumn(connection, "SELECT sum(row_count) FROM cohash.partitions"))
        .containsExactly(Integer.toString(CUSTOMER_COUNT - 1));
  }

  @Test
  void keepsCopiesCurrentUnderConcurrentLoads()
      throws SQLException, InterruptedException, ExecutionException {
    createTables(THRESHOLD_OF_20);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int customerId = 1; customerId < CUSTOMER_COUNT; customerId += 2) {
        List<Callable<Integer>> loads =
            List.of(
                createLoad(formatOrders(customerId, 0, 50)),
                createLoad(formatOrders(customerId, 50, 100)),
                createLoad(formatOrders(customerId + 1, 0, 100)),
                createLoad(UPSERT_CUSTOMER.formatted(customerId, "trade")),
                createLoad(UPSERT_CUSTOMER.formatted(customerId + 1, "trade")));
        for (Future<Integer> load : executor.invokeAll(loads)) {
          assertThat(load.get()).isPositive();
        }
      }
    }

    assertThat(listSplitKeys()).hasSize(CUSTOMER_COUNT);
    assertThat(countOrders())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, CUSTOMER_COUNT).mapToObj(id -> id + " trade 100").toList());
    assertThat(queryColumn(connection, "SELECT count(*) FROM customers WHERE segment = 'trade'"))
        .containsExactly(Integer.toString(CUSTOMER_COUNT));
  }

  @Test
  void estimatesTheGroupOfASplitKeyFromAnySample() throws SQLException {
    createTables("");
    execute(connection, formatOrders(1, 0, 10_000));
    execute(connection, "SET cohash.sample_percent = 25");

    for (String sql :
        List.of(
            "SELECT count(*) AS n FROM orders WHERE customer_id = 1 AND amount < 5",
            "SELECT count(*) AS n FROM orders JOIN customers USING (customer_id) WHERE amount < 5 GROUP BY customer_id, segment")) {
      Map<String, String> row = queryRows(connection, sql).getFirst();
      assertThat(row).containsEntry("_answer", "approximate");
      // The standard error is about 90 rows.
      assertThat(Long.valueOf(row.get("n"))).as(sql).isBetween(4_000L, 6_000L);
      assertThat(Long.valueOf(row.get("n_low")))
          .as(sql)
          .isLessThan(Long.valueOf(row.get("n_high")));
    }
  }

  private void createTables(String options) throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text) DISTRIBUTED BY (customer_id) %s;
        CREATE TABLE orders (customer_id bigint REFERENCES customers (customer_id), order_number integer,
          amount integer, PRIMARY KEY (customer_id, order_number)) COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
        INSERT INTO customers VALUES %s"""
            .formatted(
                options,
                IntStream.rangeClosed(1, CUSTOMER_COUNT)
                    .mapToObj("(%d, 'retail')"::formatted)
                    .collect(Collectors.joining(", "))));
  }

  private static Callable<Integer> createLoad(String sql) {
    return () -> {
      try (Connection loader = cluster.openConnection();
          Statement statement = loader.createStatement()) {
        return statement.executeUpdate(sql);
      }
    };
  }

  private static String formatOrders(int customerId, int startNumber, int endNumber) {
    return IntStream.range(startNumber, endNumber)
        .mapToObj(number -> "(%d, %d, %d)".formatted(customerId, number, number % 10))
        .collect(Collectors.joining(", ", "INSERT INTO orders VALUES ", ""));
  }

  private List<String> listSplitKeys() throws SQLException {
    return queryColumn(connection, "SELECT key FROM cohash.split_keys");
  }

  /** Groups by the segment as each order's own partition stores it. */
  private List<String> countOrders() throws SQLException {
    return queryColumn(
        connection,
        """
        SELECT concat_ws(' ', label, count(*)) FROM (
          SELECT concat_ws(' ', customer_id, segment) AS label FROM orders JOIN customers USING (customer_id)) AS labeled
        GROUP BY label ORDER BY label""");
  }
}
