# `cluster start` failed after a destroyed node was decommissioned

- **Found by** a model, testing independently.
- **Symptom.** It waited 128 s for the removed node, and then stopped every process.
- **Cause.** The fix of [reopen-after-decommission](reopen-after-decommission.md) recognized a removed node by its `identity`, which was destroyed with the disk.
- **Fix.** `cohash.cluster` has the column `decommissioned_node_ids`, and the launcher reads that.
- **Test.** The script `reopen_after_destroyed_node.py`.
