# A read-only transaction became writable after its first query

Found by a model, testing independently.

## How it showed

`BEGIN READ ONLY; SELECT ...; SET TRANSACTION READ WRITE; DELETE ...` committed.

## Cause

Nothing checked the change.

## Fix

After a query or savepoint, any statement that would make it writable fails with `25001`, and it no longer follows
`default_transaction_read_only`.

## Test

The regression script `read_only_transaction_writes.py`, and `AtomicCommitTest`.
