# An UPDATE did not find the row that ON CONFLICT DO NOTHING had just met

- **Found by** a model, testing independently.
- **Symptom.** `INSERT ... ON CONFLICT DO NOTHING; UPDATE` reported 0 and 0 rows and committed, beside a large `COPY` into another table. Increments were lost.
- **Cause.** Key checks read the latest version, and statements the visible one. A batch behind a large one is withheld from queries until both are applied.
- **Fix.** A statement that skips a key waits until the version that it checked is visible. So does a `23505` or `23503`, since clients also react to those with an `UPDATE`.
- **Tests.** The script `skipped_key_is_invisible.py`, and `LoadBatchTest`.
- **Cost.** Such a statement or error waits for the large batch, as a commit does.
