# A reload that replaced a child and truncated its parent never committed

Found by a model, testing independently.

## How it showed

Every attempt failed with `40001`; with `DELETE`, with `23503` from the dropped table.

## Cause

The batch was routed against the committed catalog, which lacked the transaction's `DROP TABLE`.

## Fix

[One log entry](failed-commit-deletes-rows.md), routed against the transaction's catalog. `DROP TABLE` discards the earlier writes
to its table, and a truncation accepts an empty referencing table.

## Test

The regression script `dropped_child_blocks_commit.py`, and `AtomicCommitTest`.
