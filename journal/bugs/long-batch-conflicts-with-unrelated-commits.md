# A batch whose attempt outlasted 1,024 commits could never commit

- **Suspected by** a model, from reading. It was shown on the metadata store, not on a cluster.
- **Symptom.** Each attempt was a conflict, although the other commits wrote unrelated tables. A priority claim does not delay those.
- **Cause.** `CommitHistory` keeps the writes of 1,024 commits, or fewer large ones, and assumed a conflict for any earlier version.
- **Fix.** It then compares each table's last written version, and the versions of discards. Entries of formats 1 and 2 are decided as before, so that a replay has the same outcome.
- **Test.** `CommitHistoryTest`.
- **Still open.** If that many commits write other keys of the same table, or of one that a foreign key relates, every attempt still conflicts, and the batch fails with `40001`. A claim on whole tables would delay them; it was not tried.
