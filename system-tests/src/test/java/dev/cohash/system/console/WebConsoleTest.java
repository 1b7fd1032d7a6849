package dev.cohash.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Credentials;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.File;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** The web console in headless Chromium. */
class WebConsoleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static ChromeDriver browser;
  private static Credentials credentials;

  @BeforeAll
  static void logIn() throws IOException, CertificateException, SQLException {
    credentials = new Credentials(directory.resolve("credentials"));
    CredentialsGenerator.createCredentials(credentials, List.of("127.0.0.1"));
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1440,900",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--ignore-certificate-errors-spki-list=" + hashServerKey())
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", directory.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
    cluster = SalesFixture.startCluster(directory.resolve("cluster"));
    browser.get(cluster.getHttpUrl());
    findElement("#user").sendKeys("admin");
    findElement("#password").sendKeys("wrong", Keys.ENTER);
    awaitText("#login-error", "password authentication failed");
    findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
    awaitText("#current-user", "admin");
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
    findElement("#deadline option[value='1min']").click();
  }

  @AfterEach
  void checkForScriptErrorsAndPolicyViolations() {
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .allMatch(entry -> entry.getMessage().contains("responded with a status of 400"));
  }

  @Test
  void showsAnEstimateExportsItAndRunsItAgainExactly() throws IOException {
    findElement("#sample option[value='25']").click();
    runSql(SalesFixture.REVENUE_QUERY);

    awaitText(".banner", "Approximate");
    assertThat(findElement(".banner").getText()).contains("50 of 200 partitions");
    assertThat(listTexts("#results td.numeric"))
        .hasSize(2)
        .allMatch(text -> text.matches("[\\d,]+ (± [\\d,]+|\\([\\d,]+ to [\\d,]+\\))"));
    assertThat(listTexts(".chart .error-bar")).hasSize(2);
    List<String> lines = exportCsv("approximate-result.csv");
    assertThat(lines.get(0)).contains("\"revenue_low\",\"revenue_high\",\"_answer\",\"_status\"");
    assertThat(lines.get(1))
        .matches("\"north\"(,[\\d.]+){3},\"approximate\",\"present\",\".\",50,200,1,25");

    findElement(".run-exactly").click();

    awaitText(".banner", "Exact");
    assertThat(listTexts("#results td.numeric")).containsExactly("2,001,000.00", "2,000,000.00");
    assertThat(listTexts(".chart .bar")).hasSize(2);
    assertThat(listTexts(".chart .error-bar")).isEmpty();
    assertThat(exportCsv("exact-result.csv").get(1))
        .isEqualTo("\"north\",2001000.00,\"exact\",\"false\",200,200,1,100");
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
      findElement("#user").sendKeys("admin");
      findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
      awaitText("#current-user", "admin");
      findElement("#deadline option[value='1min']").click();
      runSql("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 1000) n");
      awaitText("#results", "Finished");
      runSql("SET cohash.sample_percent = 75; SELECT sum(n) FROM numbers WHERE n % 3 = 0");
      awaitText(".banner.warning", "3 of 4 partitions");
      assertThat(exportCsv("approximate-result.csv").get(1)).contains("\"approximate\"", ",3,4,");

      findElement("#cluster-tab").click();
      awaitText("#summary", "Answers are exact");
      browser.get("about:blank"); // Ends the page's requests before the cluster stops.
    }
  }

  @Test
  void marksUncertainAndPossiblyMissingRows() {
    findElement("#sample option[value='25']").click();
    // Each of the 80 groups is at the threshold, so estimates fall on both sides of it.
    runSql("SELECT id % 80 AS bucket, count(*) FROM sales GROUP BY 1 HAVING count(*) >= 50");

    awaitText(".banner", "Approximate");
    assertThat(listTexts("#results .badge")).contains("uncertain", "possibly missing");
    assertThat(listTexts(".possibly_missing td.numeric:nth-child(2)")).noneMatch("0"::equals);
  }

  @Test
  void keepsTheStatusOfAWideRowInView() {
    findElement("#sample option[value='25']").click();
    runSql(
        "SELECT id %% 80 AS bucket%s FROM sales GROUP BY 1 HAVING count(*) >= 50"
            .formatted(", sum(amount)".repeat(20)));
    awaitText(".banner", "Approximate");

    Rectangle badge = findElement("#results .badge").getRect();
    int windowWidth = browser.manage().window().getSize().getWidth();
    assertThat(findElement("#results table").getRect().getWidth()).isGreaterThan(windowWidth);
    assertThat(badge.getX() + badge.getWidth()).isLessThan(windowWidth);
  }

  @Test
  void chartsAPossiblyMissingRowInWordsAndNotAsZero() {
    findElement("#sample option[value='25']").click();
    runSql("SELECT id % 40 AS bucket, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 5");

    awaitText(".banner", "Approximate");
    assertThat(listTexts(".chart .possibly_missing .no-value"))
        .isNotEmpty()
        .hasSameSizeAs(listTexts("tr.possibly_missing"))
        .allMatch(text -> text.startsWith("possibly missing, "));
    assertThat(listTexts(".chart .possibly_missing .bar")).isEmpty();
  }

  @Test
  void chartsATimeSeriesAndKeepsItWhenRunExactly() {
    runSql(
        "SET cohash.sample_percent = 75; SELECT date '2024-01-01' + (id % 33)::int * 7 AS week,"
            + " id / 33 % 3 AS segment, count(*), sum(amount) AS revenue FROM sales GROUP BY 1, 2");
    awaitText(".banner.warning", "Approximate");
    findElement(".chart option:last-child").click();

    assertThat(listTexts(".chart .legend span")).containsExactly("0", "1", "2");
    assertThat(listTexts(".chart .time")).startsWith("2024-01-01");
    assertThat(listTexts(".chart .series .error-bar")).hasSizeGreaterThanOrEqualTo(99);

    findElement(".run-exactly").click();

    awaitText(".banner.good", "Exact");
    assertThat(findElement(".chart option:checked").getText()).isEqualTo("revenue");
    assertThat(listTexts(".chart .legend span")).containsExactly("0", "1", "2");
    assertThat(listTexts(".chart circle")).hasSize(99);
  }

  @Test
  void runsAStatementOnceForADoubleClick() {
    findElement("#sql").clear();
    findElement("#sql").sendKeys("SELECT 1");
    findElement("#run").click();
    awaitText("#results", "Finished");

    // The second click of a double click, after the first run has finished.
    Object isRunning =
        browser.executeScript(
            "arguments[0].dispatchEvent(new MouseEvent('click', {detail: 2})); return arguments[0].disabled",
            findElement("#run"));

    assertThat(isRunning).isEqualTo(false);
  }

  @Test
  void cancelsTheRunningQueryOnAReload() throws SQLException {
    findElement("#deadline option[value='10min']").click();
    runSql(SalesFixture.ENDLESS_QUERY);
    try (Connection connection = cluster.openConnection()) {
      await().atMost(TIMEOUT).until(() -> SalesFixture.hasRunningQuery(connection));

      browser.navigate().refresh();

      await().atMost(TIMEOUT).until(() -> !SalesFixture.hasRunningQuery(connection));
    }
  }

  @Test
  void storesNoPasswordAndLosesNoDraft() {
    runSql("SELECT 'earlier'");
    awaitText("#results td", "earlier");
    runSql("CREATE ROLE maria PASSWORD 'secret'");
    awaitText(".banner", "CREATE ROLE");
    assertThat((String) browser.executeScript("return JSON.stringify(sessionStorage)"))
        .doesNotContain("secret");

    findElement("#sql").clear();
    findElement("#sql").sendKeys("SELECT 'draft'");
    findElement("#history option:nth-child(2)").click();

    assertThat(findElement("#sql").getDomProperty("value")).isEqualTo("SELECT 'earlier'");
    assertThat(findElement("#history").getText()).contains("SELECT 'draft'");
  }

  @Test
  void reportsACoordinatorThatStopsResponding() {
    findElement("#cluster-tab").click();
    awaitText("#summary", "Answers are exact");

    browser.executeCdpCommand("Fetch.enable", Map.of()); // Pauses every request.
    try {
      refreshClusterPage();
      awaitText("#summary", "The state of the cluster is unknown");
      assertThat(listTexts("#cluster-page .good")).isEmpty();
    } finally {
      browser.executeCdpCommand("Fetch.disable", Map.of());
    }
  }

  @Test
  void keepsValuesAsTextOnThePageAndInTheExport() throws IOException {
    runSql("SELECT '<b>x</b>' AS \"<i>y</i>\", '=1+1' AS \"@a\", -5 AS n, ' -1+1' AS m");

    awaitText("#results td", "<b>x</b>");
    assertThat(listTexts("#results b, #results i")).isEmpty();
    assertThat(exportCsv("query-result.csv"))
        .containsExactly(
            "\uFEFF\"<i>y</i>\",\"'@a\",\"n\",\"m\"", "\"<b>x</b>\",\"'=1+1\",-5,\"' -1+1\"");
  }

  @Test
  void showsAnErrorWithItsState() {
    runSql("SELECT * FROM absent");

    awaitText(".error", "42P01");
  }

  @Test
  void insertsAColumnFromTheSchemaBrowser() {
    awaitText("#schema", "sales");
    findElement("#sql").clear();
    findElement("#schema-filter").sendKeys("sales.amo");
    findElement("#schema button").click();

    assertThat(findElement("#sql").getDomProperty("value")).isEqualTo("amount");
  }

  @Test
  void showsPartitionHealthLoadsAndSlowQueries() {
    runSql("SELECT max(amount) AS largest FROM sales");
    awaitText(".banner", "Exact");
    cluster.stopNode(1);
    try {
      findElement("#cluster-tab").click();

      awaitText(".tiles", "1 of 2");
      assertThat(findElement("#summary").getText())
          .contains("Answers are exact", "Unreachable nodes: 1 (");
      assertThat(browser.findElements(By.cssSelector(".partition-map .warning"))).hasSize(200);
      awaitText("#loads", "first-sales");
      awaitText("#slow-queries", "AS largest");

      cluster.stopNode(0);
      try {
        refreshClusterPage();
        awaitText("#summary", "Queries are refused");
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
      findElement("#user").sendKeys("admin");
      findElement("#password").sendKeys(TestCluster.PASSWORD, Keys.ENTER);
      awaitText("#current-user", "admin");
      findElement("#cluster-tab").click();

      awaitText(".tiles", "2 of 4");
      assertThat(findElement("#summary").getText())
          .contains("Answers are approximate", "4 of 8 partitions", "Unreachable nodes: 0 (");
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

  private static void runSql(String sql) {
    findElement("#sql").clear();
    findElement("#sql").sendKeys(sql, Keys.chord(Keys.CONTROL, Keys.ENTER));
  }

  private static List<String> exportCsv(String fileName) throws IOException {
    findElement(".export").click();
    Path file = directory.resolve(fileName);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> Files.size(file) > 0);
    List<String> lines = Files.readAllLines(file);
    Files.delete(file);
    return lines;
  }

  private static void awaitText(String selector, String expected) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expected));
  }

  private static WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private static List<String> listTexts(String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private static File findProgram(String name) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv("PATH"))
        .map(pathEntry -> new File(pathEntry, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not on the PATH; install chromium and chromium-driver"));
  }
}
