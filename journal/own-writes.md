# A transaction's own writes, moves and cascades

The limits and refusals below were lifted later, by [private versions](table-writers.md).

## Problem

Three writes silently did something else.

1. `BEGIN; DELETE FROM stage; INSERT INTO stage ...; INSERT INTO final SELECT * FROM stage; COMMIT` filled `final` with the
   old rows, because every query read only the committed version. It was documented, and still a wrong result.
2. An order could not change its customer. The error advised deleting and inserting it, and the deletion cascaded to its lines
   although no table had declared that.
3. `ON CONFLICT DO NOTHING` reported the rows that it was given, because conflicts were found only at `COMMIT`.

## Reading one's own writes

| Option | Verdict |
|---|---|
| Refuse every read of a written table | Correct and ten lines, but psycopg and JDBC put all statements in one transaction, so a loop of partial upserts, which worked, would fail at its second statement. Not built. |
| Stage the batch so far, and let nodes apply it to a private snapshot | No size limit and local joins, but each read after a write costs a routing, a staging and an application, and foreign keys could no longer wait for `COMMIT`. Not built. |
| Rewrite each scan to `(stored rows, minus deleted and replaced keys) UNION ALL (rows of the batch)` | Chosen. The planner and the estimator see ordinary SQL, and the rows travel as those of a temporary table do, with the same limits. Past them the statement is refused. |

The rewrite (`WriteOverlay`) runs on the bound plan just before planning, so views, subqueries and `CREATE TEMP TABLE AS` need
no code of their own. It must not run in the binder: the digest of a batch covers the rows that a plan embeds, and the keys that
a resent `DELETE` finds differ from those of the first attempt.

A batch still has one net effect: deletions first, then at most one row per key. A later statement that changes a row of the
batch therefore removes that row (`StatementKeyCheck.supersedeRows`). The commit then no longer sees it, so its duplicate key is
checked at that moment. Without that check, inserting a duplicate and deleting it would delete the stored row.

One order cannot be expressed: a `DELETE` after rows were written to a table that references the deleted one. Applying the
deletion first would cascade to an order that the transaction had already moved elsewhere, and lose its lines. That is refused.

## Moving a row

`RowMover` turns a move into writes that storage already had: the key is deleted in its old partition, which removes the
descendants there, and the descendants are read from that partition and join the batch as insertions. Storage, deltas and the
commit did not change. The carried rows are part of the route digest, and every table below the moved one counts as removing
rows, so a line that another batch adds or changes meanwhile makes the commit read them again.

Restricting parent keys exposed a limit: a node returned at most 65,536 referencing rows, so deleting a month of lines and then
their orders would have failed. `ReferenceSearch` now asks a truncated partition again with half the keys.

## The count of DO NOTHING

The statement now looks its keys up and keeps only the new rows, so a bulk `ON_CONFLICT nothing` looks up its new keys twice. If
another batch commits one of those keys first, the reported count has become wrong. Skipping the row anyway would tell two
clients that each inserted it, which breaks the common use as a claim, so the commit fails with the retryable `40001`.
PostgreSQL blocks the second writer instead; Cohash holds no locks.

The first version forgot the skipped rows. One of ten runs of `cohash verify` showed the consequence: a concurrent batch
deleted an invoice between the statement and the commit, and the batch's lines failed with `23503`, although no single version
rejects that batch. Without lines, the invoice would just have been missing. The commit now looks the skipped keys up again, and
fails with `40001` if one is gone.

## Schema changes that lost data

Rereading the documented differences found two more ways to lose a table.

`BEGIN; DROP TABLE t; CREATE TABLE t ...; COPY t ...` followed by any error left `t` empty, because schema changes took effect at
once. That is what `pandas.to_sql(if_exists="replace")` sends. Refusing `DROP TABLE` in a transaction would break every driver that
turns autocommit off. Dropping by a rename to a hidden name, undone on rollback, would hide the table from everyone after a crash
of the coordinator. Instead `SchemaChanges` keeps the changes in the session, which binds against the committed catalog plus those
changes, and sends them as one log entry at `COMMIT`. A new table needs its id before rows can be staged for it, so it is created
under a provisional name, and the deferred change is its rename. A crash leaves only that table behind. `CREATE TABLE AS` uses the
same path, so no one sees it empty. Pure additions stay immediate: they lose nothing, and save a log entry for each table.

The batch and the schema change were two log entries, the rows first. That lost rows, and
[one entry](bugs/failed-commit-deletes-rows.md) has replaced both it and the provisional names.

`DROP TABLE customers CASCADE` also dropped the orders and lines, where PostgreSQL drops only their foreign keys. A colocated table
cannot be stored without its parent, from which it reads its key, so the statement is now refused if such a table has rows.
The check is in the session and not in the state machine, which must replay old log entries as they first ran.

## What a random comparison found

Random transactions of upserts, moves, deletions and truncations on four levels were compared with SQLite, between statements and
after each commit. The first version let only a statement that reads the table replace an earlier row of its batch; a plain upsert of
the same key was left to fail at `COMMIT`, and until then a query saw both rows. Every `INSERT` now replaces such a row, and a read
fails if the batch repeats a key.
