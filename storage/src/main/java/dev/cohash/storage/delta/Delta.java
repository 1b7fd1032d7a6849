package dev.cohash.storage.delta;

import dev.cohash.common.manifest.PartitionStatistics;

/** Changes to one partition, as opaque checksummed bytes, and the statistics of the added rows. */
public record Delta(byte[] bytes, PartitionStatistics statistics) {}
