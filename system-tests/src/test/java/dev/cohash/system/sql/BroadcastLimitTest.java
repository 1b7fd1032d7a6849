package dev.cohash.system.sql;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.system.BucketOrder;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Broadcasts a subquery of 500 columns, of which 100,000 rows fit. */
final class BroadcastLimitTest {
  private static final int COLUMN_COUNT = 500;

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void loadTables(@TempDir Path directory) throws IOException, SQLException {
    try (BucketOrder _ = BucketOrder.forceIf(true)) {
      cluster = TestCluster.start(directory, 2, 4);
    }
    connection = cluster.openConnection();
    execute(
        connection,
        """
        SET cohash.deadline = '10min';
        CREATE TABLE sales (id integer PRIMARY KEY, sku integer);
        CREATE TABLE offers (id integer PRIMARY KEY, sku integer, sparse_sku integer);
        INSERT INTO sales SELECT i, i FROM (SELECT 1000 * a + b AS i FROM generate_series(0, 299) a, generate_series(1, 1000) b) t;
        INSERT INTO offers SELECT i, i, i % 100 * 5000 FROM (SELECT 1000 * a + b AS i FROM generate_series(0, 199) a, generate_series(1, 1000) b) t""");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "exact, id + %d, WHERE id <= 100001, 100001",
    "best_effort, max(id + %d), WHERE id <= 110000 GROUP BY sku, 110000"
  })
  void exchangesARelationThatExceedsTheLimit(
      String answerMode, String value, String clauses, String expectedCount) throws SQLException {
    execute(connection, "SET cohash.answer_mode = " + answerMode);
    assertThat(queryRows(connection, formatJoin("sku", value, clauses)).getFirst())
        .containsEntry("count", expectedCount);
  }

  /** The rows are in several partitions, so the smallest sample lacks some of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(length(repeat('x', CASE sales.id WHEN %d THEN 2000000 + sales.id ELSE o.id END))) FROM sales LEFT JOIN (SELECT id, sku FROM offers WHERE id <= 8) o USING (sku)",
        "SELECT sum(text_length) FROM sales LEFT JOIN (SELECT sku, max(length(repeat('x', CASE id WHEN %d THEN 2000000 ELSE 1 END))) AS text_length FROM offers WHERE id <= 8 GROUP BY sku) o USING (sku)"
      })
  void reportsTheLimitErrorOfASingleRow(String sqlTemplate) throws SQLException {
    execute(connection, "SET cohash.answer_mode = best_effort");
    for (int id = 1; id <= 8; id++) {
      String sql = sqlTemplate.formatted(id);
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> queryRows(connection, sql))
          .withMessageNotContaining("DISTRIBUTED BY the join key")
          .satisfies(error -> assertThat(error.getSQLState()).isEqualTo("54000"));
    }
  }

  /** The divisor is 0 for every row, so that no time is spent on the rows. */
  @ParameterizedTest
  @CsvSource({
    "%d / (id - sku), WHERE id <= 100000",
    "max(%d / (id - sku)), WHERE id <= 100000 GROUP BY sku"
  })
  void gathersARelationThatIsExactlyAtTheLimit(String value, String clauses) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> queryRows(connection, formatJoin("sku", value, clauses)))
        .withMessageContaining("division by zero");
  }

  @ParameterizedTest
  @CsvSource({
    "sku, id + %d, WHERE id % 1000 = 0, 200",
    "sparse_sku, max(id + %d), GROUP BY sparse_sku, 60"
  })
  void joinsASmallResultOfALargeTable(
      String key, String value, String clauses, String expectedCount) throws SQLException {
    assertThat(queryRows(connection, formatJoin(key, value, clauses)).getFirst())
        .containsEntry("count", expectedCount);
  }

  private static String formatJoin(String key, String value, String clauses) {
    return "SELECT count(c1), %s FROM sales LEFT JOIN (SELECT %s AS sku, %s FROM offers %s) o USING (sku)"
        .formatted(
            formatColumns("min(c%d) AS m%1$d"), key, formatColumns(value + " AS c%1$d"), clauses);
  }

  private static String formatColumns(String template) {
    return IntStream.range(1, COLUMN_COUNT)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(", "));
  }
}
