# A large INSERT failed after 1,024 unrelated commits

Found by a model, testing independently.

## How it showed

`COMMIT` got `40001` after one other key had been inserted, and 1,100 batches had committed in another table.

## Cause

Evicted key ranges were retained only for statements that replace rows. Without them, a write covers all keys.

## Fix

Every write on the nodes retains those of its table.

## Test

`unrelated_commits_fail_large_insert.py`.

## Cost

One set of key ranges for each such table, until the transaction ends.
