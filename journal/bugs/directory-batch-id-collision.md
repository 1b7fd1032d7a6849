# A directory with the name and bytes of another was omitted

Found by a model, testing independently.

**Symptom.** `stores/*/2027-01-01/fees.csv` loaded one of two stores, and the command exited with 0.

**Cause.** The batch id had only the last element of the path and a hash of the files.

**Fix.** The id also has a hash of the real path (`DirectoryBatchId`). Duplicates within a command are separate batches.
A duplicate of a directory outside the command may be a moved tree or further data, so `ResumePlanner` refuses it unless
`--duplicates` says which. An id of the earlier form stands for the first duplicate, which is the one that was loaded.

**What was tried.** The path below the argument is not enough: `load stores/1` and `load stores/2` still collide. With
the path including the argument's name, a renamed tree loads twice without a message.

**Test.** `directory_batch_id_collision.py`; `BatchLoaderTest`, also for the earlier ids.

**Cost.** A moved tree needs `--duplicates skip`. An id of the earlier form needs a second pass over the files, and is
recognized only if `cohash.batches` lists it. That view therefore also lists 100,000 older ids of directories, and scans
all ids to find them.
