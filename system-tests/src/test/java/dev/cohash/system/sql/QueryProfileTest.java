package dev.cohash.system.sql;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.SqlUrl;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** EXPLAIN ANALYZE, and the profiles in the system views. */
class QueryProfileTest {
  private static final Pattern OPERATOR =
      Pattern.compile(" *-> (.*) \\[(\\d+) rows, [\\d.]+ ms CPU, \\d+ kB allocated]");

  private static final String SETUP =
      """
      CREATE TABLE c (id integer PRIMARY KEY, tier integer) DISTRIBUTED BY (id);
      CREATE TABLE o (oid integer PRIMARY KEY, id integer REFERENCES c, amount integer) COLOCATE WITH c (id);
      CREATE TABLE pay (id integer PRIMARY KEY, grade integer, amount integer) DISTRIBUTED BY (id);
      INSERT INTO c SELECT i, i % 5 FROM generate_series(1, 200) t(i);
      INSERT INTO o SELECT i, nullif(i % 201, 0), i * 7 % 100 FROM generate_series(1, 3000) t(i);
      INSERT INTO pay SELECT i, i % 5, i FROM generate_series(1, 500) t(i);
      CREATE VIEW low_pay AS SELECT * FROM pay WHERE amount < 100;
      CREATE VIEW graded_pay AS SELECT pay.* FROM pay JOIN c USING (id) WHERE tier = 1;
      CREATE ROLE maria PASSWORD 'test' IN ROLE analysts;
      CREATE ROLE omar PASSWORD 'test' IN ROLE analysts;
      ALTER ROLE maria SET cohash.deadline = '2min';
      ALTER ROLE omar SET cohash.deadline = '2min';
      REVOKE ALL ON pay FROM PUBLIC;
      GRANT SELECT ON c, low_pay, graded_pay TO maria, omar;
      GRANT SELECT (grade) ON pay TO maria""";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 3, 12);
    try (Connection admin = cluster.openConnection()) {
      for (String statement : SETUP.lines().toList()) {
        execute(admin, statement);
      }
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /** A hedge that runs beside its original counts rows twice, so such an execution is repeated. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void countsTheRowsThatAQueryOfEachOperatorCounts(int seed) throws SQLException {
    Random random = new Random(seed);
    try (Connection admin = cluster.openConnection()) {
      execute(admin, "DELETE FROM o WHERE oid %% 50 = %d".formatted(random.nextInt(50)));
      execute(admin, "UPDATE o SET amount = amount + 1 WHERE oid %% 9 = %d".formatted(seed));
      execute(admin, "SET cohash.answer_mode = " + (seed % 2 == 0 ? "exact" : "best_effort"));
      String filter = "amount > " + random.nextInt(90);
      List<String> lines =
          analyzeWithoutHedges(
              admin,
              "SELECT tier, sum(amount), rank() OVER (ORDER BY sum(amount)) FROM o JOIN c USING (id) WHERE %s GROUP BY 1 ORDER BY 2 LIMIT 2"
                  .formatted(filter));

      assertThat(getRowCount(lines, "Scan o,")).isEqualTo(countRows(admin, "o WHERE " + filter));
      assertThat(getRowCount(lines, "Join INNER"))
          .isEqualTo(countRows(admin, "o JOIN c USING (id) WHERE " + filter));
      assertThat(getRowCount(lines, "Window")).isEqualTo(5);
      assertThat(getRowCount(lines, "Limit")).isEqualTo(2);
      assertThat(String.join("\n", lines))
          .contains("on all data: took", "Finished on half after", "The last was node");
    }
  }

  @Test
  void listsTheRoundsOfEveryQueryAndTheOperatorsOfAnalyzedOnes() throws SQLException {
    try (Connection omar = connectAs("omar")) {
      execute(omar, "SELECT tier, count(*) FROM c GROUP BY 1");
      assertThat(getLastProfile(omar)).contains("Finished on half after").doesNotContain("->");
      execute(omar, "SELECT * FROM c WHERE id = 7");
      assertThat(getLastProfile(omar)).contains("on the partitions of its keys");
      assertSqlState("22012", () -> execute(omar, "SELECT sum(1 / tier) FROM c"));
      assertThat(getLastProfile(omar)).contains("Round at");
      execute(omar, "EXPLAIN ANALYZE SELECT max(tier) FROM c");
      assertThat(getLastProfile(omar)).contains("-> Scan c (");

      assertThat(
              queryRows(
                  omar,
                  """
                  SELECT * FROM cohash.query_rounds
                  WHERE scope = 'all' AND unfinished_count = 0 AND core_ms > 0 AND result_bytes > 0
                    AND finished_half_ms <= finished_90_ms AND finished_90_ms <= finished_last_ms
                    AND finished_last_ms <= elapsed_ms AND last_node_id BETWEEN 0 AND 2"""))
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void showsNothingOfRowsKeysOrQueriesThatARoleCannotRead() throws SQLException {
    try (Connection admin = cluster.openConnection();
        Connection maria = connectAs("maria")) {
      execute(admin, "SELECT sum(amount) FROM pay");
      for (String view : List.of("low_pay", "graded_pay")) {
        assertSqlState("42501", () -> execute(maria, "EXPLAIN ANALYZE TABLE " + view));
        execute(maria, "SELECT count(*) FROM " + view);
      }
      // The rows on a node, and the families of an estimate, follow from the distribution key.
      assertThat(queryColumn(maria, "EXPLAIN ANALYZE SELECT grade, count(*) FROM pay GROUP BY 1"))
          .anyMatch(line -> line.contains("are not shown"))
          .noneMatch(line -> line.contains("->") || line.contains("node "));

      assertThat(queryColumn(maria, "SELECT profile FROM cohash.query_history"))
          .hasSize(3)
          .containsOnlyNulls();
      assertThat(queryColumn(maria, "SELECT profile FROM cohash.queries")).containsOnlyNulls();
      assertThat(queryRows(maria, "TABLE cohash.query_rounds")).isEmpty();
      assertThat(queryRows(admin, "TABLE cohash.query_rounds")).isNotEmpty();
    }
  }

  private static List<String> analyzeWithoutHedges(Connection connection, String sql)
      throws SQLException {
    List<String> lines = List.of();
    for (int attemptIndex = 0; attemptIndex < 100; attemptIndex++) {
      lines = queryColumn(connection, "EXPLAIN ANALYZE " + sql);
      if (lines.stream().filter(line -> line.startsWith("Round at")).count() == 1
          && lines.stream().anyMatch(line -> line.contains(" executions=12 hedges=0 "))) {
        break;
      }
    }
    return lines;
  }

  /** Returns the rows of the first operator whose description starts with {@code prefix}. */
  private static long getRowCount(List<String> lines, String prefix) {
    return lines.stream()
        .map(OPERATOR::matcher)
        .filter(Matcher::matches)
        .filter(operator -> operator.group(1).startsWith(prefix))
        .mapToLong(operator -> Long.parseLong(operator.group(2)))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no operator %s in %s".formatted(prefix, lines)));
  }

  private static long countRows(Connection connection, String source) throws SQLException {
    return Long.parseLong(queryColumn(connection, "SELECT count(*) FROM " + source).getFirst());
  }

  private static String getLastProfile(Connection connection) throws SQLException {
    List<Map<String, String>> history = queryRows(connection, "TABLE cohash.query_history");
    return String.valueOf(history.getLast().get("profile"));
  }

  private static Connection connectAs(String role) throws SQLException {
    return SqlUrl.openConnection(cluster.getSqlUrl().replace("admin", role));
  }
}
