# DROP TABLE ... CASCADE deleted the new rows of an unnamed child

Found by a model, testing independently.

## How it showed

The child was empty at the statement, got rows from another session, and was dropped with them.

## Cause

Only the statement checked that it was empty.

## Fix

[One log entry](failed-commit-deletes-rows.md), which checks every table that it drops and no statement named. The statement also
counts the transaction's own rows.

## Test

The regression script `drop_parent_deletes_new_children.py`, and `AtomicCommitTest`.
