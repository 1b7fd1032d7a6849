# A damaged index file fails every later backup to its directory

- **Found by** a model, testing independently.
- **Symptom.** Each `BACKUP` failed with `XX001` until the file was removed.
- **Cause.** A backup reads the latest index to find data that it can reuse, and passed on the checksum error.
- **Fix.** It reuses nothing in that case.
- **Test.** `damaged_index_fails_later_backups.py`.
- **Cost.** That backup is a full one.
