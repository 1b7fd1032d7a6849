# Behind PgBouncer, a client got estimates because an earlier one was psql

- **Found by** a model, testing independently.
- **Symptom.** After one psql session, a psycopg client of a role outside `analysts` got an approximate total instead of `53000`.
- **Cause.** The default answer mode followed the current `application_name`. PgBouncer sets that by `SET`, and does not reset it for a client without a name.
- **Fix.** Only the name in the startup message can allow estimates. A name from `SET` can still forbid them.
- **Tests.** The script `pooled_client_inherits_best_effort.py`, with PgBouncer 1.18, and `AnswerModeDefaultTest`.
- **Cost.** Through a pooler, psql gets estimates only under a role that does. The server cannot tell its statements from those of the next client.
