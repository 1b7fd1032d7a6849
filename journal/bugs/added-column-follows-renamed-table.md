# An open ADD COLUMN committed to a table that a rebuild had renamed

- **Found by** a model, testing independently.
- **Symptom.** Both transactions committed, and only `old_sales` had the column that was added to `sales`.
- **Cause.** A final `ADD COLUMN` omits the check of its table's definition, so that two can commit concurrently. That omitted the name too.
- **Fix.** The commit still checks the table's id and name.
- **Tests.** `added_column_follows_renamed_table.py`, `AtomicCommitTest`.
