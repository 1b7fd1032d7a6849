package dev.cohash.engine.scan;

/** Column indexes of a scan that denote positions in the partition rather than stored values. */
public final class VirtualColumns {
  /** The row's ordinal, as an integer. */
  public static final int ROW_ORDINAL = -1;

  /** The ordinal of the row's parent, as an integer; NULL if a column of the parent key is. */
  public static final int PARENT_ORDINAL = -2;

  private VirtualColumns() {}
}
