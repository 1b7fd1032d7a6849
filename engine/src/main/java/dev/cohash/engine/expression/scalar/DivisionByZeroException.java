package dev.cohash.engine.expression.scalar;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** Has no stack trace, because a guarded division raises and discards it for every zero divisor. */
final class DivisionByZeroException extends SqlException {
  DivisionByZeroException() {
    super(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
