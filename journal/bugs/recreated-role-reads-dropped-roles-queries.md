# A new role reads the queries of a dropped role of its name

- **Found by** a model, testing independently.
- **Symptom.** `cohash.queries` showed it the earlier role's texts and errors. So did `cohash.batches` and `pg_stat_activity`, and an HTTP resend returned the earlier role's response.
- **Cause.** These records named their owner.
- **Fix.** They keep the role's id, by which signals to sessions and the limit on sessions are decided too.
- **Test.** `recreated_role_reads_dropped_roles_queries.py`.
- **Cost.** One more component in two messages between coordinators.
