# An UPDATE never commits beside inserts that share its first key column

- **Found by** a model, testing independently.
- **Symptom.** With the key `(store_id, sale_id)`, an `UPDATE` of old sales got `40001` in 20 of 20 attempts while a feed inserted new sales of that store.
- **Cause.** The log represents a key by its first integer column, so each insert seemed to have written the updated rows.
- **Fix.** A batch with up to 4,096 composite keys in a table also records their hashes (`TableWrite.keyHashes`). A row that was read is outdated only if both overlap.
- **Tests.** The script, and `CorrectionTest.comparesEveryColumnOfACompositeKey`.
- **Rejected.** Hashing the whole key instead would change the meaning of the stored ranges of written keys, by which a load skips lookups. Stored keys would be accepted twice.
- **Limit.** A larger concurrent batch is still compared by its first column; a retry succeeds between two of those.
