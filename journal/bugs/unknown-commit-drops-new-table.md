# After 08007, the rows committed and their new table was dropped

Found by a model, testing independently.

## How it showed

With the followers paused during `COMMIT`, the batch committed later, and 300,000 rows were in no table.

## Cause

The session dropped its provisional tables after any failure, also while the outcome was unknown.

## Fix

[One log entry](failed-commit-deletes-rows.md). The session drops nothing; it only releases reserved ids, which has no effect on a
table that committed.

## Test

The regression script `unknown_commit_drops_new_table.py`, and `TransactionCommitTest`.
