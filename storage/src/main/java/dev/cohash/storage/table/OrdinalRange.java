package dev.cohash.storage.table;

/** The ordinals {@code [start, end)} of one table. */
record OrdinalRange(int start, int end) {
  static final OrdinalRange EMPTY = new OrdinalRange(0, 0);
}
