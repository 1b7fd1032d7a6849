# A prepared statement returned values under the wrong names

- **Found by** a model, testing independently.
- **Symptom.** After a table was replaced with two columns swapped, asyncpg read each under the name of the other, labeled exact.
- **Cause.** An execution compared only the type ids with those that the client had been told.
- **Fix.** `ResultColumn.matchesDescription` also compares names and type modifiers. A modifier conflicts only with another modifier, because a parameter's value can decide whether an expression has one, and the statement would then fail at every execution.
- **Tests.** `PreparedStatementTest`, and the script `prepared_statement_column_names.py`.
- **Cost.** None.
