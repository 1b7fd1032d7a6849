package dev.cohash.system.sql;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the names and types of statements that write rows. */
final class ModificationBindingTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 8);
    connection = cluster.openConnection();
    execute(
        connection,
        """
        SET cohash.answer_mode = exact;
        CREATE TABLE orders (order_id bigint PRIMARY KEY, price numeric(8,2));
        CREATE TABLE refunds (order_id bigint, refund_id bigint) DISTRIBUTED BY (order_id);
        INSERT INTO orders SELECT n, n FROM generate_series(1, 4) n;
        INSERT INTO refunds VALUES (2, 1), (2, 2)
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          42702 | USING refunds WHERE order_id = refunds.order_id
          42702 | USING refunds WHERE order_id = 2
          42702 | USING refunds WHERE EXISTS (SELECT 1 WHERE order_id = 2)
          42712 | USING orders WHERE orders.order_id = 2
          42712 | USING orders JOIN refunds USING (order_id)
          42712 | AS o USING refunds o WHERE o.order_id = 2
          42703 | USING (SELECT price FROM refunds) r WHERE r.price = orders.price
          """)
  void rejectsAmbiguousDelete(String expectedState, String clauses) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(connection, "DELETE FROM orders " + clauses))
        .extracting(SQLException::getSQLState)
        .isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"'EU'::text, EU", "upper('eu'), EU", "NULL::text,"})
  void insertsTypedConstantIntoBoundedString(String value, String expected) throws SQLException {
    execute(
        connection,
        """
        DROP TABLE IF EXISTS labels;
        CREATE TABLE labels (id bigint, code varchar(10), padded char(2))
        """);
    execute(
        connection, "INSERT INTO labels SELECT order_id, %1$s, %1$s FROM orders".formatted(value));
    assertThat(queryColumn(connection, "SELECT code FROM labels UNION SELECT padded FROM labels"))
        .containsExactly(expected);
  }

  @Test
  void deletesEachMatchingRowOnce() throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE carts (cart_id bigint PRIMARY KEY);
        INSERT INTO carts VALUES (1), (2), (3), (4);
        """);
    execute(connection, "DELETE FROM carts USING refunds WHERE cart_id = order_id");
    execute(
        connection, "DELETE FROM carts USING carts c, refunds WHERE carts.cart_id > c.cart_id + 2");
    assertThat(queryColumn(connection, "SELECT cart_id FROM carts ORDER BY 1"))
        .containsExactly("1", "3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
               | totals    | sum(order_id)           | 10
          TEMP | doubled   | max(price * 2)          | 8.00
               | defaulted | coalesce(max(price), 0) | 4.00
          TEMP | constants | 1.5                     | 1.5
               | converted | count(*)::numeric       | 4
          """)
  void keepsAnyScaleInComputedNumericColumn(
      String persistence, String name, String value, String expected) throws SQLException {
    execute(
        connection,
        "CREATE %s TABLE %s AS SELECT %s AS value FROM orders"
            .formatted(persistence == null ? "" : persistence, name, value));
    execute(connection, "INSERT INTO %s VALUES (0.125), (0.12500), (0.4)".formatted(name));
    assertThat(
            queryColumn(
                connection, "SELECT DISTINCT value::text FROM %s ORDER BY 1".formatted(name)))
        .containsExactly("0.125", "0.12500", "0.4", expected);
    assertThat(queryColumn(connection, "SELECT count(DISTINCT value) FROM " + name))
        .containsExactly("3");
    assertThat(
            queryColumn(connection, "SELECT count(*) FROM %s WHERE value = 0.1250".formatted(name)))
        .containsExactly("2");
  }
}
