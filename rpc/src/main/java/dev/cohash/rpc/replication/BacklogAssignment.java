package dev.cohash.rpc.replication;

import java.util.List;

/**
 * The backlog of a partition, for one of its holders or replicas.
 *
 * @param nextDeltas the oldest pending deltas, which join the backlog once its holders have stored
 *     them; empty for a node that is no holder
 */
public record BacklogAssignment(Backlog backlog, List<PendingDelta> nextDeltas) {}
