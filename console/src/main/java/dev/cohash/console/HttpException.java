package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** A malformed request, for which HTTP has a more precise status than its SQLSTATE implies. */
final class HttpException extends SqlException {
  private final int status;

  HttpException(int status, String message) {
    super(SqlState.PROTOCOL_VIOLATION, message);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
