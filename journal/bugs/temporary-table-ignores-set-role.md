# A temporary table is open to every role of its session

- **Found by** a model, testing independently.
- **Symptom.** A table that was created under one `SET ROLE` could be read and dropped under another. PostgreSQL refuses both.
- **Cause.** Temporary relations had no owner, and the authorizer accepts any requirement on an object without an access control list.
- **Fix.** Each has the initial list of its creator, which the binder's authorizer adds to the catalog's. So the usual checks apply, including `pg_read_all_data`.
- **Tests.** `temporary_table_ignores_set_role.py`, `temporary_relations_have_owners.test`.
- **Cost.** A session that changes its role must create the table under the role that reads it.
