# DROP OWNED drops a table that another role has got meanwhile

- **Found by** a model, testing independently.
- **Symptom.** An acknowledged `ALTER TABLE ... OWNER TO` overlapped an open `DROP OWNED`. Both committed, and the table was gone.
- **Cause.** The statement listed the role's objects when it was bound, and the commit compared only their definitions. `REASSIGN OWNED` did the same.
- **Fix.** Both begin with `CheckOwners`, which fails with `40001` unless the roles own exactly those objects. A gained object counts too, since `DROP OWNED` would revoke its owner's privileges.
- **Tests.** `drop_owned_drops_reassigned_table.py`, `commit_checks_schemas_functions_and_owners.test`.
- **Cost.** A new kind of catalog change in format 5.
