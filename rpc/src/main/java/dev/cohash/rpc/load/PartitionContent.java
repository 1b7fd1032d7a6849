package dev.cohash.rpc.load;

/** One version of one partition. */
public record PartitionContent(int partitionIndex, long contentId) {}
