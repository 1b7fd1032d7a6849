# A batch that updated its own row could not be resent

Found by a model, testing independently.

## How it showed

The `UPDATE` of the resend failed with `23505`, "it already exists".

## Cause

Superseding an inserted row checks its key at once, before the id was looked up.

## Fix

[Two digests, and skipped failures](resend-table-replacement.md). A resend omits that check, so the statement reports its row
count.

## Test

The regression script `resend_insert_then_update.py`, and `ResendTest`.
