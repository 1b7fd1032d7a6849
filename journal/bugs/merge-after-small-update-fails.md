# A MERGE with many deletions could not update a row of its own transaction

Found by a model, testing independently.

## How it showed

After an update of one row, a `MERGE` that deleted 119,000 rows and updated that one failed at `COMMIT` with `21000`.

## Cause

The limit of 100,000 earlier writes was checked after the statement had added its own deletions.

## Fix

It is checked once, before the statement adds anything.

## Test

`merge_after_small_update_fails.py`.

## Cost

None.
