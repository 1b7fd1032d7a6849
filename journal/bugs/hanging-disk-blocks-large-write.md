# One hanging disk blocked large writes and staged transactions

Found by a model, testing independently.

## How it showed

With each `fsync` of one of four nodes blocked, an `UPDATE` of 150,000 rows never ended, nor did a small transaction that read its staged writes.

## Cause

The node answered every poll, and a write job had no timeout. Applying a step privately waited for every live replica.

## Fix

A job that produces no row for 5 s, plus twice the time of the longest finished job, is hedged on a replica that has finished its own jobs. The first result counts. A timeout was rejected,
because a slow join looks the same. A private version waits for such a replica only if no other has answered. Other statements avoid the node for 30 s.

## Test

`hanging_disk_blocks_large_write.py` and `hanging_disk_blocks_staged_reads.py`.

## Cost

A job that computes for long without output may run twice, if its other replica is idle in that statement.
