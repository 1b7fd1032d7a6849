package dev.cohash.rpc.query;

/**
 * The result of a fragment over {@code partitions}, each counted once. It cannot be split.
 *
 * @param rows an encoded batch
 */
public record PartialResult(PartitionSet partitions, byte[] rows) {}
