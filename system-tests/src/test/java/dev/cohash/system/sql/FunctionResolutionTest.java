package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Creates functions with random parameter types, in two schemas and under the names of built-in
 * ones, and compares with PostgreSQL which function a call with random argument types means.
 */
final class FunctionResolutionTest {
  private static final int ROUND_COUNT = Integer.getInteger("random.queryCount", 120);
  private static final int CALL_COUNT = 12;

  private static final List<String> INTEGERS = List.of("smallint", "integer", "bigint");
  private static final List<String> NUMBERS =
      List.of("smallint", "integer", "bigint", "numeric", "real", "double precision");
  private static final List<String> STRINGS = List.of("text", "varchar");
  private static final List<String> DATES = List.of("date", "timestamp", "timestamptz");
  private static final List<String> MIXED =
      List.of("integer", "numeric", "double precision", "text", "varchar", "boolean");
  private static final List<String> SEARCH_PATHS =
      List.of("a, b", "b, a", "a, pg_catalog, b", "b, a, pg_catalog", "a");

  /** {@code parameters} has the possible types of each parameter, and of each argument. */
  private record Function(String name, List<List<String>> parameters) {}

  private static final List<Function> FUNCTIONS =
      List.of(
          new Function("round", List.of(NUMBERS)),
          new Function("round", List.of(NUMBERS, INTEGERS)),
          new Function("abs", List.of(MIXED)),
          new Function("power", List.of(NUMBERS, NUMBERS)),
          new Function("upper", List.of(MIXED)),
          new Function("repeat", List.of(STRINGS, INTEGERS)),
          new Function("concat", List.of(MIXED, MIXED)),
          new Function("concat_ws", List.of(STRINGS, MIXED)),
          new Function("date_trunc", List.of(STRINGS, DATES)),
          new Function("age", List.of(DATES, DATES)),
          new Function("margin", List.of(MIXED, NUMBERS)),
          new Function("margin", List.of(DATES, MIXED)));

  @Test
  void choosesTheFunctionThatPostgresChooses(@TempDir Path directory)
      throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled());
    List<String> differences = new ArrayList<>();
    int userCallCount = 0;
    try (PostgresServer server = new PostgresServer();
        TestCluster cluster = TestCluster.start(directory, 2, 2);
        Connection postgres = server.openConnection();
        Connection cohash = cluster.openConnection()) {
      List<Connection> connections = List.of(postgres, cohash);
      Sql.execute(cohash, "SET cohash.deadline = '2min'");
      executeOnAll(connections, "CREATE SCHEMA a; CREATE SCHEMA b; SET TimeZone = 'UTC'");
      for (int seed = 0; seed < ROUND_COUNT; seed++) {
        Random random = new Random(seed);
        Function function = FUNCTIONS.get(seed % FUNCTIONS.size());
        String setup =
            "%s; %s; SET search_path = %s"
                .formatted(
                    formatCreation("a", function, random),
                    formatCreation("b", function, random),
                    chooseItem(SEARCH_PATHS, random));
        executeOnAll(connections, setup);
        for (int index = 0; index < CALL_COUNT; index++) {
          String sql = formatCall(function, random);
          String expected = runQuery(postgres, sql);
          String actual = runQuery(cohash, sql);
          userCallCount += expected.contains("schema") ? 1 : 0;
          if (!actual.equals(expected)) {
            differences.add(
                "%n%s; %s: expected %s, got %s".formatted(setup, sql, expected, actual));
          }
        }
        executeOnAll(
            connections, "DROP FUNCTION a.%1$s; DROP FUNCTION b.%1$s".formatted(function.name()));
      }
    }
    assertThat(differences).isEmpty();
    assertThat(userCallCount).isGreaterThan(ROUND_COUNT);
  }

  private static String formatCreation(String schemaName, Function function, Random random) {
    return "CREATE FUNCTION %1$s.%2$s(%3$s) RETURNS text LANGUAGE sql RETURN 'schema %1$s'"
        .formatted(
            schemaName,
            function.name(),
            function.parameters().stream()
                .map(types -> chooseItem(types, random))
                .collect(joining(", ")));
  }

  private static String formatCall(Function function, Random random) {
    return IntStream.range(0, function.parameters().size())
        .mapToObj(
            index -> {
              List<String> types = function.parameters().get(index);
              String literal =
                  types.equals(DATES)
                      ? "'2024-02-03'"
                      : function.name().equals("date_trunc") ? "'month'" : "'1'";
              return random.nextInt(4) == 0 ? literal : literal + "::" + chooseItem(types, random);
            })
        .collect(joining(", ", "SELECT " + function.name() + "(", ")::text"));
  }

  private static String chooseItem(List<String> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private static void executeOnAll(List<Connection> connections, String sql) throws SQLException {
    for (Connection connection : connections) {
      Sql.execute(connection, sql);
    }
  }

  /** Returns the rows, or the SQLSTATE. */
  private static String runQuery(Connection connection, String sql) {
    try {
      return ResultTable.executeQuery(connection, sql).rows().toString();
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
