package dev.cohash.rpc.replication;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a state of the metadata on which a node acts irreversibly.
 *
 * @param clusterId random, and chosen when the cluster is created
 * @param epochId random, and specific to the leader process and term that produced the counters. It
 *     distinguishes diverged logs with equal counters. Null if format version 1 or 2 produced them.
 */
public record MetadataVersion(
    long clusterId,
    long placementVersion,
    long catalogVersion,
    long loadVersion,
    @Nullable Long epochId) {
  /** The version of a node that has not joined a cluster. */
  public static final MetadataVersion NONE = new MetadataVersion(0, 0, 0, 0);

  /** Creates a version that precedes every epoch. */
  public MetadataVersion(
      long clusterId, long placementVersion, long catalogVersion, long loadVersion) {
    this(clusterId, placementVersion, catalogVersion, loadVersion, null);
  }

  /** Returns false for an empty disk, and until the cluster's partitions are placed. */
  public boolean hasPlacement() {
    return placementVersion > 0;
  }

  /**
   * Returns whether no counter is below that of {@code other}. This orders only the versions of one
   * log; {@code MetadataState.includesVersion} tells whether a version belongs to a log.
   */
  public boolean includesVersion(MetadataVersion other) {
    return (clusterId == other.clusterId || other.clusterId == 0)
        && placementVersion >= other.placementVersion
        && catalogVersion >= other.catalogVersion
        && loadVersion >= other.loadVersion;
  }
}
