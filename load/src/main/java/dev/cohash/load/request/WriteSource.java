package dev.cohash.load.request;

/**
 * The rows that the partitions compute for a write.
 *
 * @param fragment an encoded {@code OptimizedFragment}, which computes the rows of a partition
 * @param scannedRowCount about the rows that it reads, which decide whom it waits for in the queue
 */
public record WriteSource(byte[] fragment, long scannedRowCount, long deadlineNanos) {}
