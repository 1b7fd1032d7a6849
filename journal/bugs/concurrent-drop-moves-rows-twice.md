# Two transactions copied and dropped the same table

- **Found by** a model, testing independently.
- **Symptom.** Two overlapping runs of `INSERT INTO sales SELECT * FROM staging; DROP TABLE IF EXISTS staging` both committed, and doubled the rows.
- **Cause.** The commit's checks accepted a table that no longer existed, and so did `IF EXISTS` at the statement.
- **Fix.** A table that the transaction has read must exist at its `DROP` and at the commit (`TransactionChanges.readVersions`); otherwise 40001.
- **Tests.** `concurrent_drop_moves_rows_twice.py`, `AtomicCommitTest`.
