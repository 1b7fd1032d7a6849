package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;

/** A failure after which the connection cannot continue. The client receives it as FATAL. */
final class FatalProtocolException extends IOException {
  private final SqlException error;

  FatalProtocolException(SqlState sqlState, String message) {
    this(new SqlException(sqlState, message));
  }

  FatalProtocolException(SqlException error) {
    super(error.getMessage());
    this.error = error;
  }

  SqlException getError() {
    return error;
  }
}
