# `cluster start` failed after DECOMMISSION NODE

- **Found by** a model, testing independently.
- **Symptom.** It waited 128 s for the removed node, and then stopped every process.
- **Cause.** The launcher waited for each node of `cluster.json`, although the coordinators refuse a decommissioned id.
- **Fix.** A removed node is stopped instead of awaited; see also [reopen-after-destroyed-node](reopen-after-destroyed-node.md).
- **Test.** The script `reopen_after_decommission.py`.
