package dev.cohash.metadata.state;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The manifests of the latest load versions, within a heap budget. Snapshots omit them. */
final class RecentManifests {
  private static final int MAX_VERSION_COUNT = 64;

  /** The heap that the statistics of one column of one partition take. */
  private static final int COLUMN_BYTES = 56;

  /** An eighth of the heap: 64 versions of 28 columns in 4,000 partitions take 400 MB. */
  private static final long MAX_COLUMN_COUNT = Runtime.getRuntime().maxMemory() / 8 / COLUMN_BYTES;

  /** {@code columnCount} counts only the entries that the previous manifest does not share. */
  private record RetainedManifest(
      Manifest manifest, Catalog lastCatalog, long columnCount, int incompletePartitionCount) {}

  private final NavigableMap<Long, RetainedManifest> manifests = new TreeMap<>();

  @SuppressWarnings("ReferenceEquality") // Only identical entries share memory.
  synchronized void addManifest(Manifest manifest, Catalog catalog, int incompletePartitionCount) {
    RetainedManifest current = manifests.get(manifest.loadVersion());
    if (current != null && current.manifest() == manifest) {
      manifests.put(
          manifest.loadVersion(),
          new RetainedManifest(manifest, catalog, current.columnCount(), incompletePartitionCount));
      return;
    }
    RetainedManifest previous = manifests.get(manifest.loadVersion() - 1);
    if (previous == null) {
      manifests.clear();
    }
    long columnCount = 0;
    for (int index = 0; index < manifest.partitions().size(); index++) {
      PartitionEntry entry = manifest.getEntry(index);
      if (previous == null || previous.manifest().getEntry(index) != entry) {
        columnCount += StatisticsCodec.countColumns(entry.statistics());
      }
    }
    manifests.put(
        manifest.loadVersion(),
        new RetainedManifest(manifest, catalog, columnCount, incompletePartitionCount));
    while (manifests.size() > MAX_VERSION_COUNT
        || (manifests.size() > 2 && countColumns() > MAX_COLUMN_COUNT)) {
      manifests.pollFirstEntry();
    }
  }

  synchronized void removeManifestsBefore(long loadVersion) {
    manifests.headMap(Math.min(loadVersion, manifests.lastKey())).clear();
  }

  synchronized Optional<Manifest> findManifest(long loadVersion) {
    return Optional.ofNullable(manifests.get(loadVersion)).map(RetainedManifest::manifest);
  }

  synchronized Manifest getManifest(long loadVersion) {
    return getRetainedManifest(loadVersion).manifest();
  }

  synchronized Catalog getLastCatalog(long loadVersion) {
    return getRetainedManifest(loadVersion).lastCatalog();
  }

  synchronized int countIncompletePartitions(long loadVersion) {
    return getRetainedManifest(loadVersion).incompletePartitionCount();
  }

  private RetainedManifest getRetainedManifest(long loadVersion) {
    RetainedManifest retained = manifests.get(loadVersion);
    if (retained == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "load version %d is not available; versions %d to %d are"
              .formatted(loadVersion, manifests.firstKey(), manifests.lastKey()),
          "Use RESET cohash.load_version to read the latest version.");
    }
    return retained;
  }

  private long countColumns() {
    return manifests.values().stream().mapToLong(RetainedManifest::columnCount).sum();
  }
}
