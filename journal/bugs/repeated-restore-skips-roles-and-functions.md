# A second restore reports a backup that it did not restore

- **Found by** a model, testing independently.
- **Symptom.** Two backups had one load version. After the earlier one, the restore of the later one succeeded and changed nothing, so a dropped role still logged in.
- **Cause.** A repetition was recognized by tables, views and content ids only.
- **Fix.** Merging the backup again must leave the whole catalog unchanged. My first version had only that rule, which cannot tell a role of the earlier backup from one that the new cluster
  created itself. So the state also records a hash of the restored backup's roles. Without a matching hash, the current roles must be equal,
  or the nodes must still be reading that index file. A tester found that an unfinished restore of 0.4.0 could not be repeated without the last rule.
- **Tests.** `repeated_restore_skips_roles_and_functions.py`, `RestoredCatalogTest`, `CatalogRestoresTest`.
- **Cost.** One field in format 5. A cluster can restore only one backup, even if that has no table.
