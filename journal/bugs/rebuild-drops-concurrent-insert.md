# A table rebuild destroyed a row that was acknowledged during its copy

Found by a model, testing independently.

## How it showed

`RENAME`, `CREATE TABLE`, `INSERT ... SELECT` and `DROP TABLE` committed, and a row that another session had inserted before the
`DROP` was in no table.

## Cause

The [first fix](truncate-removes-later-rows.md) protected only writes after the removing statement. PostgreSQL locks the table
from the `RENAME` on.

## Fix

A removal conflicts with every write since the transaction first altered the table, or read it in a write statement.

## Test

The regression script `rebuild_drops_concurrent_insert.py`, and `AtomicCommitTest`.
