# `cluster start` failed after DECOMMISSION NODE

- **Found by** a model, testing independently.
- **Symptom.** It waited 128 s for the removed node, and then stopped every process.
- **Cause.** The launcher waited for each node of `cluster.json`, although the coordinators refuse a decommissioned id.
- **Fix.** A node that has joined the cluster once, and that `cohash.nodes` no longer lists, is stopped instead of awaited.
- **Test.** The script `reopen_after_decommission.py`.
