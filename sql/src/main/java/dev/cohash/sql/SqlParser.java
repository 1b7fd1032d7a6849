package dev.cohash.sql;

import dev.cohash.sql.parser.ScriptParser;
import dev.cohash.sql.syntax.ParsedStatement;
import java.util.List;

/** Parses PostgreSQL text. Thread-safe. */
public final class SqlParser {
  private SqlParser() {}

  /**
   * Returns the statements of {@code sql}: none if it holds only comments and semicolons.
   *
   * @throws dev.cohash.common.error.SqlException 42601 for a syntax error, 0A000 for unsupported
   *     syntax, or 54000 if the text is too long or too deeply nested
   */
  public static List<ParsedStatement> parseStatements(String sql) {
    return ScriptParser.parseScript(sql);
  }

  /** Returns whether {@code sql} starts with a query, without parsing it. */
  public static boolean startsWithQuery(String sql) {
    return ScriptParser.startsWithQuery(sql);
  }
}
