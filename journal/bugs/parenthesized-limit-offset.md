# Clauses after a query in parentheses applied to its result

- **Found by** a model, testing independently.
- **Symptom.** `(SELECT ... LIMIT 3) OFFSET 1` had two rows.
- **Cause.** PostgreSQL merges the clauses into the inner query, and the parser nested them.
- **Fix.** `QueryBuilder` merges them, unless both have the same clause.
- **Tests.** `postgres_semantics.test`, and the script `parenthesized_limit_offset.py`.
- **Cost.** None.
