# A column created from `lag` rounded later rows

- **Found by** a model, testing independently.
- **Symptom.** `CREATE TABLE AS` made a `numeric(8,2)` column from `lag`, `first_value` or a unary plus of one. PostgreSQL makes a `numeric`.
- **Cause.** These kept the precision of their argument, which [the earlier fix](created-numeric-column-rounds.md) takes for a declared one.
- **Fix.** They drop it, as `min` does.
- **Test.** `created_window_column_rounds.py`.
