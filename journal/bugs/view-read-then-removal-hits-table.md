# A transaction that had read a view emptied the table that replaced it

- **Found by** a model, reading the code.
- **Symptom.** A transaction copies a view, another replaces the view by a table with new rows, and the first truncates that name. Both commit. PostgreSQL would block the `DROP VIEW`.
- **Cause.** [`ReadTables`](copy-then-drop-hits-replacement.md) recorded the scans of a bound plan, in which views are already expanded.
- **Fix.** A read also records the view names of its catalog. Writing a table of such a name fails with 40001, unless the transaction gave it that name.
- **Cost.** That includes views which the transaction did not read. A retry succeeds.
- **Test.** `AtomicCommitTest`.
