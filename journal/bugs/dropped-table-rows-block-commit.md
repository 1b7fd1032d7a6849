# Staged rows of a dropped table made a committed batch inapplicable

Found by a model, testing independently.

## How it showed

A transaction filled a child table and dropped it. A parent was deleted during its `COMMIT`. Both replicas failed to apply the batch, and all loads waited.

## Cause

The commit omitted the write of the dropped table, so the log saw no conflict. The rows stayed in the deltas, and the nodes keep a dropped table while a version is withheld.

## Fix

The commit lists an empty write of each ancestor of such a table, which conflicts with a concurrent removal.

## Test

`dropped_table_rows_block_commit.py`.

## Cost

Such a transaction counts as a writer of those ancestors.
