# A copy and a removal destroyed the table's replacement

- **Found by** a model, testing independently.
- **Symptom.** A transaction copied `sales`, another renamed `staging` to `sales`, and the first truncated `sales`. Both committed, and the published rows were in no table.
- **Cause.** The [check between a copy and a removal](failed-commit-deletes-rows.md) is by table id, but each statement resolves its names anew. The new id had no earlier access.
- **Fix.** `ReadTables` keeps what each name meant at the transaction's first read, by any statement. A later write or alteration of a name that now means another table,
  or other columns, fails with 40001. The transaction's own changes and savepoints are followed. This also covers `DELETE`, `UPDATE`, `DROP COLUMN` and a copy through the client.
- **Rejected.** Failing whenever a table that was read has been replaced. A load that only looks up a dimension has a serial order before its replacement.
- **Tests.** `copy_then_drop_hits_replacement.py`, `AtomicCommitTest`.
