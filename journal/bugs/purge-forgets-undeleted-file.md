# A repeated PURGE succeeded although a file could not be deleted

- **Found by** a model, testing independently.
- **Symptom.** After one failed `unlink`, the data file stayed until the node restarted, and later purges succeeded.
- **Cause.** Data files and staged files were forgotten before they were deleted.
- **Fix.** `Disk.deleteGarbage` remembers each failed deletion of a data, staged or scratch file, and a purge fails until all succeed. The failure no longer fails the write that caused the deletion.
- **Test.** `FailedDeletionTest`. The script `purge_forgets_undeleted_file.py` needs `strace`.
