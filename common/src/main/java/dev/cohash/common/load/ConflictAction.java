package dev.cohash.common.load;

/** What a load does with a row whose primary key exists. */
public enum ConflictAction {
  /** Fails the batch with SQLSTATE 23505. */
  ERROR,
  /** Keeps the stored row. */
  IGNORE,
  /** Replaces the stored row as a whole. */
  REPLACE,
}
