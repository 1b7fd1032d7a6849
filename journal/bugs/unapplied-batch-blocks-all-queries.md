# A batch that fitted the disks only while staged failed every query

Found by a model, testing independently.

## How it showed

With 30 MiB free on both replicas, an insertion of 20 MiB was acknowledged. No replica could apply it, so no query of any table was answered.

## Cause

Applying a batch writes its rows again, and nothing checked that there is room.

## Fix

A node refuses the last piece of a batch unless as many bytes are free as the batch has there. If all replicas of a partition are full, no substitute takes their copies.
That omitted the key and join indexes, with which a text key needs 1.31 times as much, as another model showed in `text_key_exceeds_space_check.py`. The check now adds 8 and 4 bytes for each row that gets them.
At first the check reserved nothing, so concurrent batches could each count on the same space. It now keeps that space for a batch until the node has applied it, dropped it, or learned that it is only a substitute (`DiskFailureTest`).
It still omitted the files in which a large partition is sorted, and the descendants that an update displaces, as two more models showed in `sort_files_exceed_space_check.py`, `update_of_parents_exceeds_space_check.py` and `parent_update_exceeds_space_check.py`.
`SpaceEstimator` now finds the rows that upserts and split keys displace in the replica's current version, and adds the temporary files of the partitions that are applied at the same time.
Reserving the size of all descendants instead would refuse an update of one customer on a half-full disk.
Other programs and compaction can still fill both disks before a batch is applied.

## Test

`unapplied_batch_blocks_all_queries.py`.

## Cost

One query of the free space for each staged file. Upserts are read once more, and those of parents cost one more pass over their descendants' join indexes. An update that does not fit gets `40001`.
