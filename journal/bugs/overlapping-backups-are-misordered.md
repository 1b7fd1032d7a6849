# Overlapping backups of one load version are ordered by skewed clocks

- **Found by** a model, reading the code of [an earlier fix](restore-selects-older-backup.md).
- **Symptom.** A backup that began after a schema change could get an earlier name than one that was still running, so that a restore from the directory lacked the change.
- **Cause.** A name was raised only above those of finished backups.
- **Fix.** Before it reads the metadata, a backup creates `TIME.running`, with a time after the latest backup and every such file. A backup with a later name has therefore read the metadata
  after the other one began. Comparing the catalogs just before the index is written would have left a race.
- **Test.** `BackupDirectoryTest`. It passes the clocks as arguments; the skew was not reproduced on real processes.
- **Cost.** A crashed backup leaves an empty file. After a clock has run ahead, later names keep its date until the real time passes it.
