# A large COPY never committed beside small inserts

Found by a model, testing independently.

## How it showed

A `COPY` of 600,000 uuid keys failed with `40001` after 50 attempts, while two clients inserted 20 other keys at a time.

## Cause

Such keys are represented by 8,192 ranges of their hashes, which cover nearly all hashes. Every small batch therefore outdated the
key check, which took longer than the interval between them.

## Fix

After three conflicts a batch records a `PriorityClaim`, and batches that would conflict with it wait before their commit, oldest
claim first. The claim is advisory, so safety does not depend on it. A waiting batch ends it after 1 s plus three times the
duration of the holder's attempt, in case that coordinator has failed. Comparing exact hashes on the coordinator would not help
against a feed of larger batches, or of deletions.

## Test

The regression script `bulk_load_starves_beside_small_inserts.py`, and `LoadBatchTest`.

## Cost

The feed pauses for one key check of the large batch.
