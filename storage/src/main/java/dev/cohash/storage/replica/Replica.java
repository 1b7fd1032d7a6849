package dev.cohash.storage.replica;

import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.SnapshotContext;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The current version of a partition, and its recent ones, newest first. An older version keeps
 * only its locations in the heap, and is opened again on demand.
 */
record Replica(PartitionSnapshot current, List<RetainedVersion> retainedVersions) {
  private static final int MAX_RETAINED_VERSION_COUNT = 64;
  private static final Duration RETENTION = Duration.ofMinutes(15);

  static final class RetainedVersion {
    private final PartitionVersion version;
    private final long supersededAtNanos = System.nanoTime();
    private volatile WeakReference<PartitionSnapshot> snapshot;

    private RetainedVersion(PartitionSnapshot snapshot) {
      this.version = snapshot.getVersion();
      this.snapshot = new WeakReference<>(snapshot);
    }
  }

  /** Returns this replica with a new current snapshot, which compaction gives an unchanged id. */
  Replica replaceCurrent(PartitionSnapshot snapshot) {
    if (snapshot.getContentId() == current.getContentId()) {
      return new Replica(snapshot, retainedVersions);
    }
    List<RetainedVersion> versions = new ArrayList<>(List.of(new RetainedVersion(current)));
    versions.addAll(
        retainedVersions.subList(
            0, Math.min(retainedVersions.size(), MAX_RETAINED_VERSION_COUNT - 1)));
    return new Replica(snapshot, List.copyOf(versions));
  }

  Replica removeExpiredVersions() {
    long nowNanos = System.nanoTime();
    return keepVersions(retained -> nowNanos - retained.supersededAtNanos < RETENTION.toNanos());
  }

  Replica removeVersionsSupersededBy(long loadVersion) {
    long visibleVersion =
        Stream.concat(
                Stream.of(current.getVersion()),
                retainedVersions.stream().map(retained -> retained.version))
            .mapToLong(version -> version.state().loadVersion())
            .filter(version -> version <= loadVersion)
            .max()
            .orElse(0);
    return removeVersions(version -> version.state().loadVersion() < visibleVersion);
  }

  Replica removeVersions(Predicate<PartitionVersion> condition) {
    return keepVersions(retained -> !condition.test(retained.version));
  }

  Optional<PartitionSnapshot> findSnapshot(long contentId, SnapshotContext context) {
    if (current.getContentId() == contentId) {
      return Optional.of(current);
    }
    for (RetainedVersion retained : retainedVersions) {
      if (retained.version.state().contentId() == contentId) {
        PartitionSnapshot snapshot = retained.snapshot.get();
        if (snapshot == null) {
          snapshot = new PartitionSnapshot(retained.version, context, current);
          retained.snapshot = new WeakReference<>(snapshot);
        }
        return Optional.of(snapshot);
      }
    }
    return Optional.empty();
  }

  /** Returns the current snapshot, and the older ones that are still in the heap. */
  Stream<PartitionSnapshot> streamOpenSnapshots() {
    return Stream.concat(
        Stream.of(current),
        retainedVersions.stream()
            .map(retained -> retained.snapshot.get())
            .filter(Objects::nonNull));
  }

  private Replica keepVersions(Predicate<RetainedVersion> condition) {
    return retainedVersions.stream().allMatch(condition)
        ? this
        : new Replica(current, retainedVersions.stream().filter(condition).toList());
  }
}
