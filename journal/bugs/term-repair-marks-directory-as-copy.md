# The repair of `raft-meta` made an original directory count as a copy

- **Found by** a model, testing independently. [The fix for a stale node's confirmation](stale-node-confirms-restored-log.md) caused it; no release had it.
- **Symptom.** The coordinators [repaired their `raft-meta`](full-disk-empties-raft-meta.md), and restarted before the log was verified. With two of three nodes, answers stayed approximate until the third started.
- **Cause.** The repair deleted `caught-up`, and `RecoveryGuard` recreated it with a new change time, which `CopyDetector` treats as evidence of a copy.
- **Fix.** The repair leaves `caught-up` unchanged and creates `lost-vote`, which has the same effect on voting. `RecoveryGuard` deletes it once the log has caught up.
- **Rejected.** Deleting `verified` with the marker: a copy of that directory could then go undetected.
- **Tests.** `CopyDetectorTest.directoryStaysOriginalDuringAndAfterTheRepairOfItsTermFile`, and `term_repair_marks_directory_as_copy.py`.

The detection of copies was later deleted, in favor of [recorded witnesses](../witnesses.md).
