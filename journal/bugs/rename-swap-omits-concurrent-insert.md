# A rebuild that kept the old table omitted an acknowledged row

- **Found by** a model, testing independently.
- **Symptom.** `RENAME TO sales_old`, `CREATE TABLE sales` and `INSERT ... SELECT` committed, and a row that another session had inserted meanwhile was only in `sales_old`.
- **Cause.** The [earlier fix](rebuild-drops-concurrent-insert.md) checked for concurrent writes only if the transaction removed a table or a column.
- **Fix.** The commit also checks each table that the transaction has both read and altered. That covers renamed columns, a new default with a backfill,
  and a copy through the client. `ADD COLUMN` with a backfill is exempt, since the other batch can be ordered after it.
- **Tests.** The script `rename_swap_omits_concurrent_insert.py`, and `AtomicCommitTest`.
- **Cost.** Such a migration gets `40001` while a feed writes its table.
