# A resend that omitted one of its creations got 23505

- **Found by** a model, testing [an earlier fix](digest-ignores-statement-order.md).
- **Symptom.** pandas appends to a new table and replaces another in one batch. Its second run omits the first `CREATE TABLE`, and failed at `COMMIT`.
- **Cause.** All schema statements shared one sum, so a resend could omit all or none. A conditional drop also counted before `IF NOT EXISTS` and `OR REPLACE`.
- **Fix.** Each creation of a table, view or column has its own hash (`SchemaHashes`), and a resend may have any subsequence of them. `IF NOT EXISTS` counts only if it creates the table.
- **Rejected.** Letting a resend omit any statement: a script corrected by removing a final `DROP TABLE` would be acknowledged and not stored.
- **Cost.** Up to 9 characters per creation and id, for 32 creations; more share one hash.
- **Fixed later.** An omitted `ALTER TABLE` between two writes changes the later rows' positions (`resend_omitting_alter_is_refused.py`). Ignoring that position would
  acknowledge a corrected script without storing it, which is worse. Such a batch now also stores the digest of its writes in order, which only a resend without an alteration may match.
- **Tests.** `resend_omitting_creation_is_refused.py`, `ResendTest`.
