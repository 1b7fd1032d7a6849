package dev.cohash.metadata.cluster;

/**
 * The record of an operator's decision to discard the rows of a partition that had no copy left.
 *
 * @param loadVersion the first version without the rows
 * @param rowCount the rows that were discarded, of all tables
 * @param accepted false until the operator declares the partition complete; until then no answer is
 *     exact
 */
public record PartitionLoss(long loadVersion, long rowCount, boolean accepted) {}
