# A protocol cursor saw the writes that followed its Bind

- **Found by** a model, testing independently.
- **Symptom.** A job opened an asyncpg cursor over old orders, deleted them, and archived what the cursor returned: nothing. `DECLARE` was right.
- **Cause.** A portal ran at its first Execute, with the transaction's writes of that moment. PostgreSQL takes its snapshot at Bind.
- **Fix.** A write first runs every query portal that is bound and has not started. An error of that query therefore fails the write, as `DECLARE` reports one early.
- **Rejected.** Running every query at Bind, which would move the errors and notices of all ordinary queries before their Describe.
- **Test.** `portal_runs_at_first_fetch.py`.
