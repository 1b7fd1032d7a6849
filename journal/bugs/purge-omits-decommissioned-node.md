# PURGE left the rows of a node that SQL had decommissioned

- **Found by** a model, testing independently, with [the same bug of `remove-node`](purge-omits-removed-node.md).
- **Symptom.** An operator who stopped the node as soon as `cohash.nodes` omitted it kept all its rows on its disk, and later purges succeeded.
- **Cause.** The node left the membership with its last move, but kept moved replicas for 30 s, and a purge asks only members.
- **Fix.** The leader first runs a purge on that node (`NodeRemovalPlanner`), which ends when it stores no replica and no delta. The node waits 8 s instead of 30 s,
  and as before for leases and for two other nodes to confirm each partition.
- **Rejected.** A node could erase itself when it is refused, but the coordinators might be another cluster's or restored ones, and it may be stopped by then.
- **Limit.** A node that is down, cannot write, or has a partition with fewer than two other reachable copies is removed at once, with a warning in the log: a decommission
  must not wait for an outage. So is one whose purge fails, after at most 2 minutes.
- **Test.** `BackupTest.decommissionedNodeLeavesTheClusterWithoutRows`.
- **Cost.** A decommission takes about 10 s longer.
