package dev.cohash.storage.table;

/**
 * Bounds of the long-encoded values of some rows, from block headers. If every row is NULL, {@code
 * min} exceeds {@code max}. A column without a long encoding has the full range.
 */
public record ValueBounds(long min, long max, boolean mayHaveNulls) {}
