# PURGE left the replicas of a removed node

- **Found by** a model, testing independently.
- **Symptom.** After `cluster remove-node`, purged rows were still in that node's directory.
- **Cause.** A node leaves the membership before it deletes the replicas that have moved away, and a purge asks only members.
- **Fix.** `remove-node` empties the directory, unless a partition is unavailable, when its files may be the last copy.
- **In SQL.** `DECOMMISSION NODE` has [its own fix](purge-omits-decommissioned-node.md).
- **Test.** The script `purge_omits_removed_node.py`.
