# An upsert that was resent after ADD COLUMN got 23505

Found by a model, testing independently.

## How it showed

The upsert assigned every column at first, and not the added one.

## Cause

An upsert of whole rows is digested by its rows, and any other by its text.

## Fix

[Two digests, and skipped failures](resend-table-replacement.md). The binder also supplies the rows that the narrower table would
have had.

## Test

The regression script `resend_upsert_after_add_column.py`, and `ResendTest`.
