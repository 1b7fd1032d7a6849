# A purge missed a replica that was refilled meanwhile

- **Found by** a model, testing independently.
- **Symptom.** `PURGE DELETED ROWS` succeeded, and a data file still had the deleted row. The purge had found a damaged file, and the node copied its partner's replica before that was rewritten.
- **Cause.** The purge repeated itself only after a change of the placement or the membership. A refill changes neither.
- **Fix.** Each node reports the revision of its imports at which it is purged. The coordinator asks again, until a round in which every node has all its replicas and has imported none.
  A purge that finds damage keeps the damaged files until the replica is refilled; it used to delete them at once, although they might be the last copy.
- **Rejected.** A fixed second round: it rewrites the deletions of concurrent loads too, and a refill can follow any round.
- **Cost.** One more request to each node.
- **Tests.** `purge_misses_refilled_replica.py`, `CorruptionTest`.
