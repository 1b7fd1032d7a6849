# A copy and a DELETE destroy a concurrent reload

- **Found by** a model, testing independently.
- **Symptom.** A transaction copies or exports a table, another commits `TRUNCATE` and new rows, and the first deletes all rows. Both commit. PostgreSQL would block the `TRUNCATE`.
- **Cause.** [`ReadTables`](copy-then-drop-hits-replacement.md) compares ids and names, which `TRUNCATE` keeps.
- **Fix.** The transaction keeps the version of each first read. `DELETE`, `TRUNCATE` and `DROP TABLE` fail with 40001 if a batch since then removed rows and covers all keys.
- **A wrong first version** compared two `KeyRanges`, whose arrays are equal only by identity.
- **Cost.** A deletion whose keys are not listed, such as a cascade, also counts. Any write counts as such a batch once the commit history no longer reaches back to the read.
- **Test.** `copy_then_delete_hits_reloaded_rows.py`, `AtomicCommitTest`.
