# A dropped role committed its DROP TABLE

Found by a model, testing independently.

## How it showed

An admin role was dropped or demoted inside its transaction, and `COMMIT` dropped the table.

## Cause

The commit checked the role only for rows, and only for loader access.

## Fix

[One log entry](failed-commit-deletes-rows.md), which has the role's id and the highest level that a statement needed.

## Test

The regression script `dropped_role_commits_ddl.py`, and `AtomicCommitTest`.
