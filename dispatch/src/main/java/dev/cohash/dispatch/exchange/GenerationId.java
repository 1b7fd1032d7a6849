package dev.cohash.dispatch.exchange;

/**
 * Identifies a generation.
 *
 * @param exchangeId random, so that no two executions of an exchange share it
 */
public record GenerationId(long exchangeId, int index) {}
