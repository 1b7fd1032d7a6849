package dev.cohash.load;

/**
 * An acknowledged batch.
 *
 * @param repeated whether the batch id had already committed, so that nothing changed
 */
public record LoadResult(long loadVersion, boolean repeated) {}
