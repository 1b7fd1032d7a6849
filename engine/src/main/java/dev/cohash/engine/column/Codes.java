package dev.cohash.engine.column;

/**
 * A long-encoded column without NULLs as indexes into a dictionary, in which the values in use are
 * distinct. That makes a dense key of a sparse one, such as the timestamps at which months begin,
 * or a product's barcode. Chunks share a dictionary instance for as long as they can.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Codes(int[] values, long[] dictionary) {}
