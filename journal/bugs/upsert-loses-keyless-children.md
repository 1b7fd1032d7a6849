# An upsert deleted the keyless children of a moved row

Found by a model, testing independently.

## How it showed

`cohash load --upsert` moved an order and added a payment; the order's stored payments were gone.

## Cause

`RowMover` does not carry a row that the batch replaces. Without a primary key, every row had the same empty key, so all counted
as replaced.

## Fix

A row without a key is never replaced.

## Test

The regression script `upsert_loses_keyless_children.py`, and `AtomicCommitTest`. The script also passes if the load fails. That hid
another bug for a time: `cohash load` failed on the null id of a batch without one (`BatchLoaderTest`).
