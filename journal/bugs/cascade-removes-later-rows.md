# A cascading DELETE destroyed a row that was acknowledged after it

Found by a model, testing independently.

## How it showed

A transaction archived the orders of a customer and deleted the customer. An order that another session committed before its
`COMMIT` was in neither table.

## Cause

Only the table that a `DELETE` names had a read version, so the commit cascaded to whatever rows existed then. `DROP TABLE` [had
the same fault](truncate-removes-later-rows.md).

## Fix

A commit records the ranges of the parent keys that it writes to a cascading table. A deletion fails with `40001` if a batch since
its read has written a child of a deleted row; for deeper tables it first looks up the keys between. Failing on any write to those
tables would be simpler, but then no customer could be deleted beside a feed of orders.

## Test

The regression script `cascade_removes_later_rows.py`, and `AtomicCommitTest`.

## Cost

A load into a cascading table reads and sorts its parent keys once more. A concurrent batch with more than 8,192 scattered parents
may fail a deletion that it does not touch.
