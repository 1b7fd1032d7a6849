# A restored log was accepted after every node that saw a later batch was wiped

- **Suspected by** a model, from reading [the fix for wiped nodes](wiped-node-confirms-restored-log.md).
- **Symptom.** Two nodes acknowledged 200 rows. The coordinator started from an earlier copy, and both nodes with empty directories. The answer was `exact`, with a count of 0.
- **Cause.** Once every node had reported, empty nodes counted as witnesses, so that a restart with half of the disks wiped recovers by itself.

## Fix

The nodes have no evidence left, but the coordinators have two kinds. Empty nodes now count only if both are clean.

| Evidence | Check |
|---|---|
| A coordinator that was not restored has the batch | The state must include the log of every coordinator, not of a majority. |
| No program can copy a file's change time | `CopyDetector` records that of a marker file whenever the log is confirmed. A restore of only the differing files shows in the open segment, whose change time is then later than its modification time. |

A new directory counts as a copy until its log is confirmed, since it may have been filled from one. A log without any table is accepted regardless, because a first start
may be interrupted before the confirmation. `DECOMMISSION NODE` is the operator's way to accept the log.

| Alternative | Why not |
|---|---|
| Never count empty nodes | It covers snapshots too. But a power loss that also destroys one node of each pair loses nothing, and would then stop the cluster until an operator acts, although wiped replicas are promised to refill themselves. |
| The inode number | A restore may reuse it. |
| The creation time | Java substitutes the modification time where a file system has none, and copies preserve that. |

- **Tests.** The script `wiped_witnesses_confirm_restored_log.py`, three cases of `DivergedLogTest`, and `CopyDetectorTest`.
- **Cost.** After a majority of the coordinators restarts with half of the nodes empty, all coordinators must run. If their directories were copied, or last ran an earlier format, the operator must decommission a node.

## What remains

A snapshot of a file system restores the change times too, and so does, in effect, writing the old bytes into just the files that differ (`rolled_back_disk_is_exact_after_wipe.py`). Take two histories:

1. A batch is acknowledged, every coordinator that has it returns to a snapshot from before it, and every node that saw it is wiped.
2. The cluster loses power at the time of that snapshot, and the same nodes are wiped.

After a snapshot, every disk is the same in both, so no program can tell them apart. The second must recover by itself, so the first does too. Only the rejected first alternative avoids that.

The detection of copies was later deleted, in favor of [recorded witnesses](../witnesses.md).
