# Dropping an unrelated table failed a large write

Found by a model, testing independently.

## How it showed

About a third of the updates of 500,000 rows failed with `40001` or `42P01` while another session dropped other tables.

## Cause

`RowRemoval` listed the tables of a partition, and then opened each. Opening a table that had been dropped in between is an error.

## Fix

It skips such a table.

## Test

`unrelated_drop_fails_large_write.py`.

## Cost

None.
