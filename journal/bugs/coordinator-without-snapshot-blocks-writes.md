# A coordinator without its snapshots became the leader, and blocked all writes

- **Found by** a model, testing independently.
- **Symptom.** After its snapshot files were deleted, a coordinator applied nothing, won an election, and every write was 08007.
- **Cause.** Nothing checked that a snapshot covers the entries before the log's first.
- **Fix.** `RaftDirectory` refuses to start, and names the missing indexes.
- **Tests.** `RaftPowerLossTest`, and the script `coordinator_without_snapshot_blocks_writes.py`.
