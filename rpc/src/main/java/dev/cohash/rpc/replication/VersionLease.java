package dev.cohash.rpc.replication;

import dev.cohash.rpc.Message;
import java.time.Duration;
import java.util.Set;

/**
 * Makes a node keep, for another {@link #DURATION}, what the long statements of a coordinator read.
 *
 * @param placementVersion the oldest placement by which one of them finds replicas
 */
public record VersionLease(Set<Long> loadVersions, long placementVersion) implements Message {
  public static final Duration DURATION = Duration.ofSeconds(30);
}
