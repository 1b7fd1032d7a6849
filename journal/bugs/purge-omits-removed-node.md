# PURGE left the replicas of a removed node

- **Found by** a model, testing independently.
- **Symptom.** After `cluster remove-node`, purged rows were still in that node's directory.
- **Cause.** A node leaves the membership before it deletes the replicas that have moved away, and a purge asks only members.
- **Fix.** `remove-node` empties the directory, unless a partition is unavailable, when its files may be the last copy.
- **Limit.** After `DECOMMISSION NODE` in SQL, the operator empties the directory, as the manual now says. A node does not erase itself on a refusal, since the coordinators might be another cluster's or restored ones.
- **Test.** The script `purge_omits_removed_node.py`.
