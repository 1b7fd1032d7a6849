# A repeated RESTORE succeeded and restored nothing

- **Found by** a model, testing independently.
- **Symptom.** After a restore with one node down, and a `DELETE`, the same `RESTORE` reported success.
- **Cause.** It skipped every check while the metadata named that backup as the source, which lasts until all partitions are fully replicated.
- **Fix.** It always compares the tables and content ids with the backup, and fails with `55000` if they have changed.
- **Test.** The script `repeated_restore_reports_success.py`.
