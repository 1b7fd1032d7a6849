# Dropping a child and its parent made every table unreadable

- **Found by** two models, testing independently.
- **Symptom.** `DROP TABLE child, parent` just after the child's first load: each pass of the nodes failed with "the table with id 2 was
  dropped", also after a restart.
- **Cause.** A node marked as dropped only the tables of which it stored rows, so the parent but not the child. Joining the child's pending
  rows to the parent threw. One exception ended the pass for all partitions, and no catch-up started after a failed pass.
- **Fix.** `BatchApplier` marks the dropped tables among those in a delta before it applies it. Any failure but one of the disk now
  affects one partition, which the `Reconciler` copies from a peer and retries every 10 s.
- **Rejected.** Marking every id that the catalog lacks: the set would grow with tables that never had rows here, and a mark is permanent.
- **Tests.** `ReplicaStoreTest`, `RepairScenarioTest`, `StuckClusterUpgradeTest`, and the script `dropped_parent_blocks_cluster.py`.
- **Cost.** None measured.
