# A stalled write job was not hedged on a replica that had returned

Found by a model, testing independently.

## How it showed

One replica was paused when a large write began, and the disk of the other hung. The write never ended.

## Cause

The [hedge](hanging-disk-blocks-large-write.md) chose among the replicas that were up when the job was assigned.

## Fix

It chooses among those that are up now. The same review found that a partition which the winning job had skipped could run again under the staging id of the canceled hedge.
It now gets a new one; no test shows that case.

## Test

`returned_replica_is_not_hedged.py`.

## Cost

None.
