package dev.cohash.estimation.manifest;

/** The rows that a bound covers. */
public enum Extent {
  /** The rows under any one regular root key, or in one family of a split key. */
  ROOT_KEY,

  /** All rows of the partitions. */
  TOTAL
}
