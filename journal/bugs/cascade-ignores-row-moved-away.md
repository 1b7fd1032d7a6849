# A cascading DELETE committed over a move of one of its rows

Found by a model, testing independently.

## How it showed

A transaction archived the orders of a customer and deleted the customer. Another gave one order away. Both committed, and the order was in both tables.

## Cause

`TableWrite.parentKeys` had only the new parents of written rows. A row that left a parent, by a move, a deletion or a truncation, was no conflict.

## Fix

Both paths also record the old parents of the rows that they move or delete, and a truncation records all keys. A row that a cascade removes needs none,
because its ancestor has them.

## Test

`cascade_ignores_row_moved_away.py`, and `TransactionPairTest`.

## Cost

A deletion from a table with `ON DELETE CASCADE` reads the parent key of each row. On the nodes, that is a second lookup of its keys.
