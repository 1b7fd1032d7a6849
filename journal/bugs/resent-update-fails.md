# A resent UPDATE failed on the rows that it had changed

Found by a model, testing independently.

## How it showed

`price = price * 100` overflowed in the resend, with `22003`.

## Cause

The statement was evaluated before the id was looked up.

## Fix

[Two digests, and skipped failures](resend-table-replacement.md).

## Test

The regression script `resent_update_fails.py`, and `ResendTest`.
