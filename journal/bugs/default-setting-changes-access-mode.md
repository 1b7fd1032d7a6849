# Changing the default made a read-only transaction writable

Found by a model, testing independently.

## How it showed

`SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE` allowed an `INSERT` in the same transaction.

## Cause

`transaction_read_only` followed its default at all times.

## Fix

It is copied at `BEGIN`, or at the first query.

## Test

The regression script `default_setting_changes_access_mode.py`.
