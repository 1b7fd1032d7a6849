# DELETE at a pinned version skipped later rows

- **Found by** a model, testing independently.
- **Symptom.** With `cohash.load_version` set, `DELETE` and `UPDATE` succeeded and left matching rows that had committed since.
- **Cause.** The setting pins the query of a write too, and the commit checks only the keys that it found.
- **Fix.** Both fail with `22023` if their table was written after the pinned version. Reading the latest version instead would change rows that the session cannot see.
  `INSERT ... SELECT` and `CREATE TABLE AS` still read the pinned version, which is the way to recover its rows.
- **Tests.** The script `pinned_version_hides_rows_from_writes.py`, and `AtomicCommitTest`.
