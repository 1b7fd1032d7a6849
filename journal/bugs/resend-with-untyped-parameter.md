# A resend with an untyped parameter for a renamed table got 23505

- **Found by** a model, testing independently.
- **Symptom.** A parameterized `INSERT INTO staging`, and then `RENAME`, was resent under its id and got `23505`. asyncpg failed in the client.
- **Cause.** The resend could not infer the parameter's type without the table, and took it as text. The request digest covers the decoded value,
  which for a timestamp prints differently. A table that was recreated with other types had the same effect.
- **Fix.** A commit records the inferred types of its statements where they differ from the last recorded ones, and a resend uses those of its first attempt.
  If such a prepared statement is executed again outside a resend and its types are outdated, it gets `0A000`, and drivers prepare it again.
- **Rejected.** Hashing the bytes as they were sent: asyncpg encodes by the described type, and pgjdbc changes to binary after five executions.
- **Tests.** The script `resend_with_untyped_parameter.py`, `ResendTest` and `MetadataStoreTest`.
- **Cost.** At most about 15 MB of a coordinator's heap, by estimate. A statement whose record was evicted, or that had two sets of types in one batch, is inferred as before.
