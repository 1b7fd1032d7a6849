package dev.cohash.common.format;

/** The order of day and month in a numeric date that ends with its year, such as 01/02/2024. */
public enum DateOrder {
  /** Accepts only the dates that have one reading. */
  UNSPECIFIED,
  MDY,
  DMY
}
