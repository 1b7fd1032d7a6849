# DROP OWNED fails if a function calls one in another schema

- **Found by** a model, testing independently.
- **Symptom.** `2BP01`, or `42883` with `CASCADE`, although the role owned both schemas.
- **Cause.** The functions were dropped schema by schema, and each list was computed from the catalog before the statement.
- **Fix.** One list covers all of the role's schemas, with callers first, as in `DROP SCHEMA`.
- **Test.** `drop_owned_fails_on_functions.py`.
- **Cost.** None.
