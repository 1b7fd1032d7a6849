package dev.cohash.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.sql.Binder;
import dev.cohash.sql.SqlParser;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compares literals, operators and functions with results recorded from PostgreSQL 15. */
class ScalarExpressionTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");
  private static final BindContext CONTEXT =
      new BindContext(
          new Catalog(1, List.of(), List.of()), ZONE, Instant.EPOCH, "admin", Map.of(), List.of());

  @Test
  void matchesPostgresql() throws IOException {
    List<String> lines =
        Resources.readLines(Resources.getResource("scalar-expressions/expected.tsv"), UTF_8);
    List<String> mismatches = new ArrayList<>();
    for (String line : lines) {
      List<String> fields = Splitter.on('\t').splitToList(line);
      String actual = evaluateExpression(fields.getFirst());
      if (!actual.equals(fields.getLast())) {
        mismatches.add("%n%s, but got %s".formatted(line, actual));
      }
    }
    assertThat(lines).isNotEmpty();
    assertThat(mismatches).isEmpty();
  }

  private static String evaluateExpression(String sql) {
    try {
      Statement statement =
          Binder.bindStatement(SqlParser.parseStatements("SELECT " + sql).getFirst(), CONTEXT);
      PlanNode node = ((Statement.Query) statement).plan().root();
      while (node instanceof PlanNode.Project outer && outer.input() instanceof PlanNode.Project) {
        node = outer.input();
      }
      Expression expression = ((PlanNode.Project) node).assignments().getFirst().expression();
      Object value = ConstantEvaluator.evaluateConstant(expression);
      return value == null
          ? "NULL"
          : "[" + TextFormat.formatValue(expression.type(), value, ZONE) + "]";
    } catch (SqlException error) {
      return "ERROR " + error.getSqlState().getCode();
    }
  }
}
