package dev.cohash.common.error;

/** Has no stack trace, because a guarded division raises and discards it for every zero divisor. */
public final class DivisionByZeroException extends SqlException {
  public DivisionByZeroException() {
    super(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
