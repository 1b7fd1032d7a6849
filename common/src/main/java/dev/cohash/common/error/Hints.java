package dev.cohash.common.error;

/** The hints that errors of several packages share. */
public final class Hints {
  /** For a query that fails because it requires an exact answer. */
  public static final String ACCEPT_ESTIMATES =
      "To accept a labeled estimate, SET cohash.answer_mode = 'best_effort', which is the default for members of the role analysts, or select cohash_answer() in the explicit mode.";

  private Hints() {}
}
