# An open batch committed its value into a dropped column

Found by a model, testing independently.

## How it showed

Between an `INSERT` and its `COMMIT`, another session swapped two columns' names and dropped the first. The row had NULL.

## Cause

The commit compared only the id and the column count of a table.

## Fix

The commit has the names of each table that it writes or truncates, and of its columns (`WrittenTable`), and fails with `40001` if
the catalog has others.

## Test

The regression script `open_insert_loses_replaced_column.py`, and `AtomicCommitTest` and `TransactionCommitTest`.

## Cost

Renaming a table or column, or dropping a column, fails the open batches of that table.
