package dev.cohash.common.error;

import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client with a SQLSTATE. */
public class SqlException extends RuntimeException {
  private final SqlState sqlState;
  private final @Nullable String hint;

  public SqlException(SqlState sqlState, String message) {
    this(sqlState, message, null, null);
  }

  public SqlException(SqlState sqlState, String message, @Nullable String hint) {
    this(sqlState, message, hint, null);
  }

  public SqlException(
      SqlState sqlState, String message, @Nullable String hint, @Nullable Throwable cause) {
    super(message, cause);
    this.sqlState = sqlState;
    this.hint = hint;
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  public @Nullable String getHint() {
    return hint;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
