# The resend of a batch with schema changes failed

- **Found by** a model, testing independently.
- **Symptom.** 42P07 instead of the NOTICE, if the first attempt committed after the resend's `CREATE TABLE`. 22P02, if the batch replaced a column by one of another type inside a savepoint.
- **Cause.** Each statement applied the resend's own schema changes, which were no longer valid. And `ResendGuard` took every data error inside a savepoint for one that the first attempt had too.
- **Fix.** A resend discards its schema changes once they are invalid. Failed writes are recorded like failed queries, and a batch with schema statements repeats only those failures.
- **Tests.** `resend_with_schema_change_fails.py`, `ResendTest`.
