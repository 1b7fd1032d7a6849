# Reordered statements passed as a resend

- **Found by** a model, testing independently.
- **Symptom.** `INSERT; TRUNCATE` commits under a batch id. The corrected `TRUNCATE; INSERT` under that id got the NOTICE of a resend instead of 23505, and the table stayed empty.
  So did the same rows with a further schema change, and a statement over a redefined temporary view.
- **Cause.** `ContentDigest` summed the hashes of statements as it does those of rows, and omitted schema changes and temporary views.
- **Fix.** Each term is multiplied by the hash of its position (`StatementOrder`). Statements that commute share one. If two of them write the same key, the batch stores
  a position per statement instead; a resend computes both digests. `SchemaDigest` covers schema statements, in a further field.
- **Rejected.** Requiring the same statement order, which refuses an `executemany` of the same rows in another order. Requiring the same schema statements, which refuses a client
  that creates a table only if it is absent, or drops it only if it exists.
- **Cost.** Up to 17 more characters per id. An id that was stored without positions is compared as before.
- **Tests.** `digest_ignores_statement_order.py`, `ResendTest`, `ContentDigestTest`.
