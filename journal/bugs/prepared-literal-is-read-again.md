# A prepared statement read its literals again at each execution

- **Found by** a model, testing independently.
- **Symptom.** After `SET DateStyle` or `SET TIME ZONE`, `EXECUTE` took `'01/02/2024'` for another day than PostgreSQL does.
- **Cause.** A statement is bound anew at each execution, under the session's current settings.
- **Fix.** `PREPARE` and the protocol's Parse record both settings, by which the literals are then read, as those of a view are. Arguments and conversions of other values follow the current ones.
- **Tests.** The script `prepared_literal_is_read_again.py`, and `PreparedStatementTest`.
- **Cost.** None. PostgreSQL reads the literals again after a schema change, and Cohash does not.
