package dev.cohash.system.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Credentials;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class HttpApiTest {
  private static final String ADMIN = encodeCredentials("admin", TestCluster.PASSWORD);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = SalesFixture.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void returnsLabelColumnsAndRowsWithParameters() {
    JsonNode result =
        runSql(
                Map.of(
                    "sql",
                    "SELECT id, amount FROM sales WHERE id <= $1 AND region <> $2 ORDER BY id",
                    "parameters",
                    List.of(3, "'; --"),
                    "row_limit",
                    2,
                    "settings",
                    Map.of("cohash.answer_mode", "exact", "cohash.deadline", "2min")))
            .at("/results/0");

    assertThat(result.at("/label/answer").asString()).isEqualTo("exact");
    assertThat(result.at("/label/partitions_included").asInt()).isEqualTo(200);
    assertThat(result.at("/columns/1/type").asString()).isEqualTo("numeric(10,2)");
    assertThat(result.get("rows")).hasToString("[[\"1\",\"0.50\"],[\"2\",\"1.00\"]]");
    assertThat(result.get("row_count").asInt()).isEqualTo(3);
    assertThat(result.get("truncated").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO sales VALUES (0, 'x', 1); SELECT 1 / 0",
        "BEGIN; INSERT INTO sales VALUES (0, 'x', 1)"
      })
  void discardsTheRowsOfARequestThatDoesNotCommit(String sql) throws SQLException {
    HttpResponse<String> response = postJson("sql", ADMIN, Map.of("sql", sql));

    assertThat(response.statusCode()).isEqualTo(400);
    try (Connection connection = cluster.openConnection()) {
      assertThat(Sql.queryRows(connection, "SELECT * FROM sales WHERE id = 0")).isEmpty();
    }
  }

  @Test
  void readsParametersByDateStyle() {
    JsonNode result =
        runSql(
            Map.of(
                "sql",
                "SET DateStyle = DMY; SELECT $1::date",
                "parameters",
                List.of("01/02/2024")));

    assertThat(result.at("/results/1/rows/0/0").asString()).isEqualTo("2024-02-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"sql\": \"SELECT 'a\\ud800'\"}",
        "{\"sql\": \"SELECT $1\", \"parameters\": [\"\\udc00\"]}"
      })
  void rejectsUnpairedSurrogate(String body) {
    HttpResponse<String> response = postText("sql", ADMIN, "application/json", body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("22021");
  }

  @Test
  void countsAuthenticationTowardTheDeadline() {
    runSql(Map.of("sql", "CREATE ROLE throttled PASSWORD 'correct password'"));
    Map<String, ?> body =
        Map.of("sql", "SELECT sum(id % 7) FROM sales", "settings", Map.of("cohash.deadline", "1s"));
    HttpRequest invalidRequest =
        createRequest("/metrics")
            .header("Authorization", encodeCredentials("throttled", "invalid"))
            .build();
    CountDownLatch firstDelayedFailure = new CountDownLatch(6);
    // The next login waits for the 7 failures that follow the sixth, a second for each.
    for (int attemptIndex = 0; attemptIndex < 13; attemptIndex++) {
      var _ =
          CLIENT
              .sendAsync(invalidRequest, HttpResponse.BodyHandlers.discarding())
              .whenComplete((_, _) -> firstDelayedFailure.countDown());
    }
    Uninterruptibles.awaitUninterruptibly(firstDelayedFailure);

    assertThat(postJson("sql", encodeCredentials("throttled", "correct password"), body).body())
        .contains("53000", "would delay user");
  }

  @Test
  void requiresAPasswordOrALiveToken() {
    Map<String, String> body = Map.of("sql", "SELECT 1");
    String token = createToken(ADMIN);

    assertThat(postJson("sql", token, body).statusCode()).isEqualTo(200);
    postJson("logout", token, Map.of());
    for (String authorization :
        List.of(
            token,
            "None",
            "Basic %",
            encodeCredentials("admin", ""),
            encodeCredentials("nobody", "x"))) {
      HttpResponse<String> response = postJson("sql", authorization, body);
      assertThat(response.statusCode()).as(authorization).isEqualTo(401);
      assertThat(response.headers().allValues("WWW-Authenticate")).containsExactly("Bearer");
    }
    assertThat(sendRequest(createRequest("/metrics")).statusCode()).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{",
        "{}",
        "{\"query\": \"SELECT 1\"}",
        "{\"sql\": \"SELECT $1\"}",
        "{\"sql\": \"SELECT 1\", \"row_limit\": 0}",
        "{\"sql\": \"SELECT 1\", \"settings\": {\"user\": \"other\"}}",
        "{\"sql\": \"SELECT 1\", \"settings\": {\"cohash.deadline\": \"soon\"}}",
        "{\"sql\": \"COPY sales FROM STDIN\"}"
      })
  void refusesAnInvalidBody(String body) {
    HttpResponse<String> response = postText("sql", ADMIN, "application/json", body);

    assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    assertThat(MAPPER.readTree(response.body()).at("/error/sqlstate").asString()).hasSize(5);
  }

  @Test
  void refusesOtherContentTypesMethodsPathsAndSizes() {
    assertThat(postText("sql", ADMIN, "text/plain", "{\"sql\": \"SELECT 1\"}").statusCode())
        .isEqualTo(415);
    assertThat(postText("sql", ADMIN, "application/json", " ".repeat((1 << 20) + 1)).statusCode())
        .isEqualTo(413);
    assertThat(sendRequest(createRequest("/api/v1/sql")).statusCode()).isEqualTo(405);
    assertThat(sendRequest(createRequest("/ConsoleServer.class")).statusCode()).isEqualTo(404);
  }

  @Test
  void refusesAnotherHostName() throws IOException {
    URI url = URI.create(cluster.getHttpUrl());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET / HTTP/1.1\r\nHost: other.invalid\r\nConnection: close\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 421");
    }
  }

  @Test
  void cancelsARunningRequest() throws SQLException {
    Map<String, Object> body =
        Map.of(
            "sql",
            SalesFixture.ENDLESS_QUERY,
            "request_id",
            "r1",
            "settings",
            Map.of("cohash.deadline", "2min"));
    CompletableFuture<JsonNode> response = CompletableFuture.supplyAsync(() -> runSql(body));
    try (Connection connection = cluster.openConnection()) {
      await().atMost(TIMEOUT).until(() -> SalesFixture.hasRunningQuery(connection));
    }

    assertThat(postJson("cancel", ADMIN, Map.of("request_id", "r1")).body())
        .isEqualTo("{\"cancelled\":true}");
    assertThat(response.join().at("/error/sqlstate").asString()).isEqualTo("57014");
  }

  @Test
  void reportsQueriesAndBatchesInViewsLogAndMetrics() throws SQLException {
    String sql = "SELECT sum(amount) AS logged FROM sales";
    try (Connection connection = cluster.openConnection()) {
      Sql.execute(connection, "SET cohash.sample_percent = 50; " + sql);
      Sql.assertSqlState(
          "23505", () -> Sql.execute(connection, "INSERT INTO sales VALUES (1, 'x', 1)"));

      assertThat(
              Sql.queryColumn(
                  connection,
                  "SELECT concat_ws(' ', user_name, state, partitions_included, detail) FROM cohash.queries WHERE query = '%s'"
                      .formatted(sql)))
          .containsExactly("admin approximate 100 100 not sampled");
      assertThat(
              Sql.queryColumn(
                  connection,
                  "SELECT concat_ws(' ', batch_id, state, row_count) FROM cohash.batches"))
          .containsExactly("first-sales committed 4000", "failed 1");
    }
    assertThat(sendRequest(createRequest("/metrics").header("Authorization", ADMIN)).body())
        .contains(
            "cohash_query_duration_seconds_count{state=\"approximate\"} 1\n",
            "cohash_loaded_rows_total 4000.0\n",
            "cohash_partitions 200.0\n");
    Path logFile = directory.resolve("coordinator/query-log/queries-0.jsonl");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Files.readAllLines(logFile))
                    .map(line -> MAPPER.readTree(line).get("query").asString())
                    .contains(sql));
  }

  @Test
  void reportsEachNodeInAViewAndInMetrics() throws SQLException {
    // A node that a busy machine delays past the poll's timeout is absent from that poll.
    try (Connection connection = cluster.openConnection()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(
                        Sql.queryColumn(
                            connection,
                            """
            SELECT node_id FROM cohash.node_metrics
            WHERE cpu_seconds > 0 AND heap_used_bytes BETWEEN 1 AND heap_max_bytes
              AND disk_available_bytes BETWEEN 1 AND disk_size_bytes"""))
                    .containsExactly("0", "1");
                assertThat(
                        sendRequest(createRequest("/metrics").header("Authorization", ADMIN))
                            .body())
                    .contains(
                        "cohash_node_current_replicas{node_id=\"1\"} 200.0\n",
                        "cohash_node_disk_available_bytes{node_id=\"0\"}",
                        "cohash_node_cpu_seconds_total{node_id=\"1\"}");
              });
    }
  }

  @Test
  void appliesRolesAndHidesOtherUsersQueries() {
    String query = "SELECT count(*) FROM sales WHERE region = '%s'";
    Map<String, String> settings = Map.of("cohash.deadline", "2min");
    runSql(
        Map.of(
            "sql",
            "CREATE ROLE maria PASSWORD 'pässword:1'; GRANT SELECT ON sales TO maria; "
                + query.formatted("secret"),
            "settings",
            settings));
    String token = createToken(encodeCredentials("maria", "pässword:1"));
    postJson("sql", token, Map.of("sql", query.formatted("own"), "settings", settings));
    Map<String, String> listing = Map.of("sql", "SELECT * FROM cohash.queries");

    assertThat(postJson("sql", token, listing).body())
        .contains("'own'", "\"admin\"")
        .doesNotContain("secret");
    assertThat(postJson("sql", ADMIN, listing).body()).contains("'own'", "'secret'");
    assertThat(postJson("sql", token, Map.of("sql", "DROP TABLE sales")).statusCode())
        .isEqualTo(403);
    runSql(Map.of("sql", "ALTER ROLE maria PASSWORD 'another one'"));
    assertThat(postJson("sql", token, listing).statusCode()).isEqualTo(401);
  }

  @Test
  void speaksOnlyHttpsWithAServerCertificate(@TempDir Path tlsDirectory) throws Exception {
    Credentials credentials = new Credentials(tlsDirectory.resolve("credentials"));
    CredentialsGenerator.createCredentials(credentials, List.of("127.0.0.1"));
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null);
    trustStore.setCertificateEntry(
        "server",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(
                new ByteArrayInputStream(
                    Files.readAllBytes(credentials.directory().resolve("server.crt")))));
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trustStore);
    SSLContext clientContext = SSLContext.getInstance("TLS");
    clientContext.init(null, trust.getTrustManagers(), null);

    try (TestCluster tlsCluster =
            TestCluster.start(
                tlsDirectory,
                2,
                4,
                credentials.createChannelSecurity(),
                credentials.createServerContext().orElseThrow());
        HttpClient client = HttpClient.newBuilder().sslContext(clientContext).build()) {
      String url = tlsCluster.getHttpUrl() + "/health/ready";
      HttpRequest plainRequest = HttpRequest.newBuilder(URI.create(url)).build();
      HttpRequest tlsRequest =
          HttpRequest.newBuilder(URI.create(url.replace("http:", "https:"))).build();

      assertThat(client.send(tlsRequest, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
      assertThatIOException()
          .isThrownBy(() -> client.send(plainRequest, HttpResponse.BodyHandlers.discarding()));
    }
  }

  @Test
  void servesHealthChecksAndThePageWithoutCredentials() {
    assertThat(sendRequest(createRequest("/health/live")).statusCode()).isEqualTo(200);
    assertThat(sendRequest(createRequest("/health/ready")).statusCode()).isEqualTo(200);
    assertThat(
            sendRequest(createRequest("/"))
                .headers()
                .firstValue("Content-Security-Policy")
                .orElseThrow())
        .contains("default-src 'none'")
        .doesNotContain("unsafe");
  }

  private static String createToken(String authorization) {
    return "Bearer "
        + MAPPER
            .readTree(postJson("login", authorization, Map.of()).body())
            .get("token")
            .asString();
  }

  private static JsonNode runSql(Map<String, ?> body) {
    return MAPPER.readTree(postJson("sql", ADMIN, body).body());
  }

  private static HttpResponse<String> postJson(
      String endpoint, String authorization, Map<String, ?> body) {
    return postText(endpoint, authorization, "application/json", MAPPER.writeValueAsString(body));
  }

  private static HttpResponse<String> postText(
      String endpoint, String authorization, String contentType, String body) {
    return sendRequest(
        createRequest("/api/v1/" + endpoint)
            .headers("Authorization", authorization, "Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(cluster.getHttpUrl() + path));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) {
    return CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private static String encodeCredentials(String user, String password) {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }
}
