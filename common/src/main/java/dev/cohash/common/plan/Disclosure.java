package dev.cohash.common.plan;

/** What an answer may reveal beyond a query's exact result, from the most to the least. */
public enum Disclosure {
  /** The role can read everything from which bounds, unseen groups and plans are derived. */
  FULL,
  /** The role cannot read some keys that the tables reference or are placed by. */
  NO_KEYS,
  /** A view hides rows, which bounds, plans and the values in error messages would describe. */
  RESULT_ONLY
}
