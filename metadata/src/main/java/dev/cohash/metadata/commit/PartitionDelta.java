package dev.cohash.metadata.commit;

import dev.cohash.common.manifest.PartitionStatistics;
import java.util.List;

/**
 * What a batch adds to one partition, or to the replicated tables.
 *
 * @param statistics describes the delta alone; it is merged into the manifest
 * @param holderNodeIds the nodes that have the delta on stable storage, replicas or substitutes
 */
public record PartitionDelta(
    int partitionIndex, PartitionStatistics statistics, List<Integer> holderNodeIds) {}
