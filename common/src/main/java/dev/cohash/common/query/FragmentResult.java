package dev.cohash.common.query;

import dev.cohash.common.vector.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What the data nodes returned for one fragment.
 *
 * @param partialResults results of disjoint sets of partitions, not yet merged with each other. A
 *     fragment over only replicated tables has one, or none if no node answered.
 * @param includedPartitions the partitions that {@code partialResults} count, each exactly once
 * @param missingPartitions every other partition, by the reason for its absence
 * @param executionCount partition executions requested, including hedges and retries
 */
public record FragmentResult(
    List<Batch> partialResults,
    BitSet includedPartitions,
    Map<MissingReason, BitSet> missingPartitions,
    int executionCount,
    int hedgeCount) {}
