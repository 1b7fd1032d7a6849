# A resent write with a recursive query got 23505

Found by a model, testing independently.

## How it showed

A `DELETE`, or in `resend_recursive_insert.py` an `INSERT`, had a `WITH RECURSIVE` over its own table.

## Cause

The binder evaluates a recursion into rows of the plan, which the digest covers like those of a temporary table.

## Fix

[Two digests, and skipped failures](resend-table-replacement.md): the digest of the request matches. An id from an earlier release
has only the other digest, so it still gets `23505`, with a hint not to load the batch again.

## Test

The regression script `resend_recursive_delete.py`.
