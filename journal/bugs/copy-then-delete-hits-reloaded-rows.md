# A copy and a DELETE destroy a concurrent reload (open)

- **Found by** a model, testing independently.
- **Symptom.** A transaction copies or exports a table, another commits `TRUNCATE` and new rows, and the first deletes all rows. Both commit. PostgreSQL would block the `TRUNCATE`.
- **Cause.** [`ReadTables`](copy-then-drop-hits-replacement.md) compares ids and names, which `TRUNCATE` keeps.
- **Tried.** Commit 44ace562 kept the version of each first read, and failed a removal if a later write removed rows and covered all keys. The guess was wrong:
  the `TableWrite` of a truncation covers only the keys that it inserts. Failing on any removal would also refuse concurrent deletions of different rows.
- **Next.** Record the truncation in `TableWrite`, and restore that commit's check and its tests.
- **Test.** `copy_then_delete_hits_reloaded_rows.py`, which fails.
