package dev.cohash.system.client;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.system.ProcessCluster;
import dev.cohash.system.SalesFixture;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stopping a session's work. The role maria uses coordinator 1, and the admin coordinator 0. */
class SessionControlTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String RUNNING_QUERY =
      "SET cohash.deadline = '1h'; " + SalesFixture.ENDLESS_QUERY;
  private static final String RUNNING_SESSIONS =
      " FROM pg_stat_activity WHERE usename = 'maria' AND state = 'active' AND query LIKE 'SELECT count%'";

  private static ProcessCluster cluster;
  private static Connection admin;
  private static String userUrl;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.start(directory, new ClusterSpec(2, 4, 3));
    admin = cluster.openConnection(0);
    execute(admin, "SET cohash.deadline = '2min'; CREATE TABLE sales (id bigint PRIMARY KEY)");
    execute(admin, "INSERT INTO sales SELECT * FROM generate_series(1, 4000)");
    execute(admin, "CREATE ROLE maria PASSWORD 'test'; CREATE ROLE pablo PASSWORD 'test'");
    execute(admin, "GRANT SELECT ON sales TO maria, pablo");
    userUrl = cluster.processes().getSqlUrls().get(1).replaceFirst("//.*@", "//maria:test@");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    admin.close();
    cluster.close();
  }

  @Test
  void cancelsAndTerminatesTheSessionOfAnotherCoordinator() throws Exception {
    try (WireClient client = new WireClient(userUrl);
        Connection other = SqlUrl.openConnection(userUrl.replace("maria", "pablo"))) {
      String processId =
          client.runQuery("SELECT pg_backend_pid()").get(1).substring("row ".length());
      client.sendMessage("Q", RUNNING_QUERY);
      awaitRunningCount(1);
      assertSqlState(
          "42501", () -> execute(other, "SELECT pg_cancel_backend(%s)".formatted(processId)));

      assertThat(queryColumn(admin, "SELECT pg_cancel_backend(%s)".formatted(processId)))
          .containsExactly("t");
      assertThat(client.readUntilReady()).containsExactly("SET", "error 57014", "ready I");

      client.sendMessage("Q", RUNNING_QUERY);
      awaitRunningCount(1);
      assertThat(queryColumn(admin, "SELECT pg_terminate_backend(pid), pid" + RUNNING_SESSIONS))
          .containsExactly("t");
      assertThat(List.of(client.readDescription(), client.readDescription()))
          .containsExactly("SET", "error 57P01");
      awaitRunningCount(0);
      assertThat(queryColumn(admin, "SELECT pg_cancel_backend(%s)".formatted(processId)))
          .containsExactly("f");
    }
  }

  @Test
  void cancelsTheQueryOfAClientThatDisconnects() throws IOException, GeneralSecurityException {
    try (WireClient client = new WireClient(userUrl)) {
      client.sendMessage("Q", RUNNING_QUERY);
      awaitRunningCount(1);
      client.sendMessage("X"); // A pipelined message precedes the end of the input.
    }

    awaitRunningCount(0);
  }

  @Test
  void cancelsTheRequestOfAnHttpClientThatDisconnects() throws IOException {
    URI url = URI.create(cluster.processes().getProcesses().get(1).httpUrl());
    String body = "{\"sql\": \"%s\"}".formatted(RUNNING_QUERY);
    String request =
        String.join(
            "\r\n",
            "POST /api/v1/sql HTTP/1.1",
            "Authorization: Basic "
                + Base64.getEncoder().encodeToString("maria:test".getBytes(UTF_8)),
            "Content-Type: application/json",
            "Content-Length: " + body.length(),
            "",
            body);
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      awaitRunningCount(1);
    }

    awaitRunningCount(0);
  }

  @Test
  void capsTheDeadlineOfARole() throws SQLException {
    try (Connection connection = SqlUrl.openConnection(userUrl.replace("maria", "pablo"))) {
      execute(connection, "SET cohash.deadline = '1h'");
      execute(admin, "ALTER ROLE pablo SET cohash.max_deadline = '1s'");
      try {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(queryColumn(connection, "SHOW cohash.deadline"))
                        .containsExactly("1s"));
        for (String prefix : List.of("", "CREATE TEMP TABLE counted AS ")) {
          assertSqlState("53000", () -> execute(connection, prefix + SalesFixture.ENDLESS_QUERY));
        }
        for (String sql :
            List.of(
                "SET cohash.max_deadline = '1h'",
                "ALTER ROLE pablo RESET cohash.max_deadline",
                "ALTER ROLE pablo RESET ALL")) {
          assertSqlState("42501", () -> execute(connection, sql));
        }
      } finally {
        execute(admin, "ALTER ROLE pablo RESET ALL");
      }
    }
  }

  private static void awaitRunningCount(int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(queryColumn(admin, "SELECT pid" + RUNNING_SESSIONS))
                    .hasSize(expectedCount));
  }
}
