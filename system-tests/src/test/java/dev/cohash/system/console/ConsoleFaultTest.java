package dev.cohash.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.system.ProcessCluster;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.Sql;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What the console does and says when a statement, a connection or a coordinator fails. */
class ConsoleFaultTest {
  private static final String PASSWORD = "a long passphrase";

  @TempDir static Path directory;
  private static ConsolePage page;
  private static ProcessCluster cluster;
  private static String url;

  @BeforeAll
  static void startProcesses() throws IOException, SQLException {
    page = new ConsolePage(directory);
    cluster = ProcessCluster.start(directory.resolve("cluster"), new ClusterSpec(2, 4, 3));
    url = String.valueOf(cluster.processes().getProcesses().getFirst().httpUrl());
    executeSql(
        """
        CREATE ROLE maria PASSWORD '%s' ACCESS admin;
        ALTER ROLE maria SET cohash.deadline = '1min';
        CREATE TABLE prices (id bigint PRIMARY KEY, price integer);
        INSERT INTO prices VALUES (1, 100), (2, 100)"""
            .formatted(PASSWORD));
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    if (page != null) {
      page.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void logIn() {
    page.logIn(url, "maria", PASSWORD);
  }

  @Test
  void writesOnceWhenTheBrowserResendsARequest() throws IOException, SQLException {
    try (LossyRelay relay = new LossyRelay(URI.create(url))) {
      page.logIn(relay.getUrl(), "maria", PASSWORD);
      relay.dropNextResponse("UPDATE");

      page.runSql("UPDATE prices SET price = price + 10 WHERE id = 1");

      page.awaitText("#results", "UPDATE 1");
      assertThat(relay.getDroppedResponseCount()).isEqualTo(1);
    }
    try (Connection connection = openConnection()) {
      assertThat(Sql.queryColumn(connection, "SELECT price FROM prices WHERE id = 1"))
          .containsExactly("110");
    }
  }

  @Test
  void saysWhichStatementsWereRolledBack() {
    page.runSql(
        "UPDATE prices SET price = 1 WHERE id = 2; COMMIT; TRUNCATE prices; CREATE TABLE copied AS SELECT 1; SELECT * FROM absent");

    page.awaitText(
        ".outcome", "1 statement were committed. The changes of 2 statements were rolled back.");
    assertThat(page.listTexts(".result:has(.badge.bad) strong"))
        .containsExactly("TRUNCATE TABLE", "SELECT 1");
  }

  /** No fault produces 08007 every time, so the response is that of {@code ScriptRunnerTest}. */
  @Test
  void doesNotCallAnUnknownOutcomeARollback() {
    page.getBrowser()
        .executeScript(
            """
            const sendRequest = fetch;
            window.fetch = async (path, options) => options.body?.includes("INSERT")
              ? Response.json({
                  results: [{command: "INSERT 0 1", notices: [], write_status: "unknown"}],
                  error: {sqlstate: "08007", message: "no quorum"},
                  writes: {committed: 0, rolled_back: 0, unknown: 1}}, {status: 503})
              : sendRequest(path, options);""");

    page.runSql("INSERT INTO prices VALUES (3, 1)");

    page.awaitText(".outcome", "1 statement may have committed");
    assertThat(page.findElement("#results").getText()).doesNotContain("rolled back", "discarded");
  }

  @Test
  void releasesThePageBesideAPausedCoordinator() throws IOException, SQLException {
    executeSql("CREATE TABLE sales AS SELECT id FROM generate_series(1, 4000) id");
    page.runSql(SalesFixture.ENDLESS_QUERY);
    try (Connection connection = openConnection()) {
      await().atMost(Duration.ofMinutes(1)).until(() -> SalesFixture.hasRunningQuery(connection));
    }
    cluster.processes().signalProcesses(LocalCluster.Signal.STOP, List.of("coordinator-0"));
    try {
      page.awaitText(".outcome", "may have run");
      assertThat(page.findElement(".error").getText()).contains("did not respond");

      page.runSql("INSERT INTO prices VALUES (4, 1)");
      page.findElement("#cancel").click();
      page.awaitText(".outcome", "did not run");

      page.findElement("#logout").click();
      assertThat(page.findElement("#login").isDisplayed()).isTrue();
      assertThat(page.getBrowser().executeScript("return sessionStorage.getItem('token')"))
          .isNull();
      assertThat(page.getEditorText()).isEmpty();
    } finally {
      cluster.resumeProcesses(List.of("coordinator-0"));
    }
    awaitQuorum();
    try (Connection connection = openConnection()) {
      assertThat(Sql.queryColumn(connection, "SELECT count(*) FROM prices WHERE id = 4"))
          .containsExactly("0");
    }
  }

  @Test
  void reportsALostQuorum() throws IOException {
    List<String> otherIds = List.of("coordinator-1", "coordinator-2");
    cluster.processes().signalProcesses(LocalCluster.Signal.STOP, otherIds);
    try {
      page.findElement("#cluster-tab").click();

      page.awaitText("#summary", "no quorum");
      page.awaitText("#summary", "Unreachable: coordinator 1 (127.0.0.1), coordinator 2");
    } finally {
      cluster.resumeProcesses(otherIds);
    }
    awaitQuorum();
  }

  @Test
  void saysThatAStatementDidNotRunAfterTheLoginExpired() {
    String sql = "SELECT 'password'";
    page.awaitText("#schema", "prices");
    page.getBrowser().executeScript("sessionStorage.setItem('token', 'expired')");

    page.runSql(sql);

    page.awaitText("#login-error", "Your login has expired. The statements did not run.");
    page.findElement("#password").sendKeys(PASSWORD, Keys.ENTER);
    page.awaitText("#current-user", "maria");
    assertThat(page.getEditorText()).isEqualTo(sql);
  }

  private static void awaitQuorum() {
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> executeSql("UPDATE prices SET price = 1 WHERE id = 2"));
  }

  private static Connection openConnection() throws IOException, SQLException {
    Connection connection = cluster.openConnection(0);
    Sql.execute(connection, "SET cohash.deadline = '1min'");
    return connection;
  }

  private static void executeSql(String sql) throws IOException, SQLException {
    try (Connection connection = openConnection()) {
      Sql.execute(connection, sql);
    }
  }
}
