# Through PgBouncer, the loader changed the deadline of other clients

- **Found by** a model, testing independently.
- **Symptom.** After a load through a transaction pool, the role's next client had a deadline of one minute instead of 5 s.
- **Cause.** The loader read the catalog under a plain `SET`.
- **Fix.** It reads it in a transaction, under `SET LOCAL`.
- **Tests.** The script `pooled_load_changes_deadline_of_others.py`.
- **Cost.** None.
