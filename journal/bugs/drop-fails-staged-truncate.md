# A commit failed with XX000 after a concurrent drop of a truncated table

- **Found by** a model, with the check of transaction pairs on the nodes' write path.
- **Symptom.** A transaction truncates a child table and runs a large `UPDATE` in its hierarchy, and another drops that child. `COMMIT` failed with `XX000`, and stored nothing. 0.4.0 reports `40001`.
- **Cause.** Since 8b2edb17, a commit lists the ancestors of the tables that it has dropped, and looked each up in a catalog that no longer had it.
- **Fix.** `StepChain.listAncestorIds` skips such a table, and the log's own check then refuses the commit.
- **Test.** `drop_fails_staged_truncate.py`.
