package dev.cohash.common.error;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A failure that is reported to the client with a SQLSTATE. */
public class SqlException extends RuntimeException {
  /** A message may quote a value of any length, and each row of a chunk may have an error. */
  private static final int MAX_TEXT_LENGTH = 8_192;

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
    super(abbreviateText(message), cause);
    this.sqlState = sqlState;
    this.hint = hint == null ? null : abbreviateText(hint);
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

  /** Omits the middle, since the explanation may precede or follow a quoted value. */
  private static String abbreviateText(String text) {
    if (text.length() <= MAX_TEXT_LENGTH) {
      return text;
    }
    int keptCount = MAX_TEXT_LENGTH / 4;
    return text.substring(0, text.offsetByCodePoints(0, keptCount - 1))
        + "..."
        + text.substring(text.offsetByCodePoints(text.length(), 1 - keptCount));
  }

  /** Returns whether {@code error}, or the cause that a future has wrapped, is 53100 or 58030. */
  public static boolean isDiskFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof SqlException failure
        && (failure.getSqlState() == SqlState.DISK_FULL
            || failure.getSqlState() == SqlState.IO_ERROR);
  }
}
