# A column created from CASE, unnest or a UNION with NULL rounded later rows

- **Found by** a model, testing independently.
- **Symptom.** `CREATE TABLE AS` gave it the `numeric(8,2)` of its source, so a later 1.23456 was stored as 1.23. PostgreSQL gives it `numeric`.
  A comparison with PostgreSQL showed the same for `mode`, `array_agg`, `||`, `array_remove` and arrays of percentiles, and for the length of a `varchar(n)` in those, `nullif` and window functions.
- **Cause.** `Coercer.unifyTypes` gave a NULL the declared type of the other values, and the functions kept that of their argument.
- **Fix.** They drop the modifier, as `exprTypmod` does. `CREATE OR REPLACE VIEW` accepts the new type where an earlier release stored the old one.
- **Cost.** A `varchar(n)` in these expressions is now cast. Over a million distinct values on 3 cores (best of 15 runs), `max(CASE ...)` took 76 ms instead of 53, `count(nullif(...))` 57 instead of 35, and two `lag`s 148 instead of 69. Numeric `CASE`s took no longer.
- **Tests.** `BinderTest`, and the script `created_case_column_rounds.py`.
