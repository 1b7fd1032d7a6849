package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what a client learns of a failure. */
public final class StatementFailures {
  private static final Logger LOG = LoggerFactory.getLogger(StatementFailures.class);

  private StatementFailures() {}

  /** Returns the error to report. The stack trace of a defect goes only to the log. */
  public static SqlException toSqlException(Throwable failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    if (failure instanceof StackOverflowError) {
      return new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the statement is nested too deeply");
    }
    LOG.error("Statement failed", failure);
    return new SqlException(
        SqlState.INTERNAL_ERROR,
        "internal error: " + failure,
        "The coordinator's log has the stack trace.");
  }
}
