package dev.cohash.storage.replica;

import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.SnapshotContext;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The current version of a partition, and its recent ones, newest first. An older version keeps
 * only its locations in the heap, and is opened again on demand.
 */
record Replica(PartitionSnapshot current, List<RetainedVersion> retainedVersions) {
  private static final int MAX_RETAINED_VERSION_COUNT = 64;
  private static final Duration RETENTION = Duration.ofMinutes(15);

  /** A version outlasts both limits by this time, in which a statement that reads it leases it. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(8);

  static final class RetainedVersion {
    private final PartitionVersion version;
    private final long supersededAtNanos;
    private volatile WeakReference<@Nullable PartitionSnapshot> snapshot;

    /** Such a version may map a deleted file with purged rows, so it must not be copied. */
    private volatile boolean precedesPurge;

    private RetainedVersion(
        PartitionVersion version, @Nullable PartitionSnapshot snapshot, long supersededAtNanos) {
      this.version = version;
      this.supersededAtNanos = supersededAtNanos;
      this.snapshot = new WeakReference<>(snapshot);
    }
  }

  /** Returns this replica with a new current snapshot, which compaction gives an unchanged id. */
  Replica replaceCurrent(PartitionSnapshot snapshot, long nowNanos) {
    if (snapshot.getContentId() == current.getContentId()) {
      return new Replica(snapshot, retainedVersions);
    }
    RetainedVersion previous = new RetainedVersion(current.getVersion(), current, nowNanos);
    return new Replica(
        snapshot, Stream.concat(Stream.of(previous), retainedVersions.stream()).toList());
  }

  /** Adds a peer's older {@code versions}, newest first, unless this replica has them. */
  Replica addVersions(List<PartitionVersion> versions, long nowNanos) {
    Set<Long> contentIds = new HashSet<>();
    return new Replica(
        current,
        Stream.concat(
                retainedVersions.stream(),
                versions.stream().map(version -> new RetainedVersion(version, null, nowNanos)))
            .filter(retained -> contentIds.add(retained.version.state().contentId()))
            .sorted(Comparator.comparingLong(retained -> -retained.version.state().loadVersion()))
            .toList());
  }

  /** Returns the retained versions that may be copied to a peer. */
  List<PartitionVersion> listOlderVersions() {
    return retainedVersions.stream()
        .filter(retained -> !retained.precedesPurge)
        .map(retained -> retained.version)
        .toList();
  }

  /** Keeps the recent versions, and the one that is visible at each of {@code leasedVersions}. */
  Replica removeExpiredVersions(Set<Long> leasedVersions, long nowNanos) {
    List<RetainedVersion> kept = new ArrayList<>();
    long nextLoadVersion = current.getVersion().state().loadVersion();
    int countedVersionCount = 0;
    for (RetainedVersion retained : retainedVersions) {
      long overdueNanos = nowNanos - retained.supersededAtNanos - GRACE_PERIOD.toNanos();
      countedVersionCount += overdueNanos < 0 ? 0 : 1;
      long loadVersion = retained.version.state().loadVersion();
      if ((countedVersionCount <= MAX_RETAINED_VERSION_COUNT && overdueNanos < RETENTION.toNanos())
          || containsAnyInRange(leasedVersions, loadVersion, nextLoadVersion)) {
        kept.add(retained);
      }
      nextLoadVersion = loadVersion;
    }
    return kept.size() == retainedVersions.size() ? this : new Replica(current, List.copyOf(kept));
  }

  private static boolean containsAnyInRange(Set<Long> values, long start, long end) {
    return values.stream().anyMatch(value -> value >= start && value < end);
  }

  /** Ends a purge. The later versions stay readable here, for the statements that use them. */
  Replica removeVersionsSupersededBy(long loadVersion) {
    retainedVersions.forEach(retained -> retained.precedesPurge = true);
    long visibleVersion =
        streamVersions()
            .mapToLong(version -> version.state().loadVersion())
            .filter(version -> version <= loadVersion)
            .max()
            .orElse(0);
    return removeVersions(version -> version.state().loadVersion() < visibleVersion);
  }

  Stream<PartitionVersion> streamVersions() {
    return Stream.concat(
        Stream.of(current.getVersion()),
        retainedVersions.stream().map(retained -> retained.version));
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
