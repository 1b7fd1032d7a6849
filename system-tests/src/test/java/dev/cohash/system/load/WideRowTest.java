package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that together exceed a message commit, and a single one that does fails with 54000. */
final class WideRowTest {
  private static final int NOTE_LENGTH = 1_000_000;

  private static ProcessCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.startWithSmallHeaps(directory, 4, 1024);
    connection = cluster.openConnection(0);
    execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '10min'");
    execute(
        connection,
        """
        CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint)
          COLOCATE WITH customers (customer_id);
        CREATE TABLE lines (order_id bigint, note text) COLOCATE WITH orders (order_id);
        INSERT INTO customers VALUES (1), (2), (3);
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    try (ProcessCluster _ = cluster) {
      connection.close();
    }
  }

  @Test
  void insertsAndMovesTheLinesOfManyOrders() throws SQLException {
    execute(connection, "INSERT INTO orders SELECT i, 1 FROM generate_series(1, 7) i");
    insertLines("1 + i % 7");

    execute(connection, "UPDATE orders SET customer_id = 2 WHERE customer_id = 1");

    assertThat(
            queryColumn(
                connection,
                "SELECT count(DISTINCT left(note, 2)) || ' ' || sum(length(note))"
                    + " FROM lines JOIN orders USING (order_id) WHERE customer_id = 2"))
        .containsExactly("70 " + 70L * NOTE_LENGTH);
  }

  @Test
  void refusesToMoveOneOrderWhoseLinesExceedAMessage() throws SQLException {
    execute(connection, "INSERT INTO orders VALUES (100, 3)");
    insertLines("100");

    assertSqlState(
        "54000",
        () -> execute(connection, "UPDATE orders SET customer_id = 2 WHERE order_id = 100"));
  }

  @Test
  void refusesOneRowThatExceedsAMessage() throws SQLException {
    execute(
        connection,
        "CREATE TABLE forms (%s) DISTRIBUTED REPLICATED".formatted(repeatItem("field_%d text")));
    String values = repeatItem("lpad('%d', " + NOTE_LENGTH + ", 'x')");

    assertSqlState(
        "54000", () -> execute(connection, "INSERT INTO forms VALUES (%s)".formatted(values)));
  }

  private static String repeatItem(String format) {
    return IntStream.range(0, 70).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }

  /** Inserts 70 distinct notes in one transaction, a statement each. */
  private static void insertLines(String orderIdSql) throws SQLException {
    execute(connection, "BEGIN");
    for (int index = 10; index < 80; index++) {
      execute(
          connection,
          "INSERT INTO lines SELECT %s, rpad(i::text, %d, 'x') FROM (VALUES (%d)) v(i)"
              .formatted(orderIdSql, NOTE_LENGTH, index));
    }
    execute(connection, "COMMIT");
  }
}
