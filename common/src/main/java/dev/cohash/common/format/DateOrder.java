package dev.cohash.common.format;

/** The order of day and month in a numeric date that ends with its year, such as 01/02/2024. */
public enum DateOrder {
  /** Accepts only the dates that have one reading. */
  UNSPECIFIED,
  MDY,
  DMY;

  /** Returns the order that {@code dateStyle}, a value of the setting DateStyle, names. */
  public static DateOrder fromDateStyle(String dateStyle) {
    return dateStyle.contains("DMY") ? DMY : dateStyle.contains("MDY") ? MDY : UNSPECIFIED;
  }
}
