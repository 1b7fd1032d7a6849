package dev.cohash.common.access;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The latest {@link Revocation}s of which a process has heard. One {@link
 * Revocation.EvictedRevocations} replaces the earlier ones. Thread-safe.
 */
public final class RevocationLog {
  /**
   * Exceeds the number of relations in a cluster, all of which one statement can affect. It
   * includes the {@link Revocation.EvictedRevocations}.
   */
  static final int MAX_REVOCATION_COUNT = 16_384;

  /** Limits the heap, and the first assignment of a node, which has the whole log. */
  private static final int MAX_GRANT_COUNT = 100_000;

  private final NavigableMap<Long, Set<Revocation>> revocationsByVersion = new TreeMap<>();
  private int revocationCount;
  private long grantCount;
  private long evictedVersion;

  /** Ignores those that it has or has evicted, and evicts the oldest versions. */
  public synchronized void addRevocations(Collection<Revocation> revocations) {
    for (Revocation revocation : revocations) {
      if (revocation.catalogVersion() <= evictedVersion) {
        continue;
      }
      if (revocation instanceof Revocation.EvictedRevocations) {
        evictVersions(revocation.catalogVersion());
      } else if (revocationsByVersion
          .computeIfAbsent(revocation.catalogVersion(), _ -> new LinkedHashSet<>())
          .add(revocation)) {
        revocationCount++;
        grantCount += countGrants(revocation);
      }
    }
    while (revocationCount >= MAX_REVOCATION_COUNT || grantCount > MAX_GRANT_COUNT) {
      evictVersions(revocationsByVersion.firstKey());
    }
  }

  /** Returns those that a catalog of {@code catalogVersion} lacks, the oldest first. */
  public synchronized List<Revocation> listRevocationsAfter(long catalogVersion) {
    List<Revocation> revocations = new ArrayList<>();
    if (catalogVersion < evictedVersion) {
      revocations.add(new Revocation.EvictedRevocations(evictedVersion));
    }
    revocationsByVersion.tailMap(catalogVersion, false).values().forEach(revocations::addAll);
    return List.copyOf(revocations);
  }

  /** Evicts the revocations up to and including {@code lastVersion}. */
  private void evictVersions(long lastVersion) {
    Collection<Set<Revocation>> evicted = revocationsByVersion.headMap(lastVersion, true).values();
    for (Set<Revocation> revocations : evicted) {
      revocationCount -= revocations.size();
      grantCount -= revocations.stream().mapToLong(RevocationLog::countGrants).sum();
    }
    evicted.clear();
    evictedVersion = lastVersion;
  }

  private static int countGrants(Revocation revocation) {
    return revocation instanceof Revocation.RevokedGrants revoked ? revoked.grants().size() : 0;
  }
}
