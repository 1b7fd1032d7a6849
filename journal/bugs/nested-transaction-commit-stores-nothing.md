# A driver's commit returned normally and stored nothing

Found by a model, testing independently.

## How it showed

A write failed inside a savepoint. psycopg, pgjdbc and psqlODBC swallowed the `0A000` of their `ROLLBACK TO`, and did not notice
that `COMMIT` answered with the tag `ROLLBACK`.

## Cause

That tag is PostgreSQL's answer in a failed transaction, but there `ROLLBACK TO` would have recovered it.

## Fix

After a refused `ROLLBACK TO`, `COMMIT` fails with `25P02`. So it does after the 1,001st savepoint, which also removes the others:
a driver would roll back to the previous one, and undo a statement that had succeeded.

## Test

The regression script `nested_transaction_commit_stores_nothing.py`, and `AtomicCommitTest`.
