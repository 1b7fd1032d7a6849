# An upsert directory whose files changed back was skipped

- **Found by** a model, testing independently.
- **Symptom.** A daily `cohash load --upsert` of one file with the price 10, then 8, then 10, left 8 and exited with 0.
- **Cause.** The batch id is a hash of the content, and any earlier id of the directory counted as loaded.
- **Fix.** With `--upsert`, only the directory's latest load under the same name counts. A return to earlier content gets an id that starts with the last known load version.
  Without `--upsert` it is still skipped, because its rows would be stored twice.
- **Tests.** `reverted_upsert_directory_is_skipped.py`, `ResumePlannerTest`.
