package dev.cohash.storage.segment;

/** What the rows of a segment mean. The order of the constants is part of the format. */
public enum SegmentKind {
  /** Rows of a replica, with the join index if the table has a parent. */
  STORED,
  /** In a delta: rows with new primary keys. */
  INSERTED,
  /** In a delta: rows that replace any earlier row with the same primary key. */
  UPSERTED,
  /** In a delta: the primary keys of earlier rows to delete with their descendants. */
  DELETED_KEYS,
  /** As {@link #STORED}, but ordered by bucket first. */
  BUCKETED,
  /** In a delta: one row without columns, which deletes all earlier rows of the table. */
  TRUNCATION,
  /**
   * In a delta, for a table without a primary key: deletes every earlier row that equals one of
   * these in the columns that the segment's layout lists as its primary key.
   */
  DELETED_ROWS,
  /** The only segment of a delta. The deltas after it apply to the result of those before it. */
  STEP_BOUNDARY,
  /** The only segment of a patch: new streams for some columns of its table's segment in a run. */
  PATCH
}
