# After DISCARD, every partition stayed unavailable

- **Found by** a model, testing independently.
- **Symptom.** In a cluster of two nodes, a lost batch had written a replicated table. Both statements succeeded, and no partition was ever available again.
- **Cause.** A replica serves only beside current replicated tables, which no statement could discard.
- **Fix.** `DISCARD` includes them when no node has their latest version, and then accepts named partitions that have lost nothing.
- **Tests.** `RevertedPartitionTest`, and the script `discard_leaves_replicated_tables_lost.py`.
- **Cost.** One more poll of the nodes.
