# A constant grouping key was not NULL in the total row

- **Found by** a model, comparing with PostgreSQL.
- **Symptom.** `SELECT 'x'::text, count(*) ... GROUP BY ROLLUP ('x'::text)` showed `x` in both rows.
- **Cause.** A constant key was matched to a select item with the same text only if that item had an alias.
- **Fix.** It also matches an item without one.
- **Test.** The scenario `calls_resolve_as_in_postgresql`.
