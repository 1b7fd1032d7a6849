package dev.cohash.dispatch.wave;

/**
 * A finished answer.
 *
 * @param includedShare the share of all data that {@code value} reflects; 1 only if no wave can
 *     improve it
 * @param usefulShare the share that is predicted to give useful intervals, up to 1
 */
public record WaveAnswer<T>(T value, double includedShare, double usefulShare) {}
