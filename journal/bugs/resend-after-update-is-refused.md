# Reordered upserts after an UPDATE got 23505

- **Found by** a model, testing [two](digest-ignores-statement-order.md) earlier [fixes](resend-with-schema-change-fails.md).
- **Symptom.** A batch updates rows, then upserts each key once; its resend with the upserts in another order failed. So did the resend of a batch with a schema statement and over 1,000 failed writes in savepoints.
- **Cause.** A key of an earlier segment counted as inserted twice, which fixes the order of all statements. And a failure beyond the limit of `StatementRecorder` was taken for a success.
- **Fix.** `RepeatedKeyDetector` compares keys within a segment. A resend whose own recorder is full repeats its failures.
- **Cost.** An off-heap index of the keys that a batch inserts into a table after an earlier segment has written to it.
- **Tests.** `resend_after_update_is_refused.py`, `ResendTest`.
