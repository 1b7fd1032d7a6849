# UPDATE and DELETE failed after DROP COLUMN of a hash column

Found by a model, testing independently.

## How it showed

In a table without a primary key, both failed with `21000` on every attempt.

## Cause

The router hashed the deleted row with NULL for the dropped column, and so chose another partition than the one that has it.

## Fix

If a hash column was dropped, the router asks the partitions for the rows, as it does for a colocated table. Copying the table in `DROP COLUMN` would not have helped tables that
had already lost a column. A join of such a table with itself no longer reads the dropped column to identify families.

## Test

`dropped_column_blocks_update_and_delete.py`, and the scenario `dropped_hash_column`.

## Cost

A small `UPDATE` or `DELETE` of such a table reads it in all partitions.
