# Renaming a schema undoes a concurrent replacement of a function

- **Found by** a model, testing independently.
- **Symptom.** Both transactions committed, and exact answers used the earlier body.
- **Cause.** A rename drops each function by name, and creates it from the definition that the statement read.
- **Fix.** `CheckFunction` precedes every `DropFunction`, and fails with `40001` if the definition differs.
- **Tests.** `schema_rename_reverts_function.py`, `commit_checks_schemas_functions_and_owners.test`.
- **Cost.** The log entry has each dropped function's definition.
