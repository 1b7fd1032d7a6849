# Resuming after one table was recreated loaded the others twice

Found by a model, testing independently.

**Symptom.** `sales` had days 1, 1, 2, 2, 3.

**Cause.** One hash covered the files and the OIDs of all their tables.

**Fix.** [The id](directory-batch-id-collision.md) lists the OIDs apart from the hash, so only the files of new tables
are loaded.

**Test.** `resume_after_recreating_one_table.py`; `BatchLoaderTest.loadsOnlyTheRecreatedTableAgain`.

**Cost.** A directory of about 90 tables or more has only a hash of the OIDs, and is refused after one is recreated. An
id of the earlier form cannot tell a recreated table from a changed file.
