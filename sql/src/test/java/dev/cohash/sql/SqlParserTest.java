package dev.cohash.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedStatement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SqlParserTest {
  private final TestSchema schema = new TestSchema();

  @Test
  void splitsStatementsOnlyAtTopLevelSemicolons() {
    assertThat(SqlParser.parseStatements("; SELECT ';', $$;$$, $2 /* ; */;; -- ;\nCOMMIT;"))
        .extracting(
            ParsedStatement::sql, ParsedStatement::parameterCount, ParsedStatement::category)
        .containsExactly(
            tuple("SELECT ';', $$;$$, $2", 2, ParsedStatement.Category.QUERY),
            tuple("COMMIT", 0, ParsedStatement.Category.TRANSACTION_END));
    assertThat(SqlParser.parseStatements(" -- nothing\n;")).isEmpty();
    assertThat(SqlParser.parseStatements("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          a + b::int * c               => a + ((b::int) * c)
          -a::int ^ b * c              => ((-(a::int)) ^ b) * c
          a || b + c ~ d               => (a || (b + c)) ~ d
          a + b AT TIME ZONE c         => a + (b AT TIME ZONE c)
          a LIKE b || c = d            => (a LIKE (b || c)) = d
          a < b BETWEEN c AND d AND e  => (a < (b BETWEEN c AND d)) AND e
          NOT a = b IS NULL OR c AND d => (NOT ((a = b) IS NULL)) OR (c AND d)
          a IS DISTINCT FROM b = c     => a IS DISTINCT FROM (b = c)
          a OPERATOR(pg_catalog.*) b + c => a * (b + c)
          """)
  void followsPostgresPrecedence(String text, String parenthesized) {
    assertThat(TestSchema.parseStatement("SELECT " + text).command())
        .isEqualTo(TestSchema.parseStatement("SELECT " + parenthesized).command());
  }

  @Test
  void parsesSessionStatements() {
    Map<String, Statement> expectedStatements =
        Map.of(
            "SET LOCAL Cohash.Batch_Id = 'A''b'", new Statement.Set("cohash.batch_id", "A'b", true),
            "SET datestyle TO ISO, \"DMY\"", new Statement.Set("datestyle", "iso, DMY", false),
            "SET SESSION TIME ZONE -8", new Statement.Set("timezone", "-8", false),
            "SET TIME ZONE LOCAL", new Statement.Set("timezone", null, false),
            "SHOW TRANSACTION ISOLATION LEVEL", new Statement.Show("transaction_isolation"),
            "RESET ALL", new Statement.Reset(null),
            "START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY",
                new Statement.Begin(true),
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
                new Statement.SetTransaction(false, true),
            "DEALLOCATE PREPARE \"S_1\"", new Statement.Deallocate("S_1"),
            "END WORK", new Statement.Commit());
    expectedStatements.forEach(
        (sql, expected) -> assertThat(schema.bindStatement(sql)).as(sql).isEqualTo(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE orders SET (total) = ROW(0)",
        "TRUNCATE orders RESTART IDENTITY",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "CREATE UNIQUE INDEX ON orders (total)",
        "CREATE INDEX ON orders (abs(total))",
        "DECLARE c BINARY CURSOR FOR SELECT 1",
        "SELECT set_config('jit', 'off', false) FROM orders",
        "CREATE MATERIALIZED VIEW v AS SELECT 1",
        "CREATE TABLE t AS SELECT ARRAY[1]",
        "CREATE TABLE t (a int DEFAULT (SELECT 1))",
        "CREATE TABLE t (a int UNIQUE)",
        "CREATE TABLE t (a int CHECK (a > 0) NO INHERIT)",
        "CREATE TABLE t (a int REFERENCES products ON DELETE SET NULL)",
        "ALTER TABLE orders ALTER COLUMN total SET STATISTICS 10",
        "ALTER TABLE orders ADD CHECK (total > 0) NOT VALID",
        "CREATE TABLE t (a int REFERENCES products ON DELETE CASCADE)",
        "COPY orders FROM '/file'",
        "INSERT INTO orders VALUES (1) RETURNING *",
        "EXPLAIN DELETE FROM orders",
        "EXPLAIN (FORMAT json) SELECT 1",
        "INSERT INTO orders DEFAULT VALUES",
        "UPDATE ONLY orders SET total = 0",
        "DELETE FROM ONLY orders",
        "COMMIT AND CHAIN",
        "COPY orders TO STDOUT (FORMAT csv, FORCE_QUOTE *)",
        "COPY orders TO STDOUT CSV FORCE QUOTE total",
        "COPY orders FROM STDIN WHERE total > 0",
        "CREATE TABLE t (a boolean DEFAULT 1 < 2)",
        "SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE",
        "SELECT * FROM unnest(ARRAY[1], ARRAY[2])",
        "SELECT now() AT TIME ZONE interval '2 hours'",
        "SELECT * FROM orders FOR UPDATE",
        "SELECT * FROM orders ORDER BY 1 FETCH FIRST 1 ROW WITH TIES",
        "SELECT count(*) OVER (ROWS CURRENT ROW EXCLUDE TIES) FROM orders",
        "SELECT 'a' COLLATE \"en_US\"",
        "SELECT interval '1.5' day",
        "SELECT '{}'::json",
        "SELECT clock_timestamp()",
        "SELECT sin(1)",
        "SELECT date_trunc('day', interval '50 hours')",
        "SELECT 1 << 2",
        "WITH RECURSIVE r AS (SELECT * FROM s), s AS (SELECT 1) SELECT * FROM r",
      })
  void reportsUnsupportedSyntaxWithHint(String sql) {
    SqlException error = schema.catchError(sql);
    assertThat(error.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    assertThat(error.getHint()).isNotBlank();
  }

  @Test
  void rejectsAWriteInWith() {
    assertThat(schema.catchError("WITH x AS (DELETE FROM orders) SELECT 1"))
        .hasMessage("DELETE inside another statement is not supported");
    assertThat(schema.catchError("WITH x AS (DELETE FROM orders) SELECT 1"))
        .hasMessage("DELETE inside another statement is not supported");
  }

  @Test
  void locatesSyntaxError() {
    SqlException error = schema.catchError("SELECT a\nFROM t WHERE AND b");
    assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
    assertThat(error).hasMessage("syntax error at or near \"AND\"");
    assertThat(error.getHint()).contains("line 2", "character 14");
  }
}
