package dev.cohash.metadata.raft;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.rpc.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of one coordinator's metadata service. The counts take effect only when the cluster
 * is first created.
 *
 * @param coordinatorIndex this coordinator's index in {@code coordinatorAddresses}
 * @param coordinatorAddresses the transport addresses of all coordinators, members of the Raft
 *     group or not, in the same order on each
 * @param initialNodeCount partitions are placed once this many nodes have registered
 * @param repairGracePeriod how long a node may be down before its replicas are rebuilt elsewhere
 */
public record MetadataConfig(
    int coordinatorIndex,
    List<Address> coordinatorAddresses,
    Path dataDirectory,
    int partitionCount,
    int initialNodeCount,
    int replicationFactor,
    Duration repairGracePeriod) {

  public static final int DEFAULT_REPLICATION_FACTOR = 2;
  public static final Duration DEFAULT_REPAIR_GRACE_PERIOD = Duration.ofMinutes(10);

  /** Includes the coordinators that were dropped. */
  public static final int MAX_LISTED_COORDINATOR_COUNT = 64;

  public MetadataConfig {
    checkArgument(
        coordinatorAddresses.size() <= MAX_LISTED_COORDINATOR_COUNT,
        "%s coordinators are listed; the limit is %s",
        coordinatorAddresses.size(),
        MAX_LISTED_COORDINATOR_COUNT);
    coordinatorAddresses = List.copyOf(coordinatorAddresses);
    checkArgument(
        coordinatorIndex >= 0 && coordinatorIndex < coordinatorAddresses.size(),
        "coordinatorIndex %s is not an index into %s coordinator addresses",
        coordinatorIndex,
        coordinatorAddresses.size());
    checkArgument(partitionCount > 0, "partitionCount is %s, not positive", partitionCount);
    checkArgument(initialNodeCount > 0, "initialNodeCount is %s, not positive", initialNodeCount);
    checkArgument(
        replicationFactor == 2 || replicationFactor == 3,
        "replicationFactor is %s, not 2 or 3",
        replicationFactor);
  }
}
