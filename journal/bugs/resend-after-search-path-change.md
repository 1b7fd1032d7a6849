# A resend got 23505 after a schema of its search path was created or dropped

- **Found by** a model, testing independently.
- **Symptom.** A batch with `INSERT ... SELECT` was refused when it was resent after `CREATE SCHEMA` or `DROP SCHEMA`, also one of its own.
- **Cause.** The digests cover the schemas of the path that exist, and the resend listed them again.
- **Fix.** A batch id stores a hash of each search path, with a bit for each schema that existed when it was first used. A resend with the same path takes those schemas.
- **Tests.** `ResendTest`, and `resend_after_upgrade_is_recognized.py` for the batches of 0.2.0 to 0.4.0.
- **Cost.** About 13 more characters per batch id.
- **What earlier releases did not store.** A batch of 0.4.0 has no such bits, and is compared as before. Of eight batches of 0.2.0, six of which have schema changes, one is refused:
  it loads a table and then renames it. That release stored only a hash of the typed rows, and the resend has no table to take the types from.
  The error is `23505`, and its hint says that the batch may already be stored. Nothing is stored twice. This is open, and `format_2_resend_after_rename_is_refused.py` fails.
  A fix would have to defer the write until a later `RENAME` names its table; that was not attempted.
