package dev.cohash.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LimitsTest {
  private final TestSchema schema = new TestSchema();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s)",
        "%s + 1",
        "- %s",
        "CASE WHEN %s > 0 THEN 1 END",
        "((SELECT %s) + 1)",
        "(SELECT * FROM ((SELECT %s)) t)",
        "length(trim(%s::text))",
      })
  void acceptsModerateNestingAndRefusesDeepNesting(String template) {
    assertThat(schema.bindQuery(nestExpression(template, 30)).columns()).hasSize(1);
    assertExceedsLimit(nestExpression(template, 3_000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nullif(%s, 2)",
        "div(%s, 2)",
        "(%s BETWEEN 1 AND 2)::int",
        "(%s > ANY ('{1,2}'))::int",
        "CASE %s WHEN 1 THEN 1 WHEN 2 THEN 2 END",
      })
  void refusesExponentialExpansion(String template) {
    assertExceedsLimit(nestExpression(template, 40));
  }

  @Test
  void refusesExponentialCommonTables() {
    assertExceedsLimit(
        IntStream.range(1, 40)
            .mapToObj(index -> "c%d AS (SELECT x.a FROM c%d x, c%<d y)".formatted(index, index - 1))
            .collect(joining(", ", "WITH c0 AS (SELECT 1 AS a), ", " SELECT * FROM c39")));
  }

  @Test
  void refusesOversizedStatements() {
    assertExceedsLimit("SELECT '" + "x".repeat(Limits.SQL_LENGTH.getMaximum()) + "'");
    assertExceedsLimit("SELECT 1 IN (1" + ",2".repeat(Limits.TOKEN_COUNT.getMaximum()) + ")");
    assertExceedsLimit("SELECT 1 FROM orders" + " JOIN orders".repeat(10_000));
    assertExceedsLimit("SELECT 1 FROM orders" + " NATURAL JOIN orders".repeat(10_000));
    assertExceedsLimit("SELECT 1 FROM orders GROUP BY CUBE (total" + ", total".repeat(40) + ")");
    assertExceedsLimit("SELECT * FROM generate_series(1, 1000000000)");
    assertExceedsLimit("SELECT $99999999999");
  }

  @Test
  void acceptsLongFlatChains() {
    assertThat(schema.bindQuery("SELECT " + "1 = 2 OR ".repeat(10_000) + "true").columns())
        .hasSize(1);
    assertThat(schema.bindQuery("SELECT 1" + " UNION ALL SELECT 1".repeat(1_600)).columns())
        .hasSize(1);
  }

  private static String nestExpression(String template, int depth) {
    String expression = "1";
    for (int level = 0; level < depth; level++) {
      expression = template.formatted(expression);
    }
    return "SELECT " + expression;
  }

  private void assertExceedsLimit(String sql) {
    assertThat(schema.catchError(sql).getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
