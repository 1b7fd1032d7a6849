# A directory was loaded twice after its table was renamed

Found by a model, testing independently.

**Symptom.** After `ALTER TABLE sales RENAME TO revenue` and the same for the file, repeating the load doubled the rows.

**Cause.** The [new batch id](directory-batch-id-collision.md) hashed table names instead of OIDs, to recognize a directory
whose table was recreated.

**Fix.** The id has both hashes, from one pass over the files, and either identifies the directory. A hash without any
table would skip a directory in which two files exchanged their tables.

**Test.** `resume_after_renaming_table.py`; `BatchLoaderTest.skipsADirectoryAfterItsTableIsRenamed`.

**Cost.** 25 more characters in the id. Renaming one table and recreating another changes both hashes, so the directory is a new batch.
