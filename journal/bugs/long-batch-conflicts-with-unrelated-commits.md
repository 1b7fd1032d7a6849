# A batch whose attempt outlasted 1,024 commits could never commit

- **Suspected by** a model, from reading. It was shown on the metadata store, not on a cluster.
- **Symptom.** Each attempt was a conflict, although the other commits wrote unrelated tables. A priority claim does not delay those.
- **Cause.** `CommitHistory` keeps the writes of 1,024 commits, or fewer large ones, and assumed a conflict for any earlier version.
- **Fix.** It then compares each table's last written version, and the versions of discards. Entries of formats 1 and 2 are decided as before, so that a replay has the same outcome.
- **Test.** `CommitHistoryTest`.

## Commits to the same or a related table

Those still caused 40001 at every attempt, in two ways.

- **An attempt outlasts them.** Its priority claim now covers whole tables, which delays their other writers for one attempt.
- **They follow the read of an `UPDATE` or `DELETE`.** The coordinator now keeps the union of the evicted writes of that table while the batch is open (`EvictedWrites`).
  It is not replicated. A coordinator that installs a snapshot loses it, and the transaction gets 40001. A union of over 8,192 ranges closes its narrowest gaps, so very many scattered keys can still conflict.
- **Tests.** `LoadBatchTest`, `update_outlasts_commit_history.py`.
