package dev.cohash.system.console;

import static dev.cohash.system.Sql.execute;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpWithoutQuorumTest {
  /** Both deadlines are shorter than a login's longest wait for a quorum. */
  @Test
  void authenticationLeavesTimeForTheQuery(@TempDir Path directory) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(directory, new ClusterSpec(2, 4, 3));
        Connection admin = cluster.openConnection(0)) {
      execute(admin, "CREATE ROLE maria PASSWORD 'test'; CREATE ROLE pablo PASSWORD 'test'");
      execute(admin, "ALTER ROLE pablo SET cohash.deadline = '990ms'");
      cluster.killProcesses("coordinator-1", "coordinator-2");

      assertThat(runQuery(cluster, "maria", "{\"cohash.deadline\": \"990ms\"}"))
          .contains("\"rows\":[[\"42\"]]");
      assertThat(runQuery(cluster, "pablo", "{}")).contains("\"rows\":[[\"42\"]]");
      assertThat(runQuery(cluster, "maria", "{\"cohash.deadline\": \"invalid\"}"))
          .contains("\"sqlstate\":\"22023\"");
      assertThat(runQuery(cluster, "unknown", "{\"cohash.deadline\": \"invalid\"}"))
          .contains("\"sqlstate\":\"28P01\"");
    }
  }

  private static String runQuery(ProcessCluster cluster, String user, String settings)
      throws IOException, InterruptedException {
    String url = cluster.processes().getProcesses().getFirst().httpUrl() + "/api/v1/sql";
    String credentials = Base64.getEncoder().encodeToString((user + ":test").getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .headers("Authorization", "Basic " + credentials, "Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"sql\": \"SELECT 42\", \"settings\": %s}".formatted(settings)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
