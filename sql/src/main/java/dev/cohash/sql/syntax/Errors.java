package dev.cohash.sql.syntax;

import static dev.cohash.common.plan.Call.createCall;

import com.google.errorprone.annotations.FormatMethod;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import org.jspecify.annotations.Nullable;

/** Creates the errors of the parser and the binder. */
public final class Errors {
  private Errors() {}

  @FormatMethod
  public static SqlException createError(
      SqlState sqlState, String format, @Nullable Object... arguments) {
    return new SqlException(sqlState, String.format(format, arguments));
  }

  /** Returns an expression that fails for any row that evaluates it. */
  public static Expression createRaisingCall(DataType type, SqlState sqlState, String message) {
    return createCall(
        type,
        ScalarFunction.RAISE_ERROR,
        new Literal(DataType.TEXT, sqlState.getCode()),
        new Literal(DataType.TEXT, message));
  }

  /** Returns SQLSTATE 0A000 for {@code construct}, which is valid in PostgreSQL. */
  public static SqlException createUnsupportedError(String construct, String hint) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported", hint);
  }

  public static SqlException createUnsupportedError(String construct) {
    return createUnsupportedError(construct, "docs/sql.md lists the supported SQL.");
  }
}
