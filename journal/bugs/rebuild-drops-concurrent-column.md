# A rebuild drops a concurrently added column

- **Found by** a model, testing independently.
- **Symptom.** A transaction copies a table, another adds a column, and the first drops the table and renames the copy. Both commit, and the column is gone.
- **Cause.** `ReadTables.checkTarget` allows further columns, as a write of rows must, also before `DROP TABLE`.
- **Fix.** `DROP TABLE` fails with 40001 if the table has gained another transaction's column since its first read, also after the transaction's own schema changes.
  So do `DELETE` and `TRUNCATE`, which removed that column's values after a copy or an export; and `RENAME TO`, after which the copy could take the name.
- **Test.** `rebuild_drops_concurrent_column.py`, `rebuild_loses_concurrent_migration.py`, `AtomicCommitTest`.
