# A resend said "nothing changed" and dropped a table again

Found by a model, testing independently.

## How it showed

A batch that published and recreated a staging table was resent, and a row that a producer had committed since was gone.

## Cause

The schema changes were applied whatever the outcome of the batch.

## Fix

[One log entry](failed-commit-deletes-rows.md), in which the batch id covers them. A transaction that has an id and only schema
changes records the id too, and so takes a load version.

## Test

The regression script `resend_repeats_schema_change.py`, and `ResendTest`.
