# A cached statement failed at every execution after ADD COLUMN

- **Found by** a model, testing independently.
- **Symptom.** asyncpg and pgjdbc got 0A000 for the rest of the connection.
- **Cause.** Both prepare again only if the error names the routine `RevalidateCachedQuery`, and errors had no such field.
- **Fix.** `ResultChangedException` is sent with it.
- **Tests.** `PreparedStatementTest`, and the script `cached_statement_fails_after_add_column.py`.
- **Cost.** None.
