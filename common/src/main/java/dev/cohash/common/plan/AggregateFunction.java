package dev.cohash.common.plan;

/**
 * The aggregate functions of the engine, with PostgreSQL's semantics. AVG, variance, regression and
 * the boolean aggregates are expressions over these, so that their partial results merge.
 */
public enum AggregateFunction {
  /** Counts rows without an argument, and non-NULL values with one; the result is bigint. */
  COUNT,
  /** Exact for integers and numerics. The result has the type of the call's output. */
  SUM,
  /** A floating-point SUM that is rounded only once, so that the order of rows has no effect. */
  REPRODUCIBLE_SUM,
  MIN,
  MAX,
  /** Of bigints; 0 if there is no value. */
  BIT_OR,
  /** Adds bigints as 32 two-bit counters, each of which stops at 3; 0 if there is no value. */
  COUNTER_SUM,
  /** The value of any row, for a column that the group keys determine. */
  ANY_VALUE,
  /** The value of the group's only row; SQLSTATE 21000 if it has several. */
  SINGLE_VALUE,
  /**
   * (value, constant fraction[, bigint weight]), in ascending order of value, or in descending
   * order if the fraction has a negative sign (-0 included). A row counts as {@code weight} rows.
   */
  PERCENTILE_CONT,
  PERCENTILE_DISC,
  /** (value), in the order of the call's {@code orderBy}; includes NULL values. */
  ARRAY_AGG,
}
