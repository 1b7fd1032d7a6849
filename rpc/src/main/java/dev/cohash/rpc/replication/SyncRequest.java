package dev.cohash.rpc.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;

/**
 * Tells a node the revision that {@code coordinator} has. The node fetches and applies its
 * assignment if it has another revision, and then reports.
 *
 * @param nodeId the intended recipient; another node may have taken its port
 * @param maxWaitMillis after this time the node reports even if it is still applying
 * @param clusterId a node of this cluster also uses a {@code coordinator} that it does not list
 */
public record SyncRequest(
    int nodeId, long revision, Address coordinator, long maxWaitMillis, long clusterId)
    implements Request<NodeReport> {}
