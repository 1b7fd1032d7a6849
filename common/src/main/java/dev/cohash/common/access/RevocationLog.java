package dev.cohash.common.access;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The latest {@link Revocation}s of which a process has heard. Thread-safe. */
public final class RevocationLog {
  /** Exceeds the number of relations in a cluster, all of which one statement can affect. */
  static final int MAX_REVOCATION_COUNT = 16_384;

  private final NavigableMap<Long, Set<Revocation>> revocationsByVersion = new TreeMap<>();
  private int revocationCount;

  /** Ignores those that it has, and evicts the oldest versions. */
  public synchronized void addRevocations(Collection<Revocation> revocations) {
    for (Revocation revocation : revocations) {
      if (revocationsByVersion
          .computeIfAbsent(revocation.catalogVersion(), _ -> new LinkedHashSet<>())
          .add(revocation)) {
        revocationCount++;
      }
    }
    while (revocationCount > MAX_REVOCATION_COUNT && revocationsByVersion.size() > 1) {
      revocationCount -= revocationsByVersion.pollFirstEntry().getValue().size();
    }
  }

  /** Returns those that a catalog of {@code catalogVersion} lacks, the oldest first. */
  public synchronized List<Revocation> listRevocationsAfter(long catalogVersion) {
    return revocationsByVersion.tailMap(catalogVersion, false).values().stream()
        .flatMap(Set::stream)
        .toList();
  }
}
