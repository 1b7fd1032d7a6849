# A long history of revocations kept every empty or new node out

- **Found by** a model, which reviewed the fix of [cut-off-coordinator-ignores-revoke.md](cut-off-coordinator-ignores-revoke.md). That fix caused it, and no release has it.
- **Symptom.** After 16,400 revocations of all privileges from 70 roles, a node with an empty disk never became current, and nothing was logged.
- **Cause.** `RevocationLog` limited the number of revocations, but each has up to 10,000 grants. A node's first assignment has the whole log, which here had 8 million grants.
- **Fix.** The log also keeps at most 100,000 grants, even if one statement revokes more. It used to forget evicted revocations silently.
  Now one `EvictedRevocations` with the last evicted version replaces them, and reaches the nodes and the coordinators like any revocation. A coordinator whose catalog is older than that version refuses every role but `admin`.
- **Rejected.** Only weighing the entries. A cut-off coordinator would then serve a privilege whose revocation a large `REVOKE` had evicted.
- **Tests.** `revocation_history_blocks_new_node.py`. In `RevocationsTest`, `logLimitsItsGrantCount` and `evictedRevocationStillDeniesAccess` failed without the fix.
- **Cost.** A coordinator without a quorum that has missed more than the log keeps refuses ordinary roles at once, instead of after two minutes. No stored format changed.
