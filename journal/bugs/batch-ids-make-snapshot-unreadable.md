# Ordinary batch ids made snapshots and backups unreadable

- **Found by** two models, testing independently.
- **Symptom.** After about 2,000 batches with ids like `sales-2027-01-05-part-007`, no coordinator restarted, and `RESTORE` failed with XX000.
- **Cause.** Batch ids are map keys, and so CBOR property names. Jackson's reader interns names in a table whose hash adds up the words
  after the twelfth byte, and fails when many collide. Its writer checks nothing.
- **Fix.** `Cbor` disables that table, and lifts the limits on names, strings, numbers, depth, tokens and documents. The bytes were intact,
  so existing files open unchanged. Storing ids as values instead would have needed this reader for those files anyway.
- **A second effect.** The table has a random seed, and `RESTORE` decodes in the state machine. So one coordinator could accept a backup that
  another refused. The new decoder has no seed, but it would accept on a replay what had been refused, and later entries would then apply to the
  backup's tables. `RefusedRestores` reads the outcome from [the later entries](upgrade-replays-rejected-restore.md): another restore, or a commit that was checked at an earlier
  load version. A refused restore with neither after it is completed after the upgrade.
- **Tests.** `StoredMetadataTest`, `StuckClusterUpgradeTest`, and the script `batch_ids_make_snapshot_unreadable.py`.
- **Cost.** Decoding allocates a string for each property name.
