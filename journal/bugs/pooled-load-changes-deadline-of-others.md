# Through PgBouncer, the loader changed the deadline of other clients

- **Found by** a model, testing independently.
- **Symptom.** After a load through a transaction pool, the role's next client had a deadline of one minute instead of 5 s.
- **Cause.** The loader read the catalog under a plain `SET`.
- **Fix.** It reads it in a transaction, under `SET LOCAL`. The dbt adapter had the same mistake, with its deadline, answer mode and role.
  Behind a pooler it now sets them in each transaction. Elsewhere it still sets them once, so that a hook can change them.
- **Tests.** The scripts `pooled_load_changes_deadline_of_others.py` and `pooled_dbt_changes_settings_of_others.py`.
- **Cost.** Behind a pooler, a `SET` of these in a dbt hook lasts for its transaction only.
