# A transaction's own ADD COLUMN hid a concurrent one

- **Found by** a model, testing independently.
- **Symptom.** An upsert, bound as a whole row, erased a column that another session had added and filled, if its transaction also added a column.
- **Cause.** The commit detects a new column by the column count of the spooled rows. `ADD COLUMN` extended all of them to the current count.
- **Fix.** It extends only rows that have every earlier column. The others fail the commit with 40001, as they do without it.
- **Tests.** `own_add_column_hides_concurrent_column.py`, `AtomicCommitTest`.
