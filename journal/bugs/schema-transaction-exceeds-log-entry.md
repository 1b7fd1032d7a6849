# A large schema transaction failed with 54000

Found by a model, testing independently.

## How it showed

100 `ADD COLUMN` on a table of 500 columns took 4 MB.

## Cause

[One log entry](failed-commit-deletes-rows.md) introduced this. Each statement repeated the table's definition, and a transaction
without rows was not split into chunks.

## Fix

A table is checked once, and more than 1 MiB of changes commits as a batch.

## Test

The regression script `schema_transaction_exceeds_log_entry.py`, and `AtomicCommitTest`.
