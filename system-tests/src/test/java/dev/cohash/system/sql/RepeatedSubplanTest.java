package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A floating-point sum and a choice among ties depend on the order in which nodes answer. A subplan
 * that a query or its plan repeats must nevertheless have the same rows in each place.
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
        WITH t AS (SELECT id, amount FROM sales ORDER BY store LIMIT 5)
        SELECT count(a.amount) = 5 FROM t a JOIN t b USING (id)"""
      })
  void hasOneResultInEachPlace(String sql) throws SQLException {
    for (int run = 0; run < RUN_COUNT; run++) {
      assertThat(ResultTable.executeQuery(connection, sql).rows().getFirst().getFirst())
          .isEqualTo("true");
    }
  }
}
