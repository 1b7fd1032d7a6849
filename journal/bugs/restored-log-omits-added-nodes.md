# A restored log is exact without the nodes that were added later

- **Found by** a model, while fixing [a stale node's confirmation](stale-node-confirms-restored-log.md); reproduced by another.
- **Symptom.** After 200 rows were acknowledged, `count(*)` is an exact 0 in two cases:
  - Node 0 of two fails, and one is added before the load. The coordinator returns to an earlier file system snapshot, and starts with only node 0.
  - Both nodes fail, and two are added before the load. The coordinator starts from an earlier copy of its directory, with only the original nodes.
- **Cause.** `RollbackDetector.countConfirmations` counts over the nodes of the restored log, which lacks the added witnesses.
  `CopyDetector` cannot recognize a snapshot, so one of two nodes suffices. In the second case, every node of the log reports, and none has seen a later version.
- **Fix.** The running disks equal those of a cluster that was only restarted or moved, so [the previous nodes must witness a change of the membership](../witnesses.md).
- **Tests.** `snapshot_omits_added_node.py` and `copied_log_omits_added_nodes.py`.
