# A crash between two log entries split a transaction

Found by a model, testing independently.

## How it showed

After a coordinator was killed during `COMMIT`, the `DELETE` had committed, and the archive was listed as
`archived_orders$uncommitted_...`.

## Cause

The rename of the provisional table was a second log entry.

## Fix

[One log entry](failed-commit-deletes-rows.md).

## Test

The regression script `crash_splits_transaction.py`, and `TransactionCommitTest`.
