package dev.cohash.rpc.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Set;

/**
 * Tells a node the revision that {@code coordinator} has. The node fetches and applies its
 * assignment if it has another revision, and then reports.
 *
 * @param nodeId the intended recipient; another node may have taken its port
 * @param maxWaitMillis after this time the node reports even if it is still applying
 * @param clusterId a node of this cluster also uses a {@code coordinator} that it does not list, if
 *     that one is in the group of those that it knows, and otherwise refuses it with 55000
 * @param memberAddresses all coordinators that the sender knows, which a node stores if they are
 *     the group of those on its disk or in its list
 * @param previousAddresses the coordinators' addresses before the sender's process started
 * @param nonMemberAddresses those of {@code memberAddresses} that are outside the Raft group
 * @param directoryIds see {@link ListCoordinators.Members}
 */
public record SyncRequest(
    int nodeId,
    long revision,
    Address coordinator,
    long maxWaitMillis,
    long clusterId,
    List<Address> memberAddresses,
    List<Address> previousAddresses,
    List<Address> nonMemberAddresses,
    Set<Long> directoryIds)
    implements Request<NodeReport> {}
