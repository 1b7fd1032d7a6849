# Replacing a column destroyed an acknowledged value

Found by a model, testing independently.

## How it showed

`ADD COLUMN`, `UPDATE`, `DROP COLUMN` and `RENAME` committed, and a row that another session had inserted meanwhile had NULL.

## Cause

`DROP COLUMN` had no version, and the state machine did not check the columns of a staged batch.

## Fix

`DROP COLUMN` after another access [conflicts like a truncation](rebuild-drops-concurrent-insert.md). In the opposite order, the
batch fails with `40001`.

## Test

The regression script `column_replacement_drops_concurrent_value.py`, and `AtomicCommitTest` and `TransactionCommitTest`.
