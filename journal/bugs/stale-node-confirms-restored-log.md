# A stale node confirms a restored log (open)

- **Found by** a model, testing independently.
- **Symptom.** Node 0 of two fails, a node is added, and 200 rows are acknowledged. The coordinator is restored from an earlier copy, and starts with only node 0. `count(*)` was an exact 0 in three of four runs.
- **Cause.** `RollbackDetector.countConfirmations` counts over the nodes of the restored log, and the batch's witnesses were counted over the later ones. The two sets need not intersect.
- **Not tried,** for lack of time. A directory that `CopyDetector` marks as a copy could require all nodes of its log. That needs a remedy for a node that is destroyed.
- **Test.** `stale_node_confirms_restored_log.py`, expected to fail.
