# A restored log did not wait for a member that was no witness

- **Found by** a model, testing independently.
- **Symptom.** A node was absent at `ACCEPT METADATA`, and the other processes were copied. It returned and stored a batch. The copies started while it was paused, and an exact count omitted the batch.
- **Cause.** Only the copy's witnesses were awaited, although any member can have become one since.
- **Fix.** Every member is awaited, unless it was decommissioned or rebuilt elsewhere. `ACCEPT METADATA` records all running processes, and a quorum of those ends the wait.
- **Tests.** `WitnessTest`, `restored_log_ignores_listed_node.py`.
- **Cost.** A node that stays away needs `ACCEPT METADATA` after each power loss, until it is decommissioned or rebuilt.
