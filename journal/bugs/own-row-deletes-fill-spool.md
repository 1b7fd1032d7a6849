# Deleting its own rows one at a time filled the coordinator's disk

Found by a model, testing independently.

## How it showed

200 `DELETE`s after an `INSERT` of 90,000 keys needed 4 MB each.

## Cause

Each statement rebuilt the index of the batch's keys and spooled the remaining rows again, and nothing was freed before the
transaction ended.

## Fix

The indexes have one arena, which is replaced with them, and a table's rewritten rows have their own file, which the next rewrite
deletes.

## Test

The regression script `own_row_deletes_fill_spool.py`.
