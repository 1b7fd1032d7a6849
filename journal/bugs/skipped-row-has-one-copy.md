# ON CONFLICT DO NOTHING acknowledged a row with one copy

- **Found by** a model, reading the code; reproduced by another.
- **Symptom.** An insertion commits while one of its two holders is destroyed, and is not acknowledged. Its retry without a batch id skips the row, and succeeded at once.
- **Cause.** [The confirmation](k11-acknowledged-with-one-copy.md) covers a batch's own deltas, and the retry has none.
- **Fix.** Before its commit, a batch confirms the pending deltas of each batch whose keys overlap those that it skipped (`WriteConfirmer`); after 60 s it fails with 40001.
- **Cost.** One confirmation for each such batch and coordinator.
- **Fixed later.** A statement that [omits a row](omitted-row-has-one-copy.md) because a query saw it, as with `WHERE NOT EXISTS`.
- **Tests.** `skipped_row_has_one_copy.py`, `LoadBatchTest`.
