# A stale node confirmed a restored log

- **Found by** a model, testing independently.
- **Symptom.** Node 0 of two fails, a node is added, and 200 rows are acknowledged. The coordinator is restored from an earlier copy, and starts with only node 0. `count(*)` was an exact 0 in three of four runs.
- **Cause.** `RollbackDetector.countConfirmations` counted over the nodes of the restored log, and the batch's witnesses were counted over the later ones. The two sets need not intersect.
- **Fix.** On a new or copied directory, every node of the log must report, and more than half must have their disks. A new directory is included because it may be filled from a copy, or from a coordinator that lags.
  `CopyDetector` now empties the file `verified` instead of deleting it, which tells such a directory from one of an earlier format.
- **Rejected.** Applying the rule to every directory that is not known to be original: an upgrade would then need every node.
- **Tests.** `ReplacedDirectoryTest`, two cases of `CopyDetectorTest`, and `stale_node_confirms_restored_log.py`. One case of `DivergedLogTest` decommissions both absent nodes after a detected copy, and one after an undetected copy.
- **Cost.** After a majority of the coordinators is restored or emptied, each node must be started, with an empty directory if need be, or decommissioned. With two nodes, an empty one must be decommissioned.
- **[What remains](restored-log-omits-added-nodes.md).** The earlier rule still applies to what `CopyDetector` cannot recognize: a file system snapshot, and a copy of a format 1 or 2 directory without its modification times. It also applies to a log without any table.
  If no node of the log retains any later version and the added ones stay down, the running disks equal those of a cluster that was only moved.

The detection of copies was later deleted, in favor of [recorded witnesses](../witnesses.md).
