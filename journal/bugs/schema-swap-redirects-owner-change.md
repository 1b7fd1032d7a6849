# A change of a schema reaches another one after a swap

- **Found by** a model, testing independently.
- **Symptom.** An open transaction gave a schema to a role while another session swapped two schemas. The role got the private one. Grants, quotas, comments and new tables moved likewise.
- **Cause.** A schema had no identity besides its name.
- **Fix.** Creating or renaming a schema gives it a random id, and `CheckSchema` precedes each change that names it. `SchemaChecks` classifies every kind of change in a switch without a default.
  Comparing whole schemas instead would have failed transactions that only add different tables or functions.
- **Tests.** `schema_swap_redirects_owner_change.py`, `commit_checks_schemas_functions_and_owners.test`.
- **Cost.** A field and a kind of catalog change in format 5.
