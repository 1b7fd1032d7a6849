# ON CONFLICT DO NOTHING failed while an unrelated pair was down

- **Found by** a model, testing [an earlier fix](skipped-row-has-one-copy.md).
- **Symptom.** A pair is killed just after a batch is acknowledged. Skipping a row of that batch in a healthy partition failed with 40001 after 60 s.
- **Cause.** `WriteConfirmer` required two live copies of every delta of that batch.
- **Fix.** It confirms only the partitions in which the skipped keys were found.
- **Tests.** `skipped_row_waits_for_unrelated_pair.py`, `LoadBatchTest`.
