# A copy and a DELETE destroy a concurrent reload

- **Found by** a model, testing independently.
- **Symptom.** A transaction copies or exports a table, another commits `TRUNCATE` and new rows, and the first deletes all rows. Both commit. PostgreSQL would block the `TRUNCATE`.
- **Cause.** [`ReadTables`](copy-then-drop-hits-replacement.md) compares ids and names, which `TRUNCATE` keeps.
- **Tried.** Commit 44ace562 kept the version of each first read, and failed a removal if a later write removed rows and covered all keys. The guess was wrong:
  the `TableWrite` of a truncation covers only the keys that it inserts. Failing on any removal would also refuse concurrent deletions of different rows.
- **Fix.** `TableWrite` marks a truncation, and the replicated state keeps each table's last one, so the check does not depend on the bounded commit history.
  `DELETE`, `UPDATE`, an upsert, `TRUNCATE`, `DROP TABLE` and `DROP COLUMN` fail with 40001 if it follows the first read. A read of a pinned version counts at the latest version.
- **Cascades.** A `DELETE` also checks each table to which it cascades. A model found that those were not checked for a replacement by `DROP` or `RENAME` either.
- **Cost.** One optional field each in the log and the snapshot. A reload by `DELETE` is not detected, and PostgreSQL does not block it either.
- **Test.** `copy_then_delete_hits_reloaded_rows.py`, `AtomicCommitTest`.
