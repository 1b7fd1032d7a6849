package dev.cohash.pgwire;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.AnswerLayout;
import org.jspecify.annotations.Nullable;

/**
 * A message that accompanies a successful statement.
 *
 * @param layout that of the answer, if this notice is its label
 */
public record Notice(
    Severity severity, SqlState sqlState, String message, @Nullable AnswerLayout layout) {
  public enum Severity {
    NOTICE,
    WARNING
  }

  public Notice(Severity severity, SqlState sqlState, String message) {
    this(severity, sqlState, message, null);
  }

  public static Notice createLabel(String message, AnswerLayout layout) {
    return new Notice(Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message, layout);
  }

  public static Notice createNotice(String message) {
    return new Notice(Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message);
  }
}
