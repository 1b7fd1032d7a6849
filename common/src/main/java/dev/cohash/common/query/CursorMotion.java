package dev.cohash.common.query;

/**
 * The direction of FETCH or MOVE. A negative {@code count} goes backward, or counts from the end.
 */
public record CursorMotion(Kind kind, long count) {
  /** A count that exceeds the rows of any result. */
  public static final int ALL_ROWS = Integer.MAX_VALUE;

  public enum Kind {
    /** Reads every row that it passes. */
    SCAN,
    /** Reads only the row at that distance. */
    RELATIVE,
    /** Reads only the row with that number. */
    ABSOLUTE
  }
}
