# A query in a resend failed on a table that the batch had renamed

- **Found by** a model, testing independently.
- **Symptom.** `INSERT INTO staging; SELECT count(*) FROM staging; ALTER TABLE staging RENAME TO sales` got `42P01` in every resend.
- **Cause.** A resend [skipped a write that failed](resend-table-replacement.md), but not a query.
- **Fix.** A resend also skips a query whose error can come from changed tables or rows. It sends a WARNING and no result set, since any rows would be invented.
  A query that failed in the first attempt too, inside a savepoint, is [recorded](resend-with-untyped-parameter.md) and fails again, so that the client takes the same branch.
  The transaction can then commit under no other id.
- **What remains.** A program that needs the rows cannot get them: the table may be gone, and storing results would put user data in the log, beyond `PURGE`.
  `COPY TO` and `DECLARE` fail with a message that the batch has committed, since an empty export would pass for a true one.
- **Tests.** The script `resend_with_query_fails.py`, and `ResendTest`.
