# An upgrade replays a rejected restore in place of the one that succeeded

**Found by** a model, testing the fix for [unreadable snapshots](batch-ids-make-snapshot-unreadable.md), which caused it.

**How it showed.** Under 0.2.0, two sessions restored different backups at once, and one got `55000`. After the upgrade the metadata was that of the wrong backup, and no partition was available.

**Cause.** A replay must skip a restore that 0.2.0 refused after its entry had committed. `RefusedRestores` took any later restore as proof of that, assuming that one is submitted only to an empty cluster. That check is on the session's side, and races.

**Fix.** The first later batch decides, since it records the load version of the restore that succeeded. Without a batch, a further restore counts only if it began after the first one's entry.

**What remains.** Without a later batch, a racing restore that passed its check before the first entry, but began after it, still looks like a repetition. The old log has nothing else to tell them apart, and both backups still exist.

That case cannot lose an acknowledged row. A batch after either restore decides the replay, so without one the cluster has only the rows of a backup, which nothing changes or deletes.
It cannot give an answer that mixes the two either, because a replica is read only if its content id is the manifest's. The upgraded cluster shows the other backup's tables, with their rows or unavailable,
and schema or role changes made since may be missing. The operator restores the right backup into a new cluster. This is an argument from the code; the race was not reproduced without a batch.
No rule can do better: a refusal by the decoder's random seed and a refusal for an existing table leave the same entries.

**Tests.** `regressions/data-loss/upgrade_replays_rejected_restore.py`, `StuckClusterUpgradeTest`.
