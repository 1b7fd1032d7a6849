package dev.cohash.storage;

import java.time.Instant;
import java.util.Set;

/** The deltas that a store holds for one batch, whether or not it has applied them. */
public record StagedBatch(long stagingId, Set<Integer> partitionIndexes, Instant stagedAt) {}
