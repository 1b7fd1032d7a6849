package dev.cohash.common.plan;

/** What an answer may reveal beyond a query's exact result, from the most to the least. */
public enum Disclosure {
  /** The role can read everything from which bounds, unseen groups and plans are derived. */
  FULL,
  /** The role cannot read some keys that the tables reference or are placed by. */
  NO_KEYS,
  /**
   * A view hides rows of one table, each by its own values. Every seen row is then visible, so an
   * estimate may use those rows, but no statistics other than row counts.
   */
  VISIBLE_ROWS,
  /** A view hides rows that any bounds could describe. */
  RESULT_ONLY;

  /** Returns whether plans and the values in error messages would describe hidden rows. */
  public boolean hidesRows() {
    return this == VISIBLE_ROWS || this == RESULT_ONLY;
  }
}
