# dbt could not create a schema

- **Found by** a model, testing independently.
- **Symptom.** A custom schema ended the command with a syntax error.
- **Cause.** dbt's default macros put the database before the schema's name.
- **Fix.** The adapter has its own macros to create and to drop a schema. It costs nothing.
- **Test.** The script `dbt_cannot_create_schema.py`.
