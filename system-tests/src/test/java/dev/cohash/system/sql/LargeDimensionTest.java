package dev.cohash.system.sql;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins to replicated tables that are searched by key for few rows, and hashed for many. */
class LargeDimensionTest {
  private static TestCluster cluster;
  private static Connection connection;

  /** Product n has the keys 3n and ('sku' || 3n, 1). Sale i references the key i, or none. */
  @BeforeAll
  static void loadTables(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 4);
    connection = cluster.openConnection();
    execute(
        connection,
        """
        SET cohash.answer_mode = exact;
        CREATE TABLE products (id integer PRIMARY KEY, price integer) DISTRIBUTED REPLICATED;
        CREATE TABLE skus (size integer, sku text, price integer, PRIMARY KEY (sku, size)) DISTRIBUTED REPLICATED;
        CREATE TABLE sales (sale_id integer PRIMARY KEY, id bigint, sku text, size integer);
        INSERT INTO products SELECT 3 * (1000 * a + b), b FROM generate_series(0, 269) a, generate_series(0, 999) b;
        INSERT INTO sales SELECT i, nullif(i, 9), 'sku' || nullif(i, 9), 1 FROM generate_series(1, 60000) i""");
    execute(connection, "INSERT INTO skus SELECT 1, 'sku' || id, price FROM products");
    execute(
        connection,
        """
        DELETE FROM products WHERE id = 6; DELETE FROM skus WHERE sku = 'sku6';
        INSERT INTO products VALUES (12, 1) ON CONFLICT (id) DO UPDATE SET price = products.price + 100;
        INSERT INTO skus VALUES (1, 'sku12', 1) ON CONFLICT (sku, size) DO UPDATE SET price = skus.price + 100""");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1_500, 5_000, 60_000})
  void joinsAnyNumberOfRows(int saleCount) throws SQLException {
    int[] prices =
        IntStream.rangeClosed(1, saleCount)
            .filter(id -> id % 3 == 0 && id != 6 && id != 9)
            .map(id -> id / 3 % 1000 + (id == 12 ? 100 : 0))
            .toArray();
    int[] highPrices = Arrays.stream(prices).filter(price -> price > 3).toArray();
    for (String match :
        List.of("products d ON d.id = s.id", "skus d ON d.size = s.size AND d.sku = s.sku")) {
      String query =
          "SELECT concat(count(*), ' ', sum(price)) FROM sales s %s %s %s WHERE sale_id <= "
              + saleCount;
      assertResult(
          query.formatted("JOIN", match, ""), prices.length + " " + Arrays.stream(prices).sum());
      assertResult(
          query.formatted("LEFT JOIN", match, "AND price > 3"),
          saleCount + " " + Arrays.stream(highPrices).sum());
      assertResult(
          "SELECT count(*) FROM sales s WHERE sale_id <= %d AND NOT EXISTS (SELECT 1 FROM %s)"
              .formatted(saleCount, match.replace(" ON ", " WHERE ")),
          String.valueOf(saleCount - prices.length));
    }
  }

  /** The table of the first join filters the input of the second. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN products e",
        "LEFT JOIN products e",
        "JOIN (SELECT id, sum(price) AS price FROM products GROUP BY id) e"
      })
  void joinsTwiceOnOneKey(String secondJoin) throws SQLException {
    assertResult(
        "SELECT concat(count(*), ' ', sum(e.price)) FROM sales s JOIN products d ON d.id = s.id %s ON e.id = s.id WHERE d.price = 7"
            .formatted(secondJoin),
        "20 140");
  }

  private static void assertResult(String query, String expected) throws SQLException {
    assertThat(queryColumn(connection, query)).as(query).containsExactly(expected);
  }
}
