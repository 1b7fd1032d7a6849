package dev.cohash.system;

import static dev.cohash.system.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which sessions get estimates without a setting. */
final class AnswerModeDefaultTest {
  private static TestCluster cluster;
  private static Connection admin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 8);
    admin = cluster.openConnection();
    execute(
        admin,
        """
        CREATE TABLE sales AS SELECT id FROM generate_series(1, 400) id;
        GRANT SELECT ON sales TO PUBLIC;
        CREATE ROLE pricing IN ROLE analysts;
        CREATE ROLE maria PASSWORD 'test' IN ROLE pricing;
        CREATE ROLE charts PASSWORD 'test';
        CREATE ROLE operator PASSWORD 'test' ACCESS admin;
        CREATE ROLE notebook PASSWORD 'test';
        ALTER ROLE notebook SET cohash.answer_mode = best_effort""");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "admin, any, best_effort",
    "maria, any, best_effort",
    "maria, dbtool, best_effort",
    "charts, psql, best_effort",
    "charts, pgcli, best_effort",
    "charts, cohash sql, best_effort",
    "notebook, Metabase, best_effort",
    "charts, any, explicit",
    "charts, psqlODBC, explicit",
    "operator, any, explicit",
    "admin, dbt, explicit",
    "maria, Tableau 2024, explicit"
  })
  void choosesTheModeByRoleAndClient(String role, String client, String expectedMode)
      throws SQLException {
    try (Connection connection = openConnection(role, client)) {
      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly(expectedMode);
      execute(connection, "DISCARD ALL");
      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly(expectedMode);
    }
  }

  @ParameterizedTest
  @CsvSource({"charts, psql", "charts, pgcli", "charts, cohash sql", "maria, Metabase"})
  void givesNoEstimatesAfterANameIsSet(String role, String client) throws SQLException {
    try (Connection connection = openConnection(role, "any")) {
      execute(connection, "SET application_name = '%s'".formatted(client));

      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly("explicit");
    }
  }

  @Test
  void appliesMembershipToOpenSessions() throws SQLException {
    try (Statement statement = admin.createStatement()) {
      statement.execute("CREATE ROLE pablo PASSWORD 'test'");
      assertThat(statement.getWarnings().getMessage()).contains("IN ROLE analysts");
    }
    String query = "SELECT count(*) FROM sales WHERE id % 2 = 0";
    try (Connection pablo = openConnection("pablo", "any")) {
      execute(pablo, "SET cohash.deadline = '2min'; SET cohash.sample_percent = 50");
      execute(admin, "GRANT pricing TO pablo");
      assertThat(Sql.queryRows(pablo, query).getFirst()).containsEntry("_answer", "approximate");

      execute(admin, "REVOKE pricing FROM pablo");
      Sql.assertSqlState("53000", () -> execute(pablo, query))
          .hasMessageContainingAll("best_effort", "analysts", "cohash_answer()");
    }
  }

  @Test
  void givesAdminEstimatesOnlyAsAMemberOfAnalysts(@TempDir Path directory)
      throws IOException, SQLException {
    try (ProcessCluster processes =
            new ProcessCluster(LocalCluster.startCluster(directory, new ClusterSpec(2, 4, 1)));
        Connection connection = processes.openConnection(0)) {
      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly("explicit");
      execute(connection, "GRANT analysts TO admin");
      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly("best_effort");
      execute(connection, "REVOKE analysts FROM admin");
      assertThat(Sql.queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly("explicit");
      Sql.assertSqlState("42501", () -> execute(connection, "GRANT pg_read_all_data TO admin"));
    }
  }

  @Test
  void givesEstimatesToAnyRoleOverHttp() throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getHttpUrl() + "/api/v1/sql"))
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder()
                        .encodeToString("charts:test".getBytes(StandardCharsets.UTF_8)))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"SHOW cohash.answer_mode\"}"))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("best_effort");
    }
  }

  private static Connection openConnection(String role, String client) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", client);
    // The driver then sends the name in the startup message, as libpq does.
    properties.setProperty("assumeMinServerVersion", "15");
    return SqlUrl.openConnection(cluster.getSqlUrl().replace("admin:", role + ":"), properties);
  }
}
