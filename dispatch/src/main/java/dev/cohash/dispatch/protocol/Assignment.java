package dev.cohash.dispatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Defines an attempt. It accompanies each new {@link Poll} until the peer has reported progress.
 *
 * @param timeoutNanos the time until the deadline; clocks of different processes are unrelated
 * @param contentIds the expected content id of each partition of the poll, in ascending order of
 *     partition index
 * @param cell null if the peer executes the partitions; otherwise it is their aggregator
 */
public record Assignment(
    Task task, long timeoutNanos, long[] contentIds, @Nullable CellLayout cell) {}
