# Two refreshes that each create and truncate a table kept the rows of both

- **Found by** a model, testing a fix.
- **Symptom.** Both began with `CREATE TABLE IF NOT EXISTS` and `TRUNCATE`, and both committed.
- **Cause.** Deferring the creation to the commit let the second truncate a table of its own, and then write to the first one's.
- **Fix.** The commit checks a truncated table like a written one. See [truncate-lost-to-concurrent-replacement.md](truncate-lost-to-concurrent-replacement.md).
- **Test.** `truncate_lost_to_concurrent_creation.py`.
