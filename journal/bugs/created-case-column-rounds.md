# A column created from CASE, unnest or a UNION with NULL rounds later rows (open)

- **Found by** a model, testing independently.
- **Symptom.** `CREATE TABLE AS` gives it the `numeric(8,2)` of its source, so a later 1.23456 is stored as 1.23. PostgreSQL gives it `numeric`.
- **Cause.** `Coercer.unifyTypes` gives a NULL the declared type of the other values, and `unnest` keeps that of the elements.
- **Not attempted.** Removing the precision there changes the type of these expressions in every query and view, and there was no time to test that. A cast to `numeric(p,s)` chooses the scale.
- **Test.** `created_case_column_rounds.py`, which fails.
