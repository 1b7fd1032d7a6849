package dev.cohash.common.query;

/**
 * The merged groups of a result whose range keys have one of the lowest 1 / {@code divisor} of all
 * hashes. Its size is bounded, however many groups the result has.
 *
 * @param divisor a power of two
 * @param rows an encoded batch with the outputs of the fragment's plan
 */
public record GroupSample(int divisor, byte[] rows) {}
