# DISCARD emptied a partition that a reachable node still had

- **Found by** a model, testing independently.
- **Symptom.** In the state of [the returned node](returned-node-deletes-last-copy.md), `DISCARD LOST PARTITIONS` and `ACCEPT` gave an exact answer of 0 of 1,000 rows.
- **Cause.** `LossAssessor` asked only the assigned nodes.
- **Fix.** It also considers each former replica, both to refuse the statement and as the surviving content. Any unreachable node may have one, so any makes it fail with 55000.
  A former replica with the surviving content first becomes a serving one, since the statement replaces the split keys there.
- **Tests.** `LastCopyTest`, `LostPartitionTest`, and the script `discard_ignores_returned_node.py`.
- **Cost.** Every node must be up or decommissioned for the statement.
