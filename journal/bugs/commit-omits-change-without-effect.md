# Overlapping catalog changes committed a catalog that no serial order gives

- **Found by** a model, with `CatalogPairTest`, which overlaps all pairs of 78 transactions and compares the whole catalog.
- **Symptoms.** A `REVOKE`, `GRANT`, `ALTER ROLE`, `COMMENT`, default, quota or `CREATE OR REPLACE` that had no effect when it ran was left out of the commit. If another transaction changed
  its target and committed first, the later commit kept that change and applied only its other statements. Two replacements could make functions call each other. `DROP ROLE` succeeded beside a
  transaction that dropped and created the role, which then still existed.
- **Cause.** `SchemaChanges` dropped every change whose preview equaled the catalog. Nothing compared the callees of a function, or a dropped role.
- **Fix.** Only a statement that `IF [NOT] EXISTS` skips is left out. A replaced function checks its callees at any depth, and a role that is already gone fails the commit with `40001`, from format 5 on.
- **A gap** that another model found: the binder dropped a redundant `SET NOT NULL`, `DROP NOT NULL`, `TYPE` or `SET SCHEMA` before that rule applied. Each now checks at the commit that its relation is unchanged (`commit_omits_redundant_not_null.py`).
- **Rejected.** Comparing the whole catalog at the commit, which would make all concurrent DDL conflict, as dbt's threads do.
- **Tests.** `CatalogPairTest`. It also fails if a component of `Catalog`, or a kind of `CatalogChange`, has no statement in its list. `LIKE`, `REFERENCES` and `ON ALL TABLES` only read, and may be serialized before the other transaction, as in PostgreSQL.
- **Cost.** A repeated `GRANT` or `CREATE OR REPLACE` writes a log entry, and can get `40001` like the first.
