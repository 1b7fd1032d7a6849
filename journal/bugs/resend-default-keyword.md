# A resend with the keyword DEFAULT got 23505

Found by a model, testing independently.

## How it showed

The column's default was `now()`.

## Cause

The keyword is evaluated in the statement's rows, so the time was in the digest.

## Fix

[Two digests, and skipped failures](resend-table-replacement.md). A resend uses the time of the first attempt.

## Test

The regression script `resend_default_keyword.py`, and `ResendTest`.
