# A few transactions used up the open batches of the cluster

Found by a model, testing independently.

## How it showed

Eight transactions of 128 updates of a table without a primary key made every other load fail with `54000`.

## Cause

Each step holds a staging id until its transaction ends, and the limit of 1,024 counted ids.

## Fix

Further steps get their ids from a new command, `BeginStep`, and have their own limits: 4,096 in a transaction, and 16,384 in the cluster. One bit of the id tells the two kinds apart,
so the state has no new component. Steps cannot be unlimited, because each takes a memory mapping on its nodes. The ids that a commit needs count as batches.

## Test

`steps_exhaust_open_batches.py`, and `MetadataStoreTest`.

## Cost

A new log command. A staging id has 23 random bits instead of 24.
