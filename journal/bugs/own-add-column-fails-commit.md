# INSERT and then ADD COLUMN in one transaction failed with 40001

Found by a model, testing independently.

## How it showed

The column was added, the row was not, and the advised retry failed with `42701`.

## Cause

The column was added at once, and the batch took it for a concurrent change.

## Fix

[One log entry](failed-commit-deletes-rows.md). The statement extends the transaction's earlier rows with NULLs.

## Test

The regression script `own_add_column_fails_commit.py`, and `AtomicCommitTest`.
