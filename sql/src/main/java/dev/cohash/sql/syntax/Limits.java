package dev.cohash.sql.syntax;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** The size limits of a statement. They bound the time, heap and stack of every later stage. */
public enum Limits {
  SQL_LENGTH(16 << 20, "characters in the SQL text"),
  TOKEN_COUNT(500_000, "tokens in the SQL text"),
  NESTING_DEPTH(200, "levels of nested expressions, joins and subqueries"),
  EXPRESSION_COUNT(1_000_000, "expressions after views and WITH queries are expanded"),
  RELATION_COUNT(2_000, "tables and queries after views and WITH queries are expanded"),
  GROUPING_SET_COUNT(4_096, "grouping sets"),
  COLUMN_COUNT(1_600, "columns"),
  KEY_COLUMN_COUNT(32, "columns in a key"),
  COMMENT_LENGTH(65_536, "characters in a comment"),
  PARAMETER_COUNT(65_535, "parameters"),
  GRANT_COUNT(100_000, "combinations of a privilege, an object or column, and a grantee"),
  RECURSIVE_ROW_COUNT(100_000, "rows from a recursive query"),
  RECURSIVE_BYTE_COUNT(16 << 20, "bytes from a recursive query"),
  CONSTANT_SERIES_LENGTH(100_000, "rows from a set-returning function"),
  VARIABLE_SERIES_LENGTH(100, "rows from a set-returning function whose arguments read columns");

  private final int maximum;
  private final String unit;

  Limits(int maximum, String unit) {
    this.maximum = maximum;
    this.unit = unit;
  }

  public int getMaximum() {
    return maximum;
  }

  public String getMessage() {
    return "statement exceeds the limit of %d %s".formatted(maximum, unit);
  }

  /** Throws SQLSTATE 54000 if {@code count} exceeds this limit. */
  public void checkCount(long count) {
    if (count > maximum) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          getMessage(),
          "Split or simplify the statement. Load many rows with COPY.");
    }
  }
}
