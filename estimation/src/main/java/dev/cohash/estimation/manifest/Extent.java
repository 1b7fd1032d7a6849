package dev.cohash.estimation.manifest;

/** The rows that a bound covers. */
public enum Extent {
  /** The rows under any one root key. */
  FAMILY,
  /** All rows of the partitions. */
  TOTAL
}
