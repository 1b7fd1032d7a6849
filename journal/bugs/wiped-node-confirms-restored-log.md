# A wiped node confirmed a restored coordinator's log

- **Found by** a model, testing [the fix for restored majorities](k4-restored-majority-is-exact.md). Release 0.2.0 has it too.
- **Symptom.** Two nodes acknowledged 200 rows. The coordinator started from an earlier copy, one node with an empty directory, and the other was down.
  The answer was `exact`, with a count of 0.
- **Cause.** `RollbackDetector` did not count an empty node as a witness. But `NodeSynchronizer` gave that node an assignment from the untrusted log,
  and its next report confirmed the log with the log's own version.

## Fix

An empty node registers, but gets an assignment only from a state that a majority of verified coordinators confirm. Asking only whether the
coordinator trusts its own log is not enough: one that has run all the time may lag, and the node would carry its version to a restored one.

Empty nodes still count in two cases, since the cluster could otherwise never start:

| Case | Why no evidence is ignored |
|---|---|
| A quorum showed this process the log before the partitions were placed | It is the first start. A backup from the middle of the first start looks the same, and still needs reports from more than half of the nodes. |
| Every serving node has reported, and [the coordinators show no sign of a restore](wiped-witnesses-confirm-restored-log.md) | No disk is left that could contradict the log. |

- **Tests.** Four cases of `DivergedLogTest`, two of which failed before, and the script `wiped_node_confirms_restored_log.py`.
- **Cost.** After a majority of the coordinators restarts, empty nodes count as down until all nodes have reported or are decommissioned.

The detection of copies was later deleted, in favor of [recorded witnesses](../witnesses.md).
