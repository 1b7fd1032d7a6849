# A view that was committed after its table was replaced swapped its columns

Found by a model, testing independently.

## How it showed

The view kept its column names, and read the new table by position.

## Cause

The commit checked only that the names of its dependencies existed.

## Fix

[One log entry](failed-commit-deletes-rows.md), with `CheckRelations` for each dependency.

## Test

The regression script `deferred_view_swaps_columns.py`, and `AtomicCommitTest`.
