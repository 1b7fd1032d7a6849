package dev.cohash.system.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the HTTP API reports of a request's writes, and how it treats a resend. */
class HttpOutcomeTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(directory, 2, 4);
    runSql("CREATE TABLE events (n integer)", "setup");
    runSql("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 1000) n", "numbers");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "'%1$s; SELECT 1', committed -",
    "'%1$s; SELECT 1 / 0', rolled_back",
    "'%1$s; COMMIT; CREATE VIEW v AS SELECT 1; SELECT 1 / 0', committed - rolled_back",
    "'BEGIN; %1$s; ROLLBACK; %1$s', - rolled_back - committed",
    "'BEGIN; %1$s', - rolled_back",
    "'BEGIN; SAVEPOINT s; %1$s; ROLLBACK TO s; %1$s; COMMIT', - - rolled_back - committed -",
    "'SET LOCAL cohash.check_only = on; %1$s', - rolled_back",
    "'CREATE TEMP TABLE t (n integer); INSERT INTO t VALUES (1)', - -",
    "'BEGIN; SET LOCAL cohash.batch_id = first; %1$s; COMMIT', - - committed -",
    "'SET LOCAL cohash.batch_id = latest; %1$s; SELECT 1', - committed -",
    "'PURGE DELETED ROWS', committed"
  })
  void reportsTheOutcomeOfEachStatement(String script, String statuses) {
    JsonNode response = runSql(script.formatted("INSERT INTO events VALUES (0)"), "outcome");

    assertThat(response.get("results").values())
        .map(result -> result.get("write_status").stringValueOpt().orElse("-"))
        .containsExactly(statuses.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"1, SELECT 1", "2, SELECT 1 / 0", "3, 'SELECT * FROM generate_series(1, 1000)'"})
  void answersAResendWithoutWritingAgain(int key, String query) {
    String sql = "INSERT INTO events VALUES (%d); COMMIT; %s".formatted(key, query);
    JsonNode first = runSql(sql, "resend-" + key);

    JsonNode second = runSql(sql, "resend-" + key);

    assertThat(first.get("repeated").asBoolean()).isFalse();
    assertThat(second.get("repeated").asBoolean()).isTrue();
    assertThat(second.get("error")).isEqualTo(first.get("error"));
    assertThat(second.at("/writes/committed").asInt()).isEqualTo(1);
    assertThat(countEvents(key)).isEqualTo("1");
    runSql(sql, "other-" + key);
    assertThat(countEvents(key)).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({
    "1, '%s', exact null",
    "2, '%s; SELECT 1 / 0', rolled_back null",
    "3, 'INSERT INTO keyed_3 VALUES (1); %s', failed 23505",
    "4, 'BEGIN; INSERT INTO keyed_4 VALUES (1); %s; COMMIT', failed 23505",
    "5, 'BEGIN; SAVEPOINT s; %s; ROLLBACK TO s; INSERT INTO keyed_5 VALUES (1); COMMIT', rolled_back null"
  })
  void listsTheOutcomeOfAWriteInTheHistory(int index, String script, String expectedOutcome) {
    String insert = "INSERT INTO keyed_%d SELECT n FROM numbers".formatted(index);
    runSql("CREATE TABLE keyed_%d (n bigint PRIMARY KEY)".formatted(index), "keyed");

    runSql(script.formatted(insert), "history");

    for (String view : List.of("query_history", "queries")) {
      JsonNode response =
          runSql(
              "SELECT state || ' ' || coalesce(sqlstate, 'null') FROM cohash.%s WHERE query = '%s'"
                  .formatted(view, insert),
              "view");
      assertThat(response.at("/results/0/rows").values())
          .map(row -> row.get(0).asString())
          .containsExactly(expectedOutcome);
    }
  }

  @Test
  void namesTheRowOfAnInsertAndNoLineOfTheScript() {
    JsonNode response =
        runSql(
            "CREATE TABLE codes (n integer PRIMARY KEY); INSERT INTO codes VALUES (1);\n\nINSERT INTO codes VALUES (2), (1)",
            "codes");

    assertThat(response.at("/error/message").asString())
        .contains("row 2, column")
        .doesNotContain("line");
  }

  @Test
  void runsAResendOfARequestThatStoredNothing() {
    String sql = "INSERT INTO events VALUES (4); SELECT * FROM later";
    runSql(sql, "retry");
    runSql("CREATE TABLE later (n integer)", "create");

    runSql(sql, "retry");

    assertThat(countEvents(4)).isEqualTo("1");
  }

  @Test
  void cancelsARequestThatArrivesAfterItsCancellation() {
    postJson("cancel", Map.of("request_id", "late"));

    assertThat(runSql("INSERT INTO events VALUES (5)", "late").at("/error/sqlstate").asString())
        .isEqualTo("57014");
    assertThat(countEvents(5)).isEqualTo("0");
  }

  @Test
  void returnsASmallResultAfterOneThatFillsTheResponse() {
    JsonNode response =
        runSql(
            "SELECT repeat('x', 1000) FROM generate_series(1, 9000); SELECT * FROM generate_series(1, 7)",
            "large");

    assertThat(response.at("/results/0/truncated").asBoolean()).isTrue();
    assertThat(response.at("/results/1/rows").size()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"warning, best_effort", "error, explicit"})
  void labelsAnAnswerWhoseNoticeIsHidden(String minimumSeverity, String answerMode) {
    JsonNode results =
        runSql(
                """
                SET client_min_messages = %s; SET cohash.answer_mode = %s; SET cohash.sample_percent = 50;
                SELECT sum(n %% 7), cohash_answer() FROM numbers; SELECT 1"""
                    .formatted(minimumSeverity, answerMode),
                "hidden-notice")
            .get("results");

    assertThat(results.at("/3/label/answer").asString()).isEqualTo("approximate");
    assertThat(results.at("/3/label/partitions_included").asInt()).isEqualTo(2);
    assertThat(results.at("/3/notices").size()).isZero();
    assertThat(results.at("/4/label").isNull()).isTrue();
  }

  private static String countEvents(int key) {
    return runSql("SELECT count(*) FROM events WHERE n = " + key, "count")
        .at("/results/0/rows/0/0")
        .asString();
  }

  private static JsonNode runSql(String sql, String requestId) {
    return postJson(
        "sql",
        Map.of("sql", sql, "request_id", requestId, "settings", Map.of("cohash.deadline", "2min")));
  }

  private static JsonNode postJson(String endpoint, Map<String, ?> body) {
    String credentials =
        Base64.getEncoder().encodeToString(("admin:" + TestCluster.PASSWORD).getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getHttpUrl() + "/api/v1/" + endpoint))
            .headers("Authorization", "Basic " + credentials, "Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(MAPPER.writeValueAsString(body)))
            .build();
    return MAPPER.readTree(
        CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
  }
}
