# Restored coordinators answered exactly, and nodes overwrote the only copies

- **Found by** a model, testing independently. The first half was a recorded limit.
- **Symptom.** Two of three coordinators started from older disks, with the half of the nodes that had missed a batch. The old version was exact.
  One new batch brought the counters level, so the returning nodes replaced 100 acknowledged rows.
- **Cause.** The log was trusted 5 s after any one node confirmed it, and a version was three counters, which a diverged log reaches again.

## Fix

**Identity.** An epoch is one term of one leader process, with a random id. Ratis already stores the leader's client id in each entry
(`LogProtoUtils.toStateMachineLogEntryProto`), so the id needs no further field or entry. A version names the epoch that last changed its counters, and
the state keeps the last version of each epoch. A log includes a version only if it has that epoch, and the epoch got that far.
A version of the released formats has no epoch, and must not exceed the counters at which the first epoch began.

**Quorum.** A batch is acknowledged only after half of the nodes have seen it, and a starting coordinator needs more than half of them.
A running majority of confirmed coordinators can confirm it instead, so a rolling restart needs no node.

| Alternative, rejected unbuilt | Why |
|---|---|
| A hash chain over all commands | Testing that an old hash is an ancestor needs every hash. Epochs need one record for each election. |
| An epoch in every version, changed or not | A disk that lacks only a restart would count as a rollback. |
| Epochs for the entries of the released formats | A coordinator that has them only in a snapshot would compute another history. |
| Wait for all nodes but one | Loads would not need half of the nodes, but 2,000 nodes are rarely all up. |

- **Tests.** `DivergedLogTest`, `StateHistoryTest`, `LastCopyTest`, and the script `restored_majority_is_exact.py`.
- **Cost.** After a majority of the coordinators restarts, answers are approximate and writes fail while half of the nodes or more are down.
  `DECOMMISSION NODE` works meanwhile, for nodes that are destroyed. While more than half are down, a batch commits but its client gets 08007 after 60 s. Each Raft message carries up to 256 epochs of three numbers.
- **What remains.** Nodes hear of a schema or role change without rows at the leader's next poll, normally within half a second, and not before its acknowledgement.
  A restore to a disk without that change is noticed only if a node has heard of it.
- **A wrong first version** waited for half of the nodes only if as many were up. A batch that was loaded during a larger outage could then still be missed.
