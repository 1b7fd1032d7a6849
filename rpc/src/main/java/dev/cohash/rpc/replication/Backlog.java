package dev.cohash.rpc.replication;

import java.util.List;

/**
 * The deltas of a partition between two watermarks, which a replica that is down has missed. They
 * directly precede its {@link PendingDelta}s, of which there is always one. Only the holders list
 * them, as {@link BacklogEntry}s, and the two content ids prove such a list complete.
 *
 * @param baseVersion the load version after which the deltas begin
 * @param lastVersion that of the last delta, or {@code baseVersion} while there is none
 * @param holderNodeIds the nodes that must each store all of the deltas
 */
public record Backlog(
    long baseVersion,
    long baseContentId,
    long lastVersion,
    long lastContentId,
    List<Integer> holderNodeIds) {}
