package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.NodeInfo;
import java.time.Duration;
import java.util.Map;

/**
 * Registers a node, if it is new or has restarted, and asks a coordinator for its assignment. A
 * node of another cluster, or one that was decommissioned, is refused with 55000.
 *
 * @param processId random and positive, chosen when the node starts
 * @param version the newest on which the node has acted
 * @param minRevision a coordinator without this revision first catches up with its quorum
 * @param minLoadVersion likewise
 * @param contentIds of the stored replicas, by partition index; the assignment omits the deltas
 *     that they include
 * @param heldVersion a load version up to which the node has each delta that names it as a holder,
 *     as of {@code version}
 */
public record AssignmentRequest(
    NodeInfo node,
    long processId,
    MetadataVersion version,
    long minRevision,
    long minLoadVersion,
    Map<Integer, Long> contentIds,
    long heldVersion,
    VerificationStatus verification)
    implements Request<NodeAssignment> {
  /** A node that has lost its coordinator repeats this request at least this often. */
  public static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
}
