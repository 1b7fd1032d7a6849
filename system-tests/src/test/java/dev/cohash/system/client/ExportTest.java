package dev.cohash.system.client;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.SqlUrl;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import dev.cohash.system.command.CommandResult;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Results that leave their label behind, in a file or a BI tool, are exact or fail. */
class ExportTest {
  private static final String COUNT_QUERY = "SELECT count(*) FROM sales";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = SalesFixture.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void exportsAWholeTableThatLoadsBack() throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.sample_percent = 10");
      for (String options : List.of("", "(FORMAT csv, HEADER true)")) {
        execute(
            connection,
            "DROP TABLE IF EXISTS copied; CREATE TABLE copied (id bigint PRIMARY KEY, region text, amount numeric(10,2))");
        String exported = copyOut(connection, "COPY sales TO STDOUT " + options);

        assertThat(copyIn(connection, "COPY copied FROM STDIN " + options, exported))
            .isEqualTo(4000);
        assertThat(
                copyOut(connection, "COPY copied TO STDOUT " + options).lines().sorted().toList())
            .isEqualTo(exported.lines().sorted().toList());
      }
    }
  }

  @Test
  void exportsATableWithAnyDeadline() throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.deadline = '1ms'");
      for (int exportIndex = 0; exportIndex < 20; exportIndex++) {
        assertThat(copyOut(connection, "COPY sales TO STDOUT")).hasLineCount(4000);
      }
    }
  }

  @Test
  void refusesToExportPartOfAResult(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster damaged = TestCluster.start(directory, 4, 24);
        Connection connection = damaged.openConnection()) {
      execute(connection, "CREATE TABLE numbers (n integer PRIMARY KEY)");
      execute(connection, "INSERT INTO numbers SELECT * FROM generate_series(1, 1000)");
      List.of(0, 1, 2).forEach(damaged::stopNode);

      assertSqlState("53000", () -> copyOut(connection, "COPY numbers TO STDOUT"));
      for (String query :
          List.of("TABLE numbers", "SELECT n % 7, count(*) FROM numbers GROUP BY 1")) {
        assertSqlState("53000", () -> copyOut(connection, "COPY (%s) TO STDOUT".formatted(query)))
            .hasMessageContaining("An export has every row");
      }
      assertThat(copyOut(connection, "COPY (SELECT cohash_answer(), n FROM numbers) TO STDOUT"))
          .startsWith("approximate");

      String declaration = "BEGIN; DECLARE Listing CURSOR FOR TABLE numbers; ";
      for (String script :
          List.of(
              "TABLE numbers",
              declaration + "FETCH ALL FROM listing; COMMIT",
              declaration + "SET cohash.sample_percent = 50; FETCH 9 \"listing\" /* x */; COMMIT",
              "DECLARE held CURSOR WITH HOLD FOR TABLE numbers; FETCH ALL held")) {
        CommandResult listing = exportCsv(damaged, script);
        assertThat(listing.exitCode()).as(script).isOne();
        assertThat(listing.output()).isEmpty();
        assertThat(listing.errorOutput()).contains("ERROR 53000: the export would have only");
      }
      for (String script :
          List.of(
              "SET cohash.sample_percent = 99; " + declaration,
              declaration + "CLOSE listing; DECLARE listing CURSOR FOR SELECT 1; ")) {
        CommandResult listing = exportCsv(damaged, script + "FETCH ALL listing; COMMIT");
        assertThat(listing.exitCode()).as(listing.errorOutput()).isZero();
        assertThat(listing.output().lines()).hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void exportsAQueryWithoutTheDeadlineUnlessASampleIsRequested() throws IOException, SQLException {
    String sql = "COPY (SELECT id FROM sales) TO STDOUT (FORMAT csv)";
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.sample_percent = 50");
      assertThat(copyOut(connection, sql).lines().toList())
          .hasSizeLessThan(4000)
          .allMatch(line -> line.contains(",approximate,"));

      execute(connection, "RESET cohash.sample_percent; SET cohash.deadline = '1ms'");
      assertThat(copyOut(connection, sql).lines().toList())
          .hasSize(4000)
          .allMatch(line -> line.contains(",exact,present,"));
    }
  }

  @Test
  void givesABiToolNoEstimateThatItDidNotAskFor() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "RESET ALL; SET application_name = 'Metabase v0.55.1 [f8f63fdf]'");
      assertExplicitMode(connection);

      execute(connection, "SET cohash.answer_mode = best_effort");
      assertThat(queryRows(connection, COUNT_QUERY).getFirst())
          .containsEntry("_answer", "approximate");
    }
  }

  @Test
  void keepsTheModeOfAToolsRoleWhenAPoolResetsTheSession() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(
          connection,
          "CREATE ROLE dashboards PASSWORD 'test'; GRANT SELECT ON sales TO dashboards");
      execute(connection, "ALTER ROLE dashboards SET cohash.answer_mode = explicit");
    }
    try (Connection connection =
        SqlUrl.openConnection(cluster.getSqlUrl().replace("admin:", "dashboards:"))) {
      execute(connection, "DISCARD ALL");
      assertExplicitMode(connection);
    }
  }

  private static void assertExplicitMode(Connection connection) throws SQLException {
    execute(connection, "SET cohash.deadline = '2min'");
    assertThat(queryRows(connection, COUNT_QUERY).getFirst()).containsOnlyKeys("count");
    execute(connection, "SET cohash.sample_percent = 50");
    assertSqlState("53000", () -> execute(connection, COUNT_QUERY));
    assertThat(queryColumn(connection, "SELECT cohash_answer(), count(*) FROM sales"))
        .containsExactly("approximate");
  }

  private static CommandResult exportCsv(TestCluster source, String script) {
    return CommandResult.runCommand(
        "sql", source.getSqlUrl(), "--format=csv", "-c", "SET cohash.deadline = '2min'; " + script);
  }

  private static String copyOut(Connection connection, String sql)
      throws IOException, SQLException {
    StringWriter text = new StringWriter();
    connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, text);
    return text.toString();
  }
}
