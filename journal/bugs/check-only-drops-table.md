# A dry run dropped a table

Found by a model, testing independently.

## How it showed

With `cohash.check_only`, `DROP TABLE` and `CREATE TABLE` without rows committed.

## Cause

The setting was tested only if the transaction had a batch.

## Fix

It applies to every write other than to a temporary table. [One log entry](failed-commit-deletes-rows.md) made new tables
undoable.

## Test

The regression script `check_only_drops_table.py`, and `AtomicCommitTest`.
