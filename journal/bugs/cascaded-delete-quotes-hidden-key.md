# A cascaded DELETE quoted a key that the role cannot read

- **Found by** a model, testing independently.
- **Symptom.** The `23503` of a restricted deletion had the primary key of a private table to which the deletion cascaded.
- **Cause.** The binder requires `SELECT` on the key of the statement's table, but the check quoted the key of whichever table was restricted.
- **Fix.** It quotes only a key of the statement's own table. Large writes already said "a deleted key".
- **Tests.** `cascaded_delete_quotes_hidden_key.py`, and `NonInterferenceTest` on both write paths.
- **Cost.** An admin does not get that key either. The error still names both tables.
