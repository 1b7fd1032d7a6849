package dev.cohash.sql.statement;

/** What one session can do to another. */
public enum SessionSignal {
  CANCEL("pg_cancel_backend"),
  TERMINATE("pg_terminate_backend");

  private final String functionName;

  SessionSignal(String functionName) {
    this.functionName = functionName;
  }

  public String getFunctionName() {
    return functionName;
  }
}
