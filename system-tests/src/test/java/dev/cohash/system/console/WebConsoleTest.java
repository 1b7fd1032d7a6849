package dev.cohash.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Credentials;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogType;

/** The web console in headless Chromium. */
class WebConsoleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static ConsolePage page;
  private static ChromeDriver browser;
  private static Credentials credentials;

  @BeforeAll
  static void logIn() throws IOException, CertificateException, SQLException {
    credentials = new Credentials(directory.resolve("credentials"));
    CredentialsGenerator.createCredentials(credentials, List.of("127.0.0.1"));
    page = new ConsolePage(directory, "--ignore-certificate-errors-spki-list=" + hashServerKey());
    browser = page.getBrowser();
    cluster = SalesFixture.startCluster(directory.resolve("cluster"));
    browser.get(cluster.getHttpUrl());
    page.findElement("#user").sendKeys("admin");
    page.findElement("#password").sendKeys("wrong", Keys.ENTER);
    page.awaitText("#login-error", "password authentication failed");
    page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
    page.awaitText("#current-user", "admin");
    browser.manage().logs().get(LogType.BROWSER); // Discards the report of the refused login.
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    if (browser != null) {
      browser.quit();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void openQueryPage() {
    browser.get(cluster.getHttpUrl());
    page.findElement("#deadline option[value='1min']").click();
  }

  @Test
  void showsAFailureInTheWindowAfterLongResults() {
    String queries = "SELECT * FROM generate_series(1, 500); ".repeat(3);
    browser.executeScript("document.getElementById('sql').style.height = '850px'");

    page.runSql(queries + "INSERT INTO absent VALUES (1)");
    page.awaitText(".error", "absent");
    assertThat(isInWindow(".error")).isTrue();
    page.runSql(queries + "BEGIN; CREATE TABLE uncommitted (id integer)");
    page.awaitText(".outcome", "Rolled back");
    assertThat(isInWindow(".outcome")).isTrue();
    assertThat(page.listTexts(".result")).hasSize(5);
  }

  @Test
  void resetsTheSettingsAtALogout() {
    page.findElement("#sample option[value='5']").click();
    page.findElement("#schema-filter").sendKeys("salary");

    page.findElement("#logout").click();
    page.findElement("#user").clear();
    page.findElement("#user").sendKeys("admin");
    page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
    page.awaitText("#current-user", "admin");

    for (String selector : List.of("#sample", "#deadline", "#schema-filter")) {
      assertThat(page.findElement(selector).getDomProperty("value")).as(selector).isEmpty();
    }
  }

  @Test
  void runsTheNextLoginsQueryAfterALogoutDuringAQuery() {
    page.runSql(
        "SELECT 'confidential'; SELECT sum(a % b) FROM generate_series(1, 90000) a, generate_series(1, 90000) b");
    assertThat(page.findElement("#cancel").isDisplayed()).isTrue();

    page.findElement("#logout").click();
    page.findElement("#user").clear();
    page.findElement("#user").sendKeys("admin");
    page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
    page.awaitText("#current-user", "admin");

    assertThat(browser.getPageSource()).doesNotContain("confidential");
    page.runSql("SELECT 'next'");
    page.awaitText(".result", "next");
  }

  @Test
  void keepsTheNameOfAQueryThatIsOpenedDuringASave() {
    saveQuery("opened", "SELECT 'opened'");
    page.awaitText("#saved-message", "Saved.");
    browser.executeScript(
        """
        const sendRequest = fetch;
        const released = new Promise((resolve) => (window.releaseSave = resolve));
        window.fetch = async (path, options) => {
          await (path.endsWith("save") && released);
          return sendRequest(path, options);
        };""");

    saveQuery("delayed", "SELECT 'delayed'");
    page.findElement("#saved-queries button[title='opened']").click();
    page.awaitText("#saved-message", "Opened");
    browser.executeScript("releaseSave()");
    page.awaitText("#saved-queries", "delayed");
    page.setEditorText("SELECT 'edited'");
    page.findElement("#save").click();
    awaitDialog().accept();
    page.awaitText("#saved-message strong", "opened");
    page.awaitText("#saved-message", "Saved.");

    assertThat(openSavedQuery("delayed")).isEqualTo("SELECT 'delayed'");
    assertThat(openSavedQuery("opened")).isEqualTo("SELECT 'edited'");
  }

  @Test
  void asksBeforeReplacingAQueryThatAnotherTabHasChanged() {
    saveQuery("shared", "SELECT 1");
    page.awaitText("#saved-message", "Saved.");
    browser.executeAsyncScript(
        "import('./api.js').then((api) => api.saveQuery('shared', 'SELECT 2', 'SELECT 1')).then(arguments[0])");

    saveQuery("shared", "SELECT 3");
    assertThat(awaitDialog().getText()).contains("has changed since you opened it");
    awaitDialog().dismiss();
    page.awaitText("#saved-message", "Not saved.");
    assertThat(openSavedQuery("shared")).isEqualTo("SELECT 2");

    browser.navigate().refresh();
    saveQuery("shared", "SELECT 4");
    assertThat(awaitDialog().getText()).contains("Replace the text");
    awaitDialog().accept();
    page.awaitText("#saved-message", "Saved.");
    assertThat(openSavedQuery("shared")).isEqualTo("SELECT 4");
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .allMatch(entry -> entry.getMessage().contains("responded with a status of 409"));
  }

  @Test
  void opensALinkAfterAnExpiredLogin() {
    saveQuery("linked", "SELECT 'linked'");
    page.awaitText("#saved-message", "Saved.");
    String link = String.valueOf(page.findElement("#saved-link").getDomProperty("value"));
    page.setEditorText("SELECT 'draft'");
    browser.executeScript("sessionStorage.setItem('token', 'expired')");

    browser.get(link);
    page.awaitText("#login-error", "expired");
    page.findElement("#user").clear();
    page.findElement("#user").sendKeys("admin");
    page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);

    page.awaitText("#saved-message", "Opened");
    assertThat(page.getEditorText()).isEqualTo("SELECT 'linked'");
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .allMatch(entry -> entry.getMessage().contains("responded with a status of 401"));
  }

  /** The response is that of a save which too few nodes have confirmed. */
  @Test
  void listsAQueryWhoseSaveWasNotConfirmed() {
    browser.executeScript(
        """
        const sendRequest = fetch;
        window.fetch = async (path, options) => {
          const response = await sendRequest(path, options);
          return path.endsWith("save")
            ? Response.json({error: {sqlstate: "08007", message: "load version"}}, {status: 503})
            : response;
        };""");

    saveQuery("unconfirmed", "SELECT 1");

    page.awaitText("#saved-message", "may have been saved");
    page.awaitText("#saved-queries", "unconfirmed");
  }

  private static void saveQuery(String name, String sql) {
    page.setEditorText(sql);
    page.findElement("#save").click();
    Alert prompt = awaitDialog();
    prompt.sendKeys(name);
    prompt.accept();
  }

  private static Alert awaitDialog() {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> browser.switchTo().alert(), Objects::nonNull);
  }

  /** Returns the text of the query {@code name}. */
  private static String openSavedQuery(String name) {
    browser.navigate().refresh();
    page.awaitText("#saved-queries", name);
    page.findElement("#saved-queries button[title='%s']".formatted(name)).click();
    page.awaitText("#saved-message", "Opened");
    return page.getEditorText();
  }

  private static boolean isInWindow(String selector) {
    return (Boolean)
        browser.executeScript(
            "const box = arguments[0].getBoundingClientRect(); return box.top >= 0 && box.bottom < innerHeight + 1",
            page.findElement(selector));
  }

  @AfterEach
  void checkForScriptErrorsAndPolicyViolations() {
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .allMatch(entry -> entry.getMessage().contains("responded with a status of 400"));
  }

  @Test
  void showsAnEstimateExportsItAndRunsItAgainExactly() throws IOException {
    page.findElement("#sample option[value='25']").click();
    page.runSql(SalesFixture.REVENUE_QUERY);

    page.awaitText(".banner", "Approximate");
    assertThat(page.findElement(".banner").getText()).contains("50 of 200 partitions");
    assertThat(page.listTexts("#results td.numeric"))
        .hasSize(2)
        .allMatch(text -> text.matches("[\\d,]+ (± [\\d,]+|\\([\\d,]+ to [\\d,]+\\))"));
    assertThat(page.listTexts(".chart .error-bar")).hasSize(2);
    List<String> lines = page.exportCsv("approximate-result.csv");
    assertThat(lines.get(0)).contains("\"revenue_low\",\"revenue_high\",\"_answer\",\"_status\"");
    assertThat(lines.get(1))
        .matches("\"north\"(,[\\d.]+){3},\"approximate\",\"present\",\".\",50,200,1,25");

    page.findElement(".run-exactly").click();

    page.awaitText(".banner", "Exact");
    assertThat(page.listTexts("#results td.numeric"))
        .containsExactly("2,001,000.00", "2,000,000.00");
    assertThat(page.listTexts(".chart .bar")).hasSize(2);
    assertThat(page.listTexts(".chart .error-bar")).isEmpty();
    assertThat(page.exportCsv("exact-result.csv").get(1))
        .isEqualTo("\"north\",2001000.00,\"exact\",\"present\",\"false\",200,200,1,100");
  }

  @Test
  void logsInQueriesAndExportsOverHttps() throws IOException {
    try (TestCluster tlsCluster =
        TestCluster.start(
            directory.resolve("tls-cluster"),
            2,
            4,
            credentials.createChannelSecurity(),
            credentials.createServerContext().orElseThrow())) {
      browser.get(tlsCluster.getHttpUrl().replace("http:", "https:"));
      page.findElement("#user").sendKeys("admin");
      page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
      page.awaitText("#current-user", "admin");
      page.findElement("#deadline option[value='1min']").click();
      page.runSql("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 1000) n");
      page.awaitText("#results", "Finished");
      page.runSql("SET cohash.sample_percent = 75; SELECT sum(n) FROM numbers WHERE n % 3 = 0");
      page.awaitText(".banner.warning", "3 of 4 partitions");
      assertThat(page.exportCsv("approximate-result.csv").get(1))
          .contains("\"approximate\"", ",3,4,");

      page.findElement("#cluster-tab").click();
      page.awaitText("#summary", "Answers are exact");
      browser.get("about:blank"); // Ends the page's requests before the cluster stops.
    }
  }

  @Test
  void marksUncertainAndPossiblyMissingRows() {
    page.findElement("#sample option[value='25']").click();
    // Each of the 80 groups is at the threshold, so estimates fall on both sides of it.
    page.runSql("SELECT id % 80 AS bucket, count(*) FROM sales GROUP BY 1 HAVING count(*) >= 50");

    page.awaitText(".banner", "Approximate");
    assertThat(page.listTexts("#results .badge")).contains("uncertain", "possibly missing");
    assertThat(page.listTexts(".possibly_missing td.numeric:nth-child(2)")).noneMatch("0"::equals);
  }

  @Test
  void keepsTheStatusOfAWideRowInView() {
    page.findElement("#sample option[value='25']").click();
    page.runSql(
        "SELECT id %% 80 AS bucket%s FROM sales GROUP BY 1 HAVING count(*) >= 50"
            .formatted(", sum(amount)".repeat(20)));
    page.awaitText(".banner", "Approximate");

    Rectangle badge = page.findElement("#results .badge").getRect();
    int windowWidth = browser.manage().window().getSize().getWidth();
    assertThat(page.findElement("#results table").getRect().getWidth()).isGreaterThan(windowWidth);
    assertThat(badge.getX() + badge.getWidth()).isLessThan(windowWidth);
  }

  @Test
  void chartsAPossiblyMissingRowInWordsAndNotAsZero() {
    page.findElement("#sample option[value='25']").click();
    page.runSql("SELECT id % 40 AS bucket, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 5");

    page.awaitText(".banner", "Approximate");
    assertThat(page.listTexts(".chart .possibly_missing .no-value"))
        .isNotEmpty()
        .hasSameSizeAs(page.listTexts("tr.possibly_missing"))
        .allMatch(text -> text.startsWith("possibly missing, "));
    assertThat(page.listTexts(".chart .possibly_missing .bar")).isEmpty();
  }

  @Test
  void chartsATimeSeriesAndKeepsItWhenRunExactly() {
    page.runSql(
        "SET cohash.sample_percent = 75; SELECT date '2024-01-01' + (id % 33)::int * 7 AS week,"
            + " id / 33 % 3 AS segment, count(*), sum(amount) AS revenue FROM sales GROUP BY 1, 2");
    page.awaitText(".banner.warning", "Approximate");
    page.findElement(".chart option:last-child").click();

    assertThat(page.listTexts(".chart .legend span")).containsExactly("0", "1", "2");
    assertThat(page.listTexts(".chart .time")).startsWith("2024-01-01");
    assertThat(page.listTexts(".chart .series .error-bar")).hasSizeGreaterThanOrEqualTo(99);

    page.findElement(".run-exactly").click();

    page.awaitText(".banner.good", "Exact");
    assertThat(page.findElement(".chart option:checked").getText()).isEqualTo("revenue");
    assertThat(page.listTexts(".chart .legend span")).containsExactly("0", "1", "2");
    assertThat(page.listTexts(".chart circle")).hasSize(99);
  }

  @Test
  void runsAStatementOnceForADoubleClick() {
    page.setEditorText("");
    page.pressEditorKeys("SELECT 1");
    page.findElement("#run").click();
    page.awaitText("#results", "Finished");

    // The second click of a double click, after the first run has finished.
    Object isRunning =
        browser.executeScript(
            "arguments[0].dispatchEvent(new MouseEvent('click', {detail: 2})); return arguments[0].disabled",
            page.findElement("#run"));

    assertThat(isRunning).isEqualTo(false);
  }

  @Test
  void cancelsTheRunningQueryOnAReload() throws SQLException {
    page.findElement("#deadline option[value='10min']").click();
    page.runSql(SalesFixture.ENDLESS_QUERY);
    try (Connection connection = cluster.openConnection()) {
      await().atMost(TIMEOUT).until(() -> SalesFixture.hasRunningQuery(connection));

      browser.navigate().refresh();

      await().atMost(TIMEOUT).until(() -> !SalesFixture.hasRunningQuery(connection));
    }
  }

  @Test
  void storesNoPasswordAndLosesNoDraft() {
    page.runSql("SELECT 'earlier'");
    page.awaitText("#results td", "earlier");
    page.runSql("CREATE ROLE maria PASSWORD 'secret'");
    page.awaitText(".banner", "CREATE ROLE");
    assertThat((String) browser.executeScript("return JSON.stringify(sessionStorage)"))
        .doesNotContain("secret");

    page.setEditorText("");
    page.pressEditorKeys("SELECT 'draft'");
    page.findElement("#history option:nth-child(2)").click();

    assertThat(page.getEditorText()).isEqualTo("SELECT 'earlier'");
    assertThat(page.findElement("#history").getText()).contains("SELECT 'draft'");
  }

  @Test
  void reportsACoordinatorThatStopsResponding() {
    page.findElement("#cluster-tab").click();
    page.awaitText("#summary", "Answers are exact");

    browser.executeCdpCommand("Fetch.enable", Map.of()); // Pauses every request.
    try {
      refreshClusterPage();
      page.awaitText("#summary", "The state of the cluster is unknown");
      assertThat(page.listTexts("#cluster-page .good")).isEmpty();
    } finally {
      browser.executeCdpCommand("Fetch.disable", Map.of());
    }
  }

  @Test
  void keepsValuesAsTextOnThePageAndInTheExport() throws IOException {
    page.runSql("SELECT '<b>x</b>' AS \"<i>y</i>\", '=1+1' AS \"@a\", -5 AS n, ' -1+1' AS m");

    page.awaitText("#results td", "<b>x</b>");
    assertThat(page.listTexts("#results b, #results i")).isEmpty();
    assertThat(page.exportCsv("query-result.csv"))
        .containsExactly(
            "\uFEFF\"<i>y</i>\",\"'@a\",\"n\",\"m\"", "\"<b>x</b>\",\"'=1+1\",-5,\"' -1+1\"");
  }

  @Test
  void showsAnErrorWithItsState() {
    page.runSql("SELECT * FROM absent");

    page.awaitText(".error", "42P01");
  }

  @Test
  void insertsAColumnFromTheSchemaBrowser() {
    page.awaitText("#schema", "sales");
    page.setEditorText("");
    page.findElement("#schema-filter").sendKeys("sales.amo");
    page.findElement("#schema button").click();

    assertThat(page.getEditorText()).isEqualTo("amount");
  }

  @Test
  void showsPartitionHealthLoadsAndSlowQueries() {
    page.runSql("SELECT max(amount) AS largest FROM sales");
    page.awaitText(".banner", "Exact");
    cluster.stopNode(1);
    try {
      page.findElement("#cluster-tab").click();

      page.awaitText(".tiles", "1 of 2");
      assertThat(page.findElement("#summary").getText())
          .contains("Answers are exact", "Unreachable: node 1 (");
      assertThat(page.listTexts("#summary .good")).isEmpty();
      assertThat(browser.findElements(By.cssSelector(".partition-map .warning"))).hasSize(200);
      page.awaitText("#loads", "first-sales");
      page.awaitText("#slow-queries", "AS largest");

      cluster.stopNode(0);
      try {
        refreshClusterPage();
        page.awaitText("#summary", "Queries are refused");
      } finally {
        cluster.startNode(0);
      }
    } finally {
      cluster.startNode(1);
      cluster.awaitReplication();
    }
  }

  @Test
  void reportsApproximateAnswersWhileAPairOfNodesIsDown() throws IOException {
    try (TestCluster fourNodes = TestCluster.start(directory.resolve("four-nodes"), 4, 8)) {
      fourNodes.stopNode(0);
      fourNodes.stopNode(1);
      browser.get(fourNodes.getHttpUrl());
      page.findElement("#user").sendKeys("admin");
      page.findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
      page.awaitText("#current-user", "admin");
      page.findElement("#cluster-tab").click();

      page.awaitText(".tiles", "2 of 4");
      assertThat(page.findElement("#summary").getText())
          .contains("Answers are approximate", "4 of 8 partitions", "Unreachable: node 0 (");
      browser.get("about:blank"); // Ends the page's requests before the cluster stops.
    }
  }

  /** Returns the hash by which Chromium trusts the server's certificate, and no other. */
  private static String hashServerKey() throws IOException, CertificateException {
    try (InputStream input =
        Files.newInputStream(credentials.getCertificateFile(Credentials.SERVER_NAME))) {
      byte[] key =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(input)
              .getPublicKey()
              .getEncoded();
      return Base64.getEncoder().encodeToString(Hashing.sha256().hashBytes(key).asBytes());
    }
  }

  /** Saves the wait for the next periodic refresh. */
  private static void refreshClusterPage() {
    browser.executeScript("document.dispatchEvent(new Event('visibilitychange'))");
  }
}
