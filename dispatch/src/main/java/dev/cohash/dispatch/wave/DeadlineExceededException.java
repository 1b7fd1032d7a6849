package dev.cohash.dispatch.wave;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** SQLSTATE 53000 for a query that has neither an answer nor another error at its deadline. */
public final class DeadlineExceededException extends SqlException {
  DeadlineExceededException() {
    super(
        SqlState.INSUFFICIENT_RESOURCES,
        "the result could not be completed within the deadline",
        "Increase cohash.deadline.");
  }
}
