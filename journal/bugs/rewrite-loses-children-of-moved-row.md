# A copy of a child table lost the children of moved rows

Found by a model, testing independently.

## How it showed

A transaction had staged a move of orders when another changed the type of a column of their lines. Both committed, and a tenth of the lines were gone.

## Cause

A staged step is kept if a new routing has the same digest. The digest covered the carried rows by their values, and not by their table, so the
old deltas inserted them into the dropped table. It also took 1.5 for 1.50, and 0 for -0, which undid such an update of a carried row.

## Fix

The digest includes the id of each table that has rows, and the exact representation of numeric and floating-point values.

## Test

`rewrite_loses_children_of_moved_row.py`, and `TransactionPairTest`.

## Cost

One more hash for each such value of a carried row.
