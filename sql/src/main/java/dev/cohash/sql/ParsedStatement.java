package dev.cohash.sql;

/**
 * One syntactically valid statement. It is immutable and may be bound any number of times.
 *
 * @param sql the text of this statement, without the terminating semicolon
 * @param parameterCount the highest {@code n} of its {@code $n} parameters
 */
public record ParsedStatement(String sql, int parameterCount, Category category) {
  /** What a session must know of a statement before it is bound. */
  public enum Category {
    /** SELECT, EXPLAIN and COPY TO. */
    QUERY,
    /** DDL, INSERT, DELETE and COPY FROM. */
    WRITE,
    /** SET, SHOW, RESET, BEGIN, DEALLOCATE and DISCARD. */
    SESSION,
    /** COMMIT and ROLLBACK. */
    TRANSACTION_END
  }
}
