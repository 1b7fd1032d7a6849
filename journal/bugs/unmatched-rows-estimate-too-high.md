# Unmatched rows were estimated too high when no broadcast partition was read whole

Found by a model while it built joins between fact tables.

## How it showed

On 8 partitions that were read in part, the mean estimate of a count under `NOT EXISTS` was 8 times the truth at 10%, and 5 times at 50%. The bounds held.

## Cause

Only a complete partition told that a key has no match. Without one, every row without a seen match counted as unmatched.

## Fix

The buckets of the broadcast's rows were certainly read. A key without a match falls into them independently of those rows, so the unmatched rows in them, scaled by their share, are an unbiased estimate.
The bounds do not use this. Reporting the counted buckets would also narrow the bounds, but changes the dispatch protocol.

Still open: a broadcast that is not distributed by join keys has no such buckets, so its unmatched rows stay too high, within their bounds. The unbiased estimate needs matched rows with negative weights, which bounds and listings cannot carry.

## Test

The last query of `self_joins.sql` in `CoverageSweepTest`. `unmatched_rows_estimate_too_high.py` shows the open case, and is expected to fail.

## Cost

In that case, one pass over the broadcast and a list of up to 8,192 buckets in the fragment.
