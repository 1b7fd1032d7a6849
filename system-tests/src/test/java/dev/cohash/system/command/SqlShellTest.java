package dev.cohash.system.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlShellTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException, SQLException {
    cluster = SalesFixture.startCluster(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void printsAnExactAnswerCompactly() {
    assertThat(runSql("-c", SalesFixture.REVENUE_QUERY).output())
        .contains(
            """
            region       revenue
            ------  ------------
            north   2,001,000.00
            south   2,000,000.00
            Exact: 200 of 200 partitions · load version 1 · 2 rows""");
  }

  @Test
  void printsEstimatesWithTheirErrors() {
    assertThat(
            runSql("-c", "SET cohash.sample_percent = 50", "-c", SalesFixture.REVENUE_QUERY)
                .output())
        .containsPattern("north +[\\d,]+ (± [\\d,]+|\\([\\d,]+ to [\\d,]+\\))\n")
        .contains("Approximate: 100 of 200 partitions (100 not sampled)");
  }

  @Test
  void keepsColumnsThatAreOnlyNamedLikeBounds() {
    String sql = "SELECT id AS x, id - 1 AS x_low, id + 1 AS x_high FROM sales LIMIT 3";

    assertThat(runSql("-c", "SET cohash.sample_percent = 50", "-c", sql).output())
        .containsPattern("x +x_low +x_high")
        .doesNotContain("±");
  }

  @Test
  void exportsBoundsAndLabelAsCsv() {
    CommandResult result =
        runSql("--format=csv", "-c", "SELECT '' AS a, NULL AS b, count(*) FROM sales");

    assertThat(result.output().lines())
        .containsExactly(
            "a,b,count,count_low,count_high,_answer,_status,_groups_possibly_missing,_partitions_included,_partitions_total,_load_version,_percent_included",
            "\"\",,4000,4000,4000,exact,present,f,200,200,1,100");
  }

  @Test
  void escapesFormulasOnlyForSpreadsheets() {
    String sql = "SELECT '=1+1' AS \"@a\", -5 AS n, ' -1+1' AS m, 'x;=1' AS s, NULL AS z";
    assertThat(runSql("--format=spreadsheet", "-c", sql).output().lines())
        .containsExactly(
            "\uFEFF\"'@a\",\"n\",\"m\",\"s\",\"z\"", "\"'=1+1\",\"-5\",\"' -1+1\",\"x;=1\",");
    assertThat(runSql("--format=csv", "-c", sql).output().lines())
        .containsExactly("@a,n,m,s,z", "=1+1,-5, -1+1,x;=1,");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void writesAResultOfManyPagesWithOneHeader(String prefix) {
    String script =
        prefix + "SELECT n FROM generate_series(1, 25000) n; " + (prefix.isEmpty() ? "" : "COMMIT");

    CommandResult result = runSql("--format=csv", "-c", script);

    assertThat(result.exitCode()).isZero();
    assertThat(result.output().lines().toList())
        .isEqualTo(
            Stream.concat(
                    Stream.of("n"), IntStream.rangeClosed(1, 25_000).mapToObj(String::valueOf))
                .toList());
    assertThat(result.errorOutput()).contains("25,000 rows");
  }

  @Test
  void runsQueriesOfEveryFormByTheExtendedProtocol() {
    CommandResult result =
        runSql(
            "--format=csv",
            "-c",
            """
        PREPARE next (integer) AS SELECT $1 + 1 AS n; EXECUTE next(1);
        SELECT set_config('cohash.max_missing_groups', '3', false) AS n; SHOW cohash.max_missing_groups;
        BEGIN; DECLARE numbers CURSOR FOR SELECT n FROM generate_series(4, 100) n; FETCH 2 FROM numbers; COMMIT;
        (SELECT '?' AS n)""");

    assertThat(result.output().lines())
        .containsExactly(
            "n", "2", "n", "3", "cohash.max_missing_groups", "3", "n", "4", "5", "n", "?");
  }

  @Test
  void exportsARequestedSample() {
    assertThat(
            runSql("--format=csv", "-c", "SET cohash.sample_percent = 50; SELECT id FROM sales")
                .output())
        .contains(",approximate,");
  }

  @Test
  void writesOnlyTheDataOfCopyToTheStandardOutput() {
    CommandResult result = runSql("-c", "COPY sales (id) TO STDOUT (FORMAT csv, HEADER true)");

    assertThat(result.output()).startsWith("id\n").hasLineCount(4001);
    assertThat(result.errorOutput()).contains("Exact", "4,000 rows");
    assertThat(runSql("-c", "COPY sales FROM STDIN").errorOutput()).contains("cohash load");
    assertThat(runSql("-c", "COPY sales TO STDOUT (FORMAT binary)").errorOutput())
        .contains("0A000");
  }

  @Test
  void stopsAScriptAtItsFirstError() throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("script.sql"), "\\d sales\nSELECT 1 / 0;\nSELECT 'later';");

    CommandResult result = runSql("-f", script);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("numeric(10,2)").doesNotContain("later");
    assertThat(result.errorOutput()).contains("ERROR 22012: division by zero");
  }

  @Test
  void failsAScriptThatEndsInsideATransaction() {
    CommandResult result = runSql("-c", "BEGIN; INSERT INTO sales VALUES (0, 'north', 1)");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("ended without COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\d sales", "\\q"})
  void doesNotRunAStatementThatACommandInterrupts(String command) {
    CommandResult result = runSql("-c", "SELECT 6 * 7000\n" + command);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).doesNotContain("42000");
    assertThat(result.errorOutput()).contains("was not run");
  }

  @Test
  void usesTheTimeZoneOfTheRole() {
    runSql(
        "-c", "CREATE ROLE maria PASSWORD 'secret'; ALTER ROLE maria SET TimeZone = 'Asia/Dili'");
    String url = cluster.getSqlUrl().replaceFirst("admin:[^@]*", "maria:secret");

    assertThat(CommandResult.runCommand("sql", url, "-c", "RESET TimeZone; SHOW TimeZone").output())
        .contains("Asia/Dili");
    assertThat(
            CommandResult.runCommand(
                    "sql", url + "?options=-c%20TimeZone=Asia/Baku", "-c", "SHOW TimeZone")
                .output())
        .contains("Asia/Baku");
  }

  @Test
  void escapesControlCharactersInValues() {
    assertThat(runSql("-c", "SELECT chr(27) || '[2J' || chr(10)").output())
        .contains("\\u001B[2J\\n");
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs script from util-linux for a terminal")
  void completesRecallsAndCancelsOnATerminal() throws Exception {
    Path historyFile = directory.resolve("history");
    String command =
        CommandResult.createCommandLine(
                "256m", "sql", "--url", cluster.getSqlUrl(), "--history-file", historyFile)
            .stream()
            .map(word -> "'" + word + "'")
            .collect(joining(" ", "stty rows 50 cols 200; exec ", ""));
    ProcessBuilder builder =
        new ProcessBuilder("script", "--quiet", "--return", "--command", command, "/dev/null")
            .redirectOutput(directory.resolve("screen").toFile());
    builder.environment().put("TERM", "xterm");
    Process shell = builder.start();
    try (Connection connection = cluster.openConnection()) {
      typeKeys(shell, "", "Connected");
      typeKeys(shell, "SET cohash.dead\t= '1h';\r", "OK");
      typeKeys(shell, "SELECT max(s.reg\t) || '!'\rFROM sal\ts;\r", "south!");
      typeKeys(shell, "\u001BOA\r", "south!");
      typeKeys(shell, SalesFixture.ENDLESS_QUERY + ";\r", "");
      await().atMost(TIMEOUT).until(() -> SalesFixture.hasRunningQuery(connection));
      typeKeys(shell, "\u0003", "ERROR 57014");
      typeKeys(shell, "SELECT 'my password', 6 * 7000;\r", "42000");
      typeKeys(shell, "SELECT 6\r\\d sales\r* 8000;\r", "48000");
      typeKeys(shell, "SELECT 'password',\r\\d sales\r'secret', 7 * 7000;\r", "49000");
      typeKeys(shell, "BEGIN; SELCT;\r", "ERROR 42601");
      typeKeys(shell, "END;\r", "rolled back");
      typeKeys(shell, "\\q\r", "");

      assertThat(shell.waitFor(TIMEOUT)).isTrue();
      assertThat(shell.exitValue()).isZero();
      assertThat(historyFile)
          .content()
          .contains("max(s.region")
          .doesNotContain("password", "secret");
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
  }

  /** Waits until the terminal shows {@code expectedText} and then, unless it is empty, a prompt. */
  private void typeKeys(Process shell, String keys, String expectedText) throws IOException {
    Path screen = directory.resolve("screen");
    int start = keys.isEmpty() ? 0 : (int) Files.size(screen);
    shell.getOutputStream().write(keys.getBytes(UTF_8));
    shell.getOutputStream().flush();
    if (!expectedText.isEmpty()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                byte[] bytes = Files.readAllBytes(screen);
                assertThat(new String(bytes, start, bytes.length - start, UTF_8))
                    .containsSubsequence(expectedText, "cohash>");
              });
    }
  }

  private static CommandResult runSql(Object... arguments) {
    return CommandResult.runCommand(
        "sql", cluster.getSqlUrl() + "?options=-c%20cohash.deadline=2min", arguments);
  }
}
