# DROP TABLE after a concurrent deletion of a parent got 23503

Found by a model, testing independently.

## How it showed

A transaction filled a child table from its parents, another deleted one of them, and `DROP TABLE` or `TRUNCATE` of the child failed as bad data.

## Cause

The check of discarded rows, which [another fix](rewrite-accepts-duplicate-key.md) added, did not attribute a violation to a concurrent batch.

## Fix

It uses `ReadVersionCheck.classifyViolation`, like the commit.

## Test

`discard_after_concurrent_delete_is_23503.py`.

## Cost

Such a transaction gets `40001`, although it discards the rows.
