package dev.cohash.system.sql;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that would compute for minutes end at their deadline, and so does their work. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SlowStatementTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final String SLOW_CONSTANT =
      "repeat('a', 1000000) LIKE '%' || repeat('a_', 200000) || 'b'";
  private static final Set<String> FUNCTION_CLASSES = Set.of("ScalarFunctions", "LikePattern");

  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 4);
    try (Connection setup = cluster.openConnection()) {
      execute(setup, "CREATE TABLE lines (id bigint PRIMARY KEY, amount numeric(12, 2))");
      execute(
          setup, "INSERT INTO lines SELECT i, 4000 + i / 100.0 FROM generate_series(1, 50000) i");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
    execute(connection, "SET cohash.deadline = '1min'");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  /** Each runs as a constant, on the nodes, and in the coordinator's final plan. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "@ LIKE '%' || repeat('a_', 200000) || 'b'",
        "@ ILIKE '%' || repeat('a_', 200000) || 'b'",
        "@ ~ '(a{1,200}){1,200}b'",
        "@ SIMILAR TO '(%a){1000}(%a){1000}(%a){1000}b'",
        "regexp_replace(@, 'a|a.*b', '', 'g')",
        "btrim(@, repeat('€', 999999) || 'a')",
        "translate(@, repeat('é€', 400000) || 'a', 'b')",
        "('{' || replace(left(@, 50000), 'a', '1e131000,') || '1}')::numeric[]"
      })
  void slowFunctionEndsAtTheDeadline(String template) throws SQLException {
    assertTimesOut("SELECT " + template.replace("@", "repeat('a', 1000000)"));
    assertTimesOut(
        "SELECT %s FROM lines WHERE id < 9"
            .formatted(template.replace("@", "repeat('a', 999000 + id::int)")));
    assertTimesOut(
        "SELECT %s FROM lines"
            .formatted(template.replace("@", "repeat('a', 900000 + count(*)::int)")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(exp(amount)) FROM lines",
        "SELECT max(exp(amount)) FROM (SELECT id % 9000, max(amount) AS amount FROM lines GROUP BY 1) t",
        "SELECT 1 LIMIT (" + SLOW_CONSTANT + ")::int",
        "EXPLAIN SELECT " + SLOW_CONSTANT,
        // The cancellation is not the error of an operand, which OR would discard.
        "SELECT 1 LIMIT (" + SLOW_CONSTANT + " OR 1 = 1)::int"
      })
  void slowQueryEndsAtTheDeadline(String sql) throws SQLException {
    assertTimesOut(sql);
  }

  @Test
  void slowParameterEndsAtTheDeadline() throws SQLException {
    execute(connection, "SET cohash.deadline = '200ms'");
    try (PreparedStatement statement = connection.prepareStatement("SELECT ?::numeric[]")) {
      statement.setObject(1, "{" + "1e131000,".repeat(50_000) + "1}", Types.OTHER);
      assertSqlState("53000", statement::execute);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO lines VALUES (0, (" + SLOW_CONSTANT + ")::int)",
        "UPDATE lines SET amount = sign(exp(amount))",
        "CREATE VIEW slow AS SELECT 1 LIMIT (" + SLOW_CONSTANT + ")::int"
      })
  void slowWriteCanBeCanceled(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      CompletableFuture<Void> execution =
          CompletableFuture.runAsync(() -> assertSqlState("57014", () -> statement.execute(sql)));
      await().atMost(TIMEOUT).until(SlowStatementTest::isEvaluatingFunction);
      statement.cancel();
      execution.join();
    }
    await().atMost(TIMEOUT).until(() -> !isEvaluatingFunction());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "54000; 'abc' ~ '(((a{1,255}){1,255}){1,255}){1,255}'",
        "54000; 'abc' ~ '(?:(?:a{1000,}){1000})b{0}'",
        "54000; 'abc' SIMILAR TO '((a{255}){255}){255}'",
        "54000; 'abc' ~ repeat('a', 4002)",
        "54000; 'abc' ~ repeat('a|', 50001)",
        "54000; 'abc' ~* repeat('[\\x{1d00}-\\x{ffff}]', 1000)",
        "0A000; 'abc' ~* '[\\x{100}-\\x{ffff}]'",
        "0A000; 'abc' ~* chr(7296)",
        "0A000; 'abc' ~ ('a(?i)' || chr(7296))",
        "0A000; 'abc' ~ '\\Q[\\E((a{1000}){1000}){1000}]'",
        "2201B; 'abc' ~ 'a{99999999999}'",
        "2201B; 'abc' ~ '(a)\\1'",
        "54000; to_char(now(), repeat('Month', 200000))",
        "22007; repeat('1 day ', 150000)::interval"
      })
  void refusesInputThatCannotBeInterrupted(String sqlState, String expression) {
    assertSqlState(sqlState, () -> execute(connection, "SELECT " + expression));
  }

  /** The logarithms and powers agree with the decimal module of Python. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "-36841.36148790473094428786; round(ln(1e-16000), 20)",
        "301638.64718221998; round(ln(1e131000), 11)",
        "-16000.00000000000000000000; round(log(1e-16000), 20)",
        "0.02511886431509580111; round(power(1e-16000, 0.0001), 20)",
        "t; repeat('a', 300) ~ '^(a{1,100}){1,100}$'",
        "t; 'É' ~* '[à-ÿ]'",
        "42; strpos(repeat('a', 81) || 'b', repeat('a', 40) || 'b')",
        "aa-a; replace(repeat('a', 42) || 'ba', repeat('a', 40) || 'b', '-')",
        "c; split_part(repeat('a', 42) || 'bc', repeat('a', 40) || 'b', 2)"
      })
  void computesLargeInputWithinTheLimits(String expected, String expression) throws SQLException {
    assertThat(queryColumn(connection, "SELECT " + expression)).containsExactly(expected);
  }

  @Test
  void errorQuotesOnlyTheEndsOfALongValue() {
    assertSqlState("22P02", () -> execute(connection, "SELECT (repeat('a', 999999) || 'z')::int"))
        .hasMessageContaining("a...a")
        .hasMessageContaining("az\"")
        .message()
        .hasSizeLessThan(10_000);
  }

  private void assertTimesOut(String sql) throws SQLException {
    execute(connection, "SET cohash.deadline = '200ms'");
    assertSqlState("53000", () -> execute(connection, sql));
    await().atMost(TIMEOUT).until(() -> !isEvaluatingFunction());
  }

  /** The coordinator and the nodes run in this process. */
  private static boolean isEvaluatingFunction() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            frame ->
                frame.getClassName().startsWith("dev.cohash.engine.")
                    && FUNCTION_CLASSES.stream().anyMatch(frame.getClassName()::endsWith));
  }
}
