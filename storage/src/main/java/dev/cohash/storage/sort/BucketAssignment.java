package dev.cohash.storage.sort;

import java.lang.foreign.MemorySegment;

/**
 * The buckets of the rows of one segment.
 *
 * @param buckets one byte per row
 * @param starts the number of rows before each bucket, and then the row count
 */
public record BucketAssignment(MemorySegment buckets, int[] starts) {}
