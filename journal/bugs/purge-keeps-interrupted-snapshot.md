# PURGE left the snapshot of an interrupted transfer

- **Found by** a model, testing independently.
- **Symptom.** The root rows of deleted split keys stayed in a coordinator's `raft/GROUP/tmp/`.
- **Cause.** Ratis deletes neither an unfinished transfer, nor the `sm.tmp*` directory of an interrupted installation.
- **Fix.** A coordinator deletes both at its start. For a transfer that the leader abandoned, a requested snapshot deletes those whose index it covers; Ratis continues none of them.
- **Test.** `RaftPowerLossTest`. The script `purge_keeps_interrupted_snapshot.py` depends on timing.
