package dev.cohash.storage.segment;

/** How the stream of a column is stored. The order of the constants is part of the format. */
public enum ColumnEncoding {
  /** A sequence of {@link PackedLongsWriter}. */
  LONGS,
  /** As {@link #LONGS}, with a {@link DoubleCoding} per block. */
  DOUBLES,
  /** The layout of {@link TextWriter}. */
  TEXT,
  /** Numerics that have no long encoding, as the {@link #TEXT} of their decimal digits. */
  DECIMAL_TEXT,
  /** The values are those of a column of the parent row; only the block headers are stored. */
  PARENT_KEY,
  /** In a patch: a column that it leaves as it is. The stream is empty. */
  UNCHANGED
}
