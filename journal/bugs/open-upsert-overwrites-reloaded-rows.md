# An open upsert overwrote a concurrent reload

- **Found by** a model, testing independently.
- **Symptom.** A transaction reads a table and upserts derived rows, another commits `TRUNCATE` and new rows, and the first commits. A reloaded value was lost, and a truncated row returned.
- **Cause.** [The check for a truncation](copy-then-delete-hits-reloaded-rows.md) ran only at the statement.
- **Fix.** The log entry carries the version of each first read. It fails with 40001 if a table that was read and then written, renamed or deprived of a column has been truncated since.
- **Cost.** One optional field in the log.
- **Tests.** `open_upsert_overwrites_reloaded_rows.py`, `AtomicCommitTest`.
