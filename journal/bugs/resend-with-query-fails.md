# A query in a resend fails on a table that the batch renamed

Found by a model, testing independently.

## How it showed

`INSERT INTO staging; SELECT count(*) FROM staging; ALTER TABLE staging RENAME TO sales` got `42P01` in every resend.

## Cause

A resend [skips a write that fails](resend-table-replacement.md), but a query must return rows, and the catalog of the first
attempt is not kept.

## What remains

The query still fails. Its error now says that the batch has committed, and not to load it under another id. Any result that it
returned instead would be invented.

## Test

`resend_with_query_fails.py` shows the failure; `ResendTest` checks the message.
