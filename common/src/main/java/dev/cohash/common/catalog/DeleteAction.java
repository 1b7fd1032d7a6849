package dev.cohash.common.catalog;

/** What deleting a row does to the rows of a table that is colocated with it. */
public enum DeleteAction {
  RESTRICT,
  CASCADE
}
