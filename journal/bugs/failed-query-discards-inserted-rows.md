# A query that failed on a full spool discarded inserted rows

Found by a model, testing independently.

## How it showed

A `SELECT` that staged its transaction's writes failed with `58030`. After `ROLLBACK TO`, the commit succeeded without 5,000 inserted rows.

## Cause

`BatchRows.flushBuffer` removed a buffer before it had written it. A failed write statement discards the batch, but a failed query does not.

## Fix

The buffer is removed afterwards. `ScratchMemory` creates its file on first use, so that nothing can fail between appending a step and forgetting its rows.

## Test

`failed_query_discards_inserted_rows.py`.

## Cost

None.
