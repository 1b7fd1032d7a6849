package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries with DuckDB while even the smallest relation passes through an exchange. */
final class ShuffleTest {
  /** A third of the sales have sku 7, and a sixth have none. */
  private static final String ROWS =
      """
      INSERT INTO sales SELECT i, CASE WHEN i % 3 = 0 THEN 7 WHEN i % 6 = 1 THEN NULL ELSE i * 31 % 400 END,
        'brand ' || i % 5, CASE WHEN i % 11 > 0 THEN i * 17 % 90 END FROM generate_series(1, 3000) t(i);
      INSERT INTO offers SELECT i, CASE WHEN i % 50 > 0 THEN i * 7 % 450 END, i % 90 FROM generate_series(1, 700) t(i)""";

  private static TestCluster cluster;
  private static Connection connection;
  private static Connection reference;

  @BeforeAll
  static void loadTables(@TempDir Path directory) throws IOException, SQLException {
    System.setProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY, "0");
    cluster = TestCluster.start(directory, 4, 12);
    connection = cluster.openConnection();
    reference = DriverManager.getConnection("jdbc:duckdb:;threads=1");
    Sql.execute(connection, "SET cohash.deadline = '1min'; SET cohash.answer_mode = exact");
    for (Connection database : List.of(connection, reference)) {
      Sql.execute(
          database,
          """
          CREATE TABLE sales (id integer PRIMARY KEY, sku integer, brand text, price numeric(8,2));
          CREATE TABLE offers (id integer PRIMARY KEY, sku integer, price numeric(8,2))""");
      Sql.execute(database, ROWS);
    }
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    System.clearProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY);
    reference.close();
    connection.close();
    cluster.close();
  }

  static Stream<String> listWindowQueries() {
    List<String> calls =
        List.of(
            "rank() OVER peers, dense_rank() OVER peers, percent_rank() OVER peers, cume_dist() OVER peers",
            "sum(price) OVER peers, count(price) OVER peers, min(brand) OVER peers, max(id) OVER peers",
            "row_number() OVER total, ntile(7) OVER total, ntile(5000) OVER total",
            "lag(price) OVER total, lead(brand, 3, 'none') OVER total, row_number() OVER total",
            "lag(id, 400) OVER total",
            "sum(price) OVER (total ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING)",
            "sum(price) OVER (total ROWS UNBOUNDED PRECEDING)",
            "rank() OVER total, sum(id) OVER (total ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
            "first_value(id) OVER total, lag(id, id % 3) OVER total");
    return Stream.of("", "PARTITION BY sku", "PARTITION BY brand, sku = 7")
        .flatMap(
            partition ->
                calls.stream()
                    .map(
                        call ->
                            "SELECT id, %s FROM sales WINDOW peers AS (%s ORDER BY price DESC NULLS FIRST), total AS (%2$s ORDER BY price, id)"
                                .formatted(call, partition)));
  }

  @ParameterizedTest
  @MethodSource("listWindowQueries")
  @ValueSource(
      strings = {
        "SELECT tile, count(*), sum(price) FROM (SELECT price, ntile(4) OVER (ORDER BY price) tile FROM sales) t GROUP BY 1",
        "SELECT count(*), sum(gap) FROM (SELECT price - lag(price) OVER (ORDER BY price) gap FROM sales) t WHERE gap > 0",
        "SELECT s.id, o.id FROM sales s JOIN offers o USING (sku)",
        "SELECT s.id, o.id FROM sales s LEFT JOIN offers o ON s.sku = o.sku AND s.price < o.price",
        "SELECT s.id, o.id FROM sales s RIGHT JOIN offers o USING (sku)",
        "SELECT s.id, o.id FROM sales s JOIN offers o ON s.sku = o.sku AND s.sku = o.id",
        "SELECT s.id, o.id FROM sales s JOIN offers o ON s.sku IS NOT DISTINCT FROM o.sku",
        "SELECT s.sku, count(*) FROM sales s FULL JOIN offers o ON s.sku = o.sku GROUP BY 1",
        "SELECT id FROM sales s WHERE NOT EXISTS (SELECT 1 FROM offers o WHERE o.sku = s.sku AND o.price > s.price)",
        "SELECT id FROM sales WHERE sku IN (SELECT sku FROM offers WHERE price > 50)",
        "SELECT brand, count(DISTINCT o.price), sum(s.price) FROM sales s JOIN offers o USING (sku) GROUP BY 1",
        "SELECT count(DISTINCT brand), count(DISTINCT o.id) FROM sales s JOIN offers o USING (sku)",
        "SELECT count(*) FROM sales s JOIN offers o USING (sku) JOIN offers p ON p.price = s.price",
        "SELECT id % 300, percentile_cont(0.3) WITHIN GROUP (ORDER BY price::float8), count(price) FROM sales GROUP BY 1",
        "SELECT id % 40, percentile_disc(0.5) WITHIN GROUP (ORDER BY sku) FILTER (WHERE price > 9) FROM sales GROUP BY 1",
        "SELECT sku, percentile_cont(0.5) WITHIN GROUP (ORDER BY id::float8) FROM sales GROUP BY 1",
        "SELECT sku, price FROM sales EXCEPT SELECT sku, price FROM offers",
        "SELECT id FROM sales ORDER BY price, id DESC LIMIT 20 OFFSET 1500",
        "SELECT s.id, o.id FROM sales s JOIN offers o USING (sku) ORDER BY o.price DESC, 1, 2"
      })
  void exchangeMatchesReference(String sql) throws SQLException {
    assertThat(Sql.queryColumn(connection, "EXPLAIN " + sql))
        .anyMatch(line -> line.contains("exchange by"));
    boolean isOrdered = sql.lastIndexOf("ORDER BY") > sql.lastIndexOf(')');
    assertThat(
            ResultTable.executeQuery(connection, sql)
                .findDifference(ResultTable.executeQuery(reference, sql), isOrdered))
        .isEmpty();
  }

  @Test
  void explainAnalyzeCountsTheRowsOfAJoinOnTheRanges() throws SQLException {
    String join = "FROM sales s JOIN offers o USING (price)";
    String rowCount = Sql.queryColumn(reference, "SELECT count(*) " + join).getFirst();
    String profile =
        String.join(
            "\n",
            Sql.queryColumn(connection, "EXPLAIN ANALYZE SELECT sum(s.id * o.id::bigint) " + join));
    assertThat(profile)
        .containsPattern(
            "(?s)on the rows of an exchange: took.*The last was node.*-> Join INNER[^\\n]*\\[%s rows"
                .formatted(rowCount));
  }

  @Test
  void sampleOfAJoinHasBounds() throws SQLException {
    String sql = "SELECT count(*) FROM sales JOIN offers USING (price)";
    try (Connection sampled = cluster.openConnection()) {
      Sql.execute(sampled, "SET cohash.deadline = '1min'; SET cohash.sample_percent = 50");
      Map<String, String> row = Sql.queryRows(sampled, sql).getFirst();
      assertThat(row).containsEntry("_answer", "approximate");
      assertThat(Long.parseLong(Sql.queryColumn(reference, sql).getFirst()))
          .isBetween(Long.parseLong(row.get("count_low")), Long.parseLong(row.get("count_high")));
    }
  }

  @Test
  void randomQueriesMatchReference(@TempDir Path directory) throws IOException, SQLException {
    new RandomQueryTest()
        .matchesReference(
            SyntheticSchema.createMultipleRootSchema(3).splitKeys(4), 3, false, false, directory);
  }
}
