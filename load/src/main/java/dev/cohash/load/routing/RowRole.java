package dev.cohash.load.routing;

/** What a routed row does in its partition. */
public enum RowRole {
  INSERTED,
  /** It replaces any stored row with its primary key. */
  UPSERTED,
  /** It holds only the primary key of a stored row to delete. */
  DELETED_KEY,
  /** It has no columns, and deletes all stored rows of its table. */
  TRUNCATION
}
