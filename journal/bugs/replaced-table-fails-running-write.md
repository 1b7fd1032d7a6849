# A running write got 42P01 when its table was replaced

- **Found by** a model, testing independently.
- **Symptom.** An `UPDATE` or `INSERT ... SELECT` failed with `42P01` while another session dropped and created its table in one transaction. The name existed at every version.
- **Cause.** Nodes refuse to read a dropped table. A query then starts again, but a write passed the error on.
- **Fix.** The write fails with 40001 if a table was dropped since its state was read. It cannot start again, because the batch's digest already has the statement.
- **Test.** `replaced_table_fails_running_write.py`.
