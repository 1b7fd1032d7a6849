package dev.cohash.pgwire;

import dev.cohash.common.error.SqlState;

/** A message that accompanies a successful statement. */
public record Notice(Severity severity, SqlState sqlState, String message) {
  public enum Severity {
    NOTICE,
    WARNING
  }

  public static Notice createNotice(String message) {
    return new Notice(Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message);
  }
}
