package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.cluster.NodeInfo;
import java.util.List;

/**
 * Tells an aggregator where the replicas are, so that it needs no placement of its own.
 *
 * @param replicaIndexes for each partition of the poll in ascending order, the indexes into {@code
 *     members} of its replicas, in order of preference
 * @param silentMemberIndexes members that the coordinator found unresponsive, to probe at once
 * @param avoidedMemberIndexes members that have lost a result of this query, to ask last
 */
public record CellLayout(
    List<NodeInfo> members,
    int[][] replicaIndexes,
    int[] silentMemberIndexes,
    List<Integer> avoidedMemberIndexes) {}
