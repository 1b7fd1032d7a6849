# CASE took the type of a parameter from a later WHEN

- **Found by** a model, testing independently.
- **Symptom.** `CASE WHEN is_paid THEN $1::timestamp WHEN due < $1 THEN due END` returned midnight.
- **Cause.** All conditions were bound before any result.
- **Fix.** They are bound in the written order, as in PostgreSQL.
- **Test.** `BinderTest`.
