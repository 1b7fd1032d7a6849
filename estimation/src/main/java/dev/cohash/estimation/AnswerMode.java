package dev.cohash.estimation;

/** The values of {@code cohash.answer_mode}. */
public enum AnswerMode {
  /** An answer may be approximate, and carries interval and label columns. */
  BEST_EFFORT,
  /** An exact answer with only the query's own columns, or SQLSTATE 53000. */
  EXACT,
  /** As {@link #EXACT}, unless the query selects {@code cohash_answer()}. */
  EXPLICIT,
  /** As {@link #EXACT}, with the columns of {@link #BEST_EFFORT}. Only exports use it. */
  LABELED_EXACT,
}
