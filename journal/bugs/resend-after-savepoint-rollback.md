# A resend with ROLLBACK TO got 23505

Found by a model, testing independently.

## How it showed

The first attempt rolled a rejected row back to a savepoint.

## Cause

The [first fix of resends](resend-table-replacement.md) introduced this. The resend skipped that error too, so its client kept a
statement that the first digests lacked.

## Fix

Inside a savepoint, a data error of a statement that reads no table is raised again. The request digest also keeps a statement
that failed, in case the resend skips it.

## Test

The regression script `resend_after_savepoint_rollback.py`, and `ResendTest`.
