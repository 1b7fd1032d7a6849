# A large INSERT with DO NOTHING ignored its ORDER BY

Found by a model, testing independently.

## How it showed

From 100,000 source rows on, `INSERT ... ORDER BY ... ON CONFLICT DO NOTHING` kept an arbitrary row of each key instead of the first.

## Cause

The writer stage removes a final sort, although here the order selects the rows.

## Fix

It keeps the sort for such a statement, which therefore runs as an exact query.

## Test

`large_insert_ignores_order_of_conflicts.py`.

## Cost

The limits of an exact query apply to that statement.
