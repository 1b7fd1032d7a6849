# A full disk during an election emptied `raft-meta`, and no coordinator started again

- **Found by** a model, testing independently.
- **Symptom.** All three coordinators had a `raft-meta` of 0 bytes, and exited with "Failed to parse 'term'". Their logs were intact.
- **Cause.** Ratis writes the file through `AtomicFileOutputStream` in a try-with-resources, whose `close` renames the temporary file even after a failed write.
  The digests of snapshots are written in the same way, and Ratis ignores every snapshot if one digest is unreadable.
- **Fix.** At a start, a truncated `raft-meta` is replaced by the last term of the log, and the coordinator is treated as one with an empty disk, so `RecoveryGuard` keeps it from
  contradicting the votes that it forgot. An unreadable digest is computed again; the snapshot has a checksum of its own. Directories that earlier releases left so open too.
- **Tests.** `RaftPowerLossTest`, and the script `full_disk_empties_raft_meta.py`.
- **Cost.** Such a coordinator votes only after hearing from both others.
