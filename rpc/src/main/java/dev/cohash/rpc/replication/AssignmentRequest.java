package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.NodeInfo;

/**
 * Registers a node, if it is new or has restarted, and asks a coordinator for its assignment. A
 * node of another cluster, or one that was decommissioned, is refused with 55000.
 *
 * @param processId random and positive, chosen when the node starts
 * @param version the newest on which the node has acted
 * @param minRevision a coordinator without this revision first catches up with its quorum
 * @param minLoadVersion likewise
 * @param appliedVersion a load version that all the node's replicas have reached; the assignment
 *     omits deltas up to it
 */
public record AssignmentRequest(
    NodeInfo node,
    long processId,
    MetadataVersion version,
    long minRevision,
    long minLoadVersion,
    long appliedVersion)
    implements Request<NodeAssignment> {}
