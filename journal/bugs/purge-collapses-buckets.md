# A rewrite after a purge put unrelated rows in one bucket

Found by a model, testing independently.

## How it showed

After a hash column was dropped and purged, and the partition rewritten again, 20% of the intervals contained the true count.

## Cause

Each rewrite computed the buckets again, with NULL for the erased column. Rows that then looked equal shared a bucket, although the manifest bounded a family at one row.

## Fix

A row whose hash has an erased column keeps its bucket. If it has none yet, its ordinal replaces the erased value. Replicas may then differ, which is safe because
all buckets of a partition in one answer come from one replica. A new flag on the erased column marks the segments that follow this rule, and compaction rewrites the others.

## Test

`purge_collapses_buckets.py`, and `ErasedHashColumnTest`, which also repairs a partition of release 0.4.0.

## Cost

One bit in the layout of a segment. After the upgrade, each bucketed partition with such a table is rewritten once.
