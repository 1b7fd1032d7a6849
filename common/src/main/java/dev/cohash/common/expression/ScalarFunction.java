package dev.cohash.common.expression;

/**
 * The scalar operations of the engine, with PostgreSQL's semantics. Unless a constant says
 * otherwise, a NULL argument gives NULL. "One type" means the same kind (text, varchar and char
 * count as one) and, for numerics, the same scale.
 */
public enum ScalarFunction {
  /** Any number of boolean arguments; three-valued. */
  AND,
  OR,
  NOT,
  /** Two arguments of one type, as for the other comparisons. */
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** Never NULL. */
  IS_NOT_DISTINCT,
  /** Never NULL. */
  IS_NULL,
  /** (value, candidate...), all of one type; three-valued. */
  IN,
  /** (condition, result)..., otherwise. A result is evaluated only for the rows that select it. */
  CASE,
  COALESCE,
  /** Ignores NULL arguments, as does LEAST. */
  GREATEST,
  LEAST,
  /** (value[, time zone]) to the type of the call. */
  CAST,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  NEGATE,
}
