# A failed COMMIT kept its DELETE and dropped its new table

Found by a model, testing independently.

## How it showed

A transaction ran `CREATE TABLE archive AS SELECT`, `DELETE` and `DROP TABLE scratch`, while another session created a view of
`scratch`. `COMMIT` failed with `2BP01`, and 300,000 of 400,000 rows were in no table.

## Cause

Rows and schema changes were two log entries, the rows first. A new table existed from its statement on, under a provisional name,
and the session dropped it after any failure. What a statement had checked (the role, which table has a name, that a child is
empty) was not checked again.

## Fix

One entry commits the rows, the schema and role changes and the batch id, and the state machine checks its conditions first
(`TransactionChanges`, `TransactionState.checkChanges`). A transaction with neither rows nor an id is one `CommitSchemaChanges`
entry.

- Staged rows carry their table's id, so `CREATE TABLE` reserves one in the log. Nodes treat an id up to the last one as dropped
  unless their assignment lists it, so it lists the reserved ones. A rollback releases the id; the log orders that against a
  commit whose outcome is unknown. After a crash, an id expires once 10,000 later ones are reserved.
- Until the commit, the session binds, plans and routes against the committed catalog plus its changes (`CatalogOverlay`). So a
  rollback, also to a savepoint, undoes new tables, columns, views and roles.
- A change that was bound against a definition is preceded by `CheckRelations`, which fails with `40001` if the name or id now has
  another one.
- `DROP TABLE` and `TRUNCATE` fail with `40001` if the table was written after their statement. The state keeps each table's last
  written version, since the 1,024 footprints would not outlast a long reload. An implicit transaction that reads no table is
  exempt: nobody can tell it from one that ran at its commit.
- Any other table that a commit drops must be empty.
- A large batch is withheld from queries until the nodes have applied it. Its catalog is withheld with it, and the nodes keep its
  dropped tables until then. Otherwise queries would see the replacement of a table empty.

Old entries have none of these conditions, and replay as they first ran. A provisional table that an earlier release left is an
ordinary table, and nothing drops it.

## Alternatives

Checking the schema changes again just before the rows commit only narrows the window. Assigning ids at the commit would need the
deltas encoded again whenever another session creates a table. Not withholding a batch that has schema changes would make every
query wait for each large `CREATE TABLE AS`.

## Test

The regression script `failed_commit_deletes_rows.py`, `AtomicCommitTest` and `TransactionCommitTest`.

## Cost

`CREATE TABLE` takes two log entries instead of one. Other sessions see a new table, column, view or role only after the commit.
Where PostgreSQL would make a writer wait for a `TRUNCATE` or `DROP TABLE`, Cohash fails the transaction that truncates, so a
reload in a transaction block needs its table's other writers paused. The log and the snapshot have new fields.
