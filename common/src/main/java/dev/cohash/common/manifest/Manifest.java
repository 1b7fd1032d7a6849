package dev.cohash.common.manifest;

import java.util.List;

/** Describes every partition at one load version, whether or not its replicas are reachable. */
public record Manifest(
    long loadVersion, List<PartitionEntry> partitions, PartitionEntry replicated) {
  public PartitionEntry getEntry(int partitionIndex) {
    return partitionIndex == PartitionEntry.REPLICATED_PARTITION_INDEX
        ? replicated
        : partitions.get(partitionIndex);
  }
}
