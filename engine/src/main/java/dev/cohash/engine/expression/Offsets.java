package dev.cohash.engine.expression;

/**
 * A long-encoded column without NULLs as 32-bit differences from {@code min}. Row numbers and group
 * slots are ints, so a key in this form is never widened to 64 bits and narrowed again.
 *
 * @param max an upper bound of the column, less than 2^31 above {@code min}
 */
public record Offsets(int[] values, long min, long max) {}
