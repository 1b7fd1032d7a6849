# Reordered statements pass as a resend (open)

- **Found by** a model, testing independently.
- **Symptom.** `INSERT; TRUNCATE` commits under a batch id. The corrected `TRUNCATE; INSERT` under that id gets the NOTICE of a resend instead of 23505, and the table stays empty.
- **Cause.** `ContentDigest` sums the hashes of statements as it does those of rows, and omits schema changes. `BatchCommitter.findRepeat` accepts that digest although the request digest differs.
- **Not tried,** for lack of time. Each term would need the count of the order-dependent statements before it. An upsert is digested as a statement or as rows, so that count has alternatives too.
- **Test.** `digest_ignores_statement_order.py`, expected to fail.
