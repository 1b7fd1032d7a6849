# A TRUNCATE committed without effect

Found by a model, testing independently.

## How it showed

Another session replaced the table after the `TRUNCATE`, and the rows of both transactions remained. In
`truncate_lost_to_concurrent_creation.py`, both began with `CREATE TABLE IF NOT EXISTS`; deferring that statement had introduced
this trigger.

## Cause

Nothing checked that a truncated table still existed, and later statements bound to the new one.

## Fix

A truncated table is [checked like a written one](open-insert-loses-replaced-column.md).

## Test

The regression script `truncate_lost_to_concurrent_replacement.py`, and `AtomicCommitTest`.
