# A duplicate key overwrote a row if its table was then copied

Found by a model, testing independently.

## How it showed

`INSERT` of a stored key, followed by `ALTER COLUMN TYPE` in the same transaction, committed and replaced the stored row.

## Cause

Statements read the transaction's rows in place of stored ones with the same key, and rely on the commit to report duplicates. Dropping or truncating a table discarded its rows unchecked.

## Fix

`LoadBatch.checkDiscardedRows` checks the primary and foreign keys of those rows first. It leaves the foreign keys of a table that `ALTER TABLE` copies to the commit, so a parent may
still come later. An `UPDATE` or `DELETE` of a row likewise leaves only its final foreign keys to be checked, as a deferred constraint of PostgreSQL does.

## Test

`rewrite_accepts_duplicate_key.py`, and the scenario `discarded_rows_are_checked`.

## Cost

Such a statement looks up the keys that its transaction has written to the table.
