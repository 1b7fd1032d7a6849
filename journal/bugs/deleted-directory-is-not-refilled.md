# A node never rewrote its replicas after `data/` was deleted

- **Found by** a model, testing independently.
- **Symptom.** After `rm -r data`, the node's replicas stayed missing until a restart, which lost what it still had in memory.
- **Cause.** `data/`, `staged/` and `scratch/` were created only at the start.
- **Fix.** `Disk.createFile` creates a missing one, as long as the node's own directory exists.
- **Tests.** The script `deleted_directory_is_not_refilled.py`, and `LateDamageTest`.
