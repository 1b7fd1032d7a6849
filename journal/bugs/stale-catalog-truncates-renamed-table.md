# A write was bound against a stale catalog, and emptied another table

Found by a model, testing independently.

## How it showed

A coordinator that had missed a rename, and had no quorum for 14 s, truncated `sales_archive` for `TRUNCATE sales`.

## Cause

The statement was bound against the last known state after 10 s, and its commit waited for the quorum.

## Fix

A write [refuses an unconfirmed state](insert-without-quorum-is-acknowledged.md), with `57P03`. `write_without_quorum_is_40001.py`
checks that code.

## Test

The regression script `stale_catalog_truncates_renamed_table.py`.
