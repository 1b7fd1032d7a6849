package dev.cohash.rpc.replication;

/**
 * Counts the changes of the metadata on which a node acts irreversibly.
 *
 * @param clusterId random, and chosen when the cluster is created
 */
public record MetadataVersion(
    long clusterId, long placementVersion, long catalogVersion, long loadVersion) {
  /** The version of a node that has not joined a cluster. */
  public static final MetadataVersion NONE = new MetadataVersion(0, 0, 0, 0);

  /** Returns whether this version is {@code other} or follows it. */
  public boolean includesVersion(MetadataVersion other) {
    return (clusterId == other.clusterId || other.clusterId == 0)
        && placementVersion >= other.placementVersion
        && catalogVersion >= other.catalogVersion
        && loadVersion >= other.loadVersion;
  }
}
