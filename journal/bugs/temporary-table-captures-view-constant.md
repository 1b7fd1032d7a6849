# A temporary table captured a regclass constant of a view

- **Found by** a model, testing independently.
- **Symptom.** A view masked a column unless `has_table_privilege('pay'::regclass, 'SELECT')`. A role created a temporary table `pay`, and read the column.
  A table in an earlier schema of the view's search path did the same, and so did a table that took the name after a rename.
- **Cause.** A view is stored as text, and its constants were resolved by name at each use, on a path that could contain `pg_temp`.
- **Fix.** A view stores the id that each constant meant, also in the functions that it calls. It fails with `42P01` once that relation is dropped, and cannot name a temporary one.
  A view of an earlier release, and a text argument, means the relation that the view reads under that name. Only otherwise is the path searched, without `pg_temp`.
- **Rejected.** A dependency as in PostgreSQL. Here it would also forbid changing the columns of a table that the view does not read.
- **What remains.** In a view of an earlier release, a constant that names a relation which the view does not read still follows the name. `CREATE OR REPLACE VIEW` stores its id.
- **Tests.** `temporary_table_captures_view_constant.py`, `view_keeps_regclass_constant.test`.
- **Cost.** A new field of a view.
