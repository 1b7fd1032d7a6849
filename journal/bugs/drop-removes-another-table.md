# DROP TABLE dropped whichever table had the name at COMMIT

Found by a model, testing independently.

## How it showed

Another session renamed the live table to `prices_old` between the statement and the commit, which then dropped it.

## Cause

The deferred change held only names.

## Fix

[One log entry](failed-commit-deletes-rows.md), with `CheckRelations`. A name that `IF EXISTS` skipped is removed from the change.

## Test

The regression script `drop_removes_another_table.py`, and `AtomicCommitTest`.
