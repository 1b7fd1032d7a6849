# DISTINCT ON dropped rows of a set-returning select item

- **Found by** a model, testing independently.
- **Symptom.** `SELECT DISTINCT ON (k) k, unnest(...) ... ORDER BY k` had one row for each key.
- **Cause.** The binder always expanded the function first. PostgreSQL does so last if there is an `ORDER BY` and no key reads it.
- **Fix.** `SelectBinder` follows that rule.
- **Tests.** `postgres_semantics.test`, and the script `distinct_on_set_function.py`.
- **Cost.** None.
