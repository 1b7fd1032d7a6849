package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A floating-point sum and a choice among ties depend on the order in which nodes answer. A subplan
 * that a query or its plan repeats must nevertheless have the same rows in each occurrence.
 */
final class RepeatedSubplanTest {
  private static final int RUN_COUNT = 15;

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 4, 32);
    connection = cluster.openConnection();
    Sql.execute(
        connection,
        "CREATE TABLE sales (id integer PRIMARY KEY, store integer, amount float8) DISTRIBUTED BY (id)");
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder();
    for (int id = 0; id < 2000; id++) {
      rows.append("%d\t%d\t%s\n".formatted(id, id % 10, random.nextDouble()));
    }
    Sql.copyIn(connection, "COPY sales FROM STDIN", rows.toString());
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        WITH t AS (SELECT store, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1)
        SELECT count(*) = 10 AND sum(n) = 2000 FROM t WHERE total IN (SELECT total FROM t)""",
        """
        SELECT bool_and((SELECT count(*) FROM sales s WHERE s.amount > t.mean) > 0) AND sum(n) > 0
        FROM (SELECT avg(amount) AS mean, max(id) AS n FROM sales GROUP BY store) t""",
        """
        SELECT count(*) = count(s.id) AND min(n) > 0
        FROM (SELECT avg(amount) AS mean, max(id) AS n FROM sales GROUP BY store) t
        LEFT JOIN sales s ON s.amount > t.mean""",
        """
        WITH t AS (SELECT store, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1)
        SELECT total / n > 0 FROM t WHERE total = (SELECT max(total) FROM t)""",
        """
        WITH t AS (SELECT store, sum(amount) AS total FROM sales GROUP BY 1)
        SELECT total > 0 FROM t WHERE total = (SELECT sum(total) FILTER (WHERE store = 3) FROM t)""",
        """
        WITH t AS (SELECT store, sum(amount) AS total, count(*) AS n FROM sales GROUP BY 1)
        SELECT count(a.total / a.n) = 10 FROM t a JOIN t b USING (store, total, n)""",
        """
        WITH t AS (SELECT id % 300 AS item, id % 2 AS parity, sum(amount) AS total FROM sales GROUP BY 1, 2)
        SELECT count(position) = 300
        FROM (SELECT *, rank() OVER (PARTITION BY item ORDER BY parity) AS position FROM t) a JOIN t b USING (item, parity, total)""",
        """
        SELECT sum(id) = min(total)
        FROM (SELECT id, sum(id) OVER () AS total FROM (SELECT DISTINCT ON (store) * FROM sales) f) t""",
        """
        WITH t AS (SELECT id, sum(amount) OVER (PARTITION BY store ORDER BY id ROWS 150 PRECEDING) AS total FROM sales)
        SELECT count(*) = 2000 FROM t a JOIN t b USING (id, total)""",
        """
        WITH t AS (SELECT id, amount FROM sales ORDER BY store LIMIT 5)
        SELECT count(a.amount) = 5 FROM t a JOIN t b USING (id)"""
      })
  void hasTheSameRowsInEachOccurrence(String sql) throws SQLException {
    for (int run = 0; run < RUN_COUNT; run++) {
      assertThat(ResultTable.executeQuery(connection, sql).rows().getFirst().getFirst())
          .isEqualTo("true");
    }
  }

  /**
   * The copies may run on two replicas or on several workers, which read the rows in different
   * orders. Loading the same rows in reverse stands for that.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT user_id, sum(duration) AS result FROM visits GROUP BY 1",
        "SELECT user_id, array_agg(duration)::text AS result FROM visits GROUP BY 1",
        """
        SELECT user_id, duration AS result
        FROM (SELECT *, row_number() OVER (PARTITION BY user_id ORDER BY page) AS n FROM visits) v
        WHERE n = 1"""
      })
  void ignoresRowOrderInsidePartitions(String subquery) throws IOException, SQLException {
    Random random = new Random(2);
    List<String> lines =
        IntStream.range(0, 2000)
            .mapToObj(
                row ->
                    "%d\t%d\t%s\n"
                        .formatted(
                            row % 50, row % 3, Math.scalb(random.nextGaussian(), row % 7 * 20)))
            .toList();
    String sql =
        """
        WITH t AS (%s) SELECT user_id, a.result, b.result FROM t a JOIN t b USING (user_id)
        ORDER BY 1"""
            .formatted(subquery);

    assertThat(queryVisits(lines.reversed(), sql)).hasSize(50).isEqualTo(queryVisits(lines, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(amount) AS value FROM sales GROUP BY store",
        "SELECT amount AS value FROM sales ORDER BY store LIMIT 10"
      })
  void hasTheSameRowsInRecursion(String subquery) throws SQLException {
    String sql =
        """
        WITH RECURSIVE t AS (%s),
          r(value, n) AS (SELECT value, 1 FROM t UNION ALL SELECT value, n + 1 FROM r WHERE n < 2)
        SELECT count(*) FROM t JOIN r USING (value)"""
            .formatted(subquery);
    try (Connection exactConnection = cluster.openConnection()) {
      Sql.execute(exactConnection, "SET cohash.answer_mode = exact");
      for (int run = 0; run < RUN_COUNT; run++) {
        assertThat(Sql.queryColumn(exactConnection, sql)).containsExactly("20");
      }
    }
  }

  @Test
  void mergesPartialSumsThatRecursionDoesNotShare() throws SQLException {
    Sql.execute(connection, "CREATE TABLE weights (weight float8) DISTRIBUTED REPLICATED");
    Sql.execute(connection, "INSERT INTO weights VALUES (0.5)");
    List<String> plan =
        Sql.queryColumn(
            connection,
            """
            EXPLAIN WITH RECURSIVE r(total, n) AS (
              SELECT sum(weight), 1 FROM weights UNION ALL SELECT total, n + 1 FROM r WHERE n < 2)
            SELECT n, sum(amount * total) FROM r JOIN sales ON store = n GROUP BY n""");
    assertThat(String.join("\n", plan)).contains("sum(").doesNotContain("reproducible_sum");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, string_agg(word, ' ') AS name FROM products, unnest(words) word GROUP BY id",
        """
        SELECT id, string_agg(word, ' ') AS name
        FROM (SELECT id, unnest(words) AS word FROM products) w GROUP BY id""",
        """
        SELECT id, string_agg(word, ' ') AS name
        FROM products LEFT JOIN LATERAL unnest(words) word ON true GROUP BY id""",
        """
        SELECT id, string_agg(word, ' ' ORDER BY n) AS name
        FROM (SELECT id, word, row_number() OVER (PARTITION BY id) AS n
              FROM products, unnest(words) word) w GROUP BY id""",
        """
        SELECT id, string_agg(word, ' ') AS name
        FROM (SELECT id, word FROM products, unnest(words) word LIMIT 3) w GROUP BY id""",
        """
        SELECT id, string_agg(word, ' ') AS name
        FROM (SELECT id, word FROM products, unnest(words[1:2]) word
              UNION ALL SELECT id, words[3] FROM products) w GROUP BY id""",
        """
        SELECT id, string_agg(word, ' ') AS name
        FROM (SELECT id, unnest(words[1:1]) AS word FROM products
              UNION ALL SELECT id, unnest(words[4:]) FROM products
              UNION ALL SELECT id, unnest(words[2:3]) FROM products LIMIT 3) w GROUP BY id"""
      })
  void keepsElementOrderInEachOccurrence(String subquery) throws SQLException {
    String sql =
        """
        WITH products AS (SELECT id, string_to_array('c a b' || store, ' ') AS words FROM sales WHERE id = 7),
          t AS (%s)
        SELECT a.name FROM t a JOIN t b USING (name)"""
            .formatted(subquery);
    assertThat(Sql.queryColumn(connection, sql)).containsExactly("c a b7");
  }

  /** Each store has values that are equal, and only one with the first text. */
  @ParameterizedTest
  @CsvSource({"float8, -0, 0", "numeric, 1.0, 1.00", "interval, 1 day, 24:00:00"})
  void choosesOneOfEqualValuesInEachOccurrence(String type, String firstText, String otherText)
      throws SQLException {
    String sql =
        """
        WITH t AS (SELECT DISTINCT ON (store) store, value
          FROM (SELECT store, (CASE WHEN id / 10 = 77 THEN '%s' ELSE '%s' END)::%s AS value FROM sales) v
          ORDER BY store)
        SELECT value::text FROM t WHERE store < 5 UNION SELECT value::text FROM t"""
            .formatted(firstText, otherText, type);
    assertThat(Sql.queryColumn(connection, sql)).containsExactly(firstText);
  }

  @Test
  void keepsElementsOfEachSourceRowAdjacent() throws SQLException {
    String sql =
        """
        WITH t AS (SELECT string_agg(word, ' ') AS name
          FROM (SELECT unnest(ARRAY['b' || id, 'a' || id]) AS word FROM sales WHERE id < 2) w)
        SELECT a.name FROM t a JOIN t b USING (name)""";
    assertThat(Sql.queryColumn(connection, sql)).singleElement().isIn("b0 a0 b1 a1", "b1 a1 b0 a0");
  }

  /** Each node evaluates a subquery of a replicated table on its own replica. */
  @ParameterizedTest
  @ValueSource(strings = {"sum(duration)::text", "string_agg(duration::text, ',')"})
  void givesAllNodesOneAggregateOfReplicatedTable(String aggregate) throws SQLException {
    Sql.execute(
        connection,
        "CREATE TABLE IF NOT EXISTS pages (page integer, duration float8) DISTRIBUTED REPLICATED");
    List<String> plan =
        Sql.queryColumn(
            connection,
            """
            EXPLAIN SELECT count(DISTINCT result)
            FROM sales JOIN (SELECT page, %s AS result FROM pages GROUP BY 1) p ON page = store"""
                .formatted(aggregate));
    assertThat(String.join("\n", plan)).containsAnyOf("Broadcast", "reproducible_sum");
  }

  private static List<List<String>> queryVisits(List<String> lines, String sql)
      throws IOException, SQLException {
    Sql.execute(connection, "DROP TABLE IF EXISTS visits");
    Sql.execute(
        connection,
        "CREATE TABLE visits (user_id integer NOT NULL, page integer, duration float8) DISTRIBUTED BY (user_id)");
    Sql.copyIn(connection, "COPY visits FROM STDIN", String.join("", lines));
    return ResultTable.executeQuery(connection, sql).rows().stream()
        .map(row -> row.subList(0, 3))
        .toList();
  }
}
