package dev.cohash.system.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the queries of {@code edge-values.grammar} with PostgreSQL, as text. They have the
 * values and constructs on which DuckDB, the reference of {@link RandomQueryTest}, differs from it.
 * System properties select a longer run: {@code random.queryCount} per rule, {@code
 * random.firstSeed}, {@code random.dataSeed}, and {@code random.rules}, a pattern of rule names.
 */
final class EdgeValueQueryTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 150);
  private static final long FIRST_SEED = Long.getLong("random.firstSeed", 0);
  private static final long DATA_SEED = Long.getLong("random.dataSeed", 2);
  private static final int ROW_COUNT = 24;
  private static final int REPORTED_FAILURE_COUNT = 12;

  /** Either rows or an error. */
  private record Outcome(@Nullable ResultTable rows, @Nullable SQLException error) {
    static Outcome runQuery(Connection connection, String sql) {
      try {
        return new Outcome(ResultTable.executeQuery(connection, sql), null);
      } catch (SQLException error) {
        return new Outcome(null, error);
      }
    }

    boolean hasState(String pattern) {
      return error != null && error.getSQLState().matches(pattern);
    }

    @Override
    public String toString() {
      return rows == null
          ? requireNonNull(error).getSQLState() + " " + error.getMessage()
          : rows.rows().toString();
    }
  }

  private static QueryGrammar grammar;
  private static PostgresServer server;
  private static TestCluster cluster;
  private static Connection postgres;
  private static Connection cohash;
  private static Connection sampled;

  @BeforeAll
  static void startDatabases(@TempDir Path directory) throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled());
    grammar = new QueryGrammar(Path.of("src/test/resources/edge-values.grammar"));
    server = new PostgresServer();
    cluster = TestCluster.start(directory, 2, 5);
    postgres = server.openConnection();
    cohash = cluster.openConnection();
    sampled = cluster.openConnection();
    Sql.execute(cohash, "SET cohash.answer_mode = exact; SET cohash.deadline = '60s'");
    Sql.execute(sampled, "SET cohash.sample_percent = 60; SET cohash.deadline = '60s'");
    RandomSource random = new RandomSource(DATA_SEED);
    String rows =
        IntStream.rangeClosed(1, ROW_COUNT)
            .mapToObj(id -> "(%d, %s)".formatted(id, grammar.expandRule("row", random)))
            .collect(Collectors.joining(", "));
    for (Map.Entry<String, String> table :
        Map.of("hashed", "BY (id)", "copied", "REPLICATED").entrySet()) {
      String definition =
          "CREATE TABLE %s (id integer PRIMARY KEY, %s)"
              .formatted(table.getKey(), grammar.expandRule("columns", random));
      String insertion = "; INSERT INTO %s VALUES %s".formatted(table.getKey(), rows);
      Sql.execute(postgres, definition + insertion);
      Sql.execute(cohash, definition + " DISTRIBUTED " + table.getValue());
      Sql.execute(cohash, insertion.substring(1));
    }
  }

  @AfterAll
  static void stopDatabases() throws Exception {
    try (PostgresServer _ = server;
        TestCluster _ = cluster;
        Connection _ = postgres;
        Connection _ = cohash;
        Connection _ = sampled) {
      // Closes those that were opened, in reverse order.
    }
  }

  static Stream<String> listQueryRules() {
    return grammar.getRuleNames().stream()
        .filter(name -> name.matches("(exact|rounded)_.*"))
        .filter(name -> name.matches(System.getProperty("random.rules", ".*")));
  }

  @ParameterizedTest
  @MethodSource("listQueryRules")
  void matchesPostgres(String rule) {
    List<String> failures = new ArrayList<>();
    int comparedCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
      String sql = grammar.expandRule(rule, new RandomSource(seed));
      Outcome expected = Outcome.runQuery(postgres, sql);
      Outcome actual = Outcome.runQuery(cohash, sql);
      comparedCount += expected.rows() != null && actual.rows() != null ? 1 : 0;
      if (!isAcceptable(actual, expected, rule.startsWith("rounded"))) {
        failures.add("%s\n  expected %s\n  got      %s\n".formatted(sql, expected, actual));
      } else if (seed % 4 == 0 && actual.rows() != null) {
        Outcome estimate = Outcome.runQuery(sampled, sql);
        if (estimate.hasState("XX000")) {
          failures.add("%s\n  on a sample: %s\n".formatted(sql, estimate));
        }
      }
    }
    System.out.printf(
        "%s: %d results compared, %d failures%n", rule, comparedCount, failures.size());
    failures.sort(Comparator.comparingInt(String::length));
    assertThat(failures.stream().limit(REPORTED_FAILURE_COUNT))
        .as("the shortest of %d failures", failures.size())
        .isEmpty();
    assertThat(comparedCount).as("queries with a result").isGreaterThan(QUERY_COUNT / 5);
  }

  /** A refusal is acceptable, and so is an underflow to zero; docs/functions.md states both. */
  private static boolean isAcceptable(Outcome actual, Outcome expected, boolean isRounded) {
    if (actual.rows() == null) {
      return actual.hasState("0A000")
          || (expected.rows() == null && !actual.hasState("XX000|54000"));
    }
    if (expected.rows() == null) {
      // PostgreSQL evaluates a constant even if no row reads it.
      return expected.toString().contains("underflow")
          || (expected.hasState("22...") && actual.rows().rows().isEmpty());
    }
    return isRounded
        ? actual.rows().findDifference(expected.rows(), true).isEmpty()
        : actual.rows().rows().equals(expected.rows().rows());
  }
}
