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

**Quorum.** A batch is acknowledged after half of the nodes have seen it, if as many are up, and a starting coordinator needs more than half of them.
A running majority of confirmed coordinators can confirm it instead, so a rolling restart needs no node.

| Alternative, rejected unbuilt | Why |
|---|---|
| A hash chain over all commands | Testing that an old hash is an ancestor needs every hash. Epochs need one record for each election. |
| An epoch in every version, changed or not | A disk that lacks only a restart would count as a rollback. |
| Epochs for the entries of the released formats | A coordinator that has them only in a snapshot would compute another history. |
| Wait for all nodes but one | Closes the case below, but 2,000 nodes are rarely all up. |

- **Tests.** `DivergedLogTest`, `StateHistoryTest`, and the script `k4_restored_majority_is_exact.py`.
- **Cost.** After a majority of the coordinators restarts, answers are approximate and writes fail while half of the nodes or more are down.
  `DECOMMISSION NODE` works meanwhile, for nodes that are destroyed. Each Raft message carries up to 256 epochs of three numbers.
- **What remains.** A batch can commit on any two nodes. If more than half were down then, and exactly those are up after the restore, no running process
  knows of the batch. Only refusing such loads, or the rejected wait, would exclude that. Nodes hear of a schema change within half a second, not before its
  acknowledgement. In both cases the first node that knows more stops the writes, and keeps its data.
