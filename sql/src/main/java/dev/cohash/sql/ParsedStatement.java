package dev.cohash.sql;

/**
 * One syntactically valid statement. It is immutable and may be bound any number of times.
 *
 * @param sql the text of this statement, without the terminating semicolon
 * @param parameterCount the highest {@code n} of its {@code $n} parameters
 */
public record ParsedStatement(String sql, int parameterCount) {}
