# A pinned version read a replaced column as NULL

- **Found by** a model, testing independently.
- **Symptom.** After another session had widened a column with `ADD`, `UPDATE`, `DROP` and `RENAME`, its sum at a pinned version changed from 30 to NULL, both exact.
- **Cause.** The [fix for tables](pinned-version-reads-replaced-table.md) did not track the names of columns.
- **Fix.** A table is refused with `22023` if one of its current column names meant another column at the pinned version or since.
  The snapshot now has the names that were replaced at its own version, which a restart used to forget.
- **Tests.** The script `pinned_version_reads_replaced_column.py`, `AtomicCommitTest` and `MetadataStoreTest`.
- **Cost.** Queries of that table which do not use the column are refused too.
