# A backup lacks a column that a concurrent purge erased

- **Found by** a model, testing independently.
- **Symptom.** A column was dropped and purged during a slow backup. `BACKUP` and `RESTORE` succeeded, and `SELECT *` then failed with `42703`.
- **Cause.** A purge erases a column without changing the content id. The backup's last check looked only for dropped tables.
- **Fix.** It also starts over if a column was dropped. For backups that 0.4.0 wrote, `RESTORE` asks the nodes for erased columns, and fails with `XX001`, naming the column.
  It restores everything else first, since refusing the partitions would make the whole backup useless.
- **Tests.** `backup_has_erased_column.py`, `RestoredCatalogTest`.
- **Cost.** A `DROP COLUMN` uses up one of a running backup's five attempts. A restore sends one more request to each node.
