# The number of groups with two rows covered 50%

Found by a model, testing independently.

## How it showed

With 80% included, the count of groups under `HAVING count(*) >= 2` was `601 [559, 740]` for a true 946.

## Cause

A seen 2 is scaled to 2.5, which may round to 3, and stays at 2 or more in every replicate. A seen 1 never changes. So no replicate crossed the threshold, which a third of the true groups had crossed.

## Fix

Where estimates are compared, further variants thin the unscaled totals of the small groups, and give a second estimate. Its difference counts as a bias, and above 10% of the input the worst case applies.

## Test

`repeat_group_count_coverage.py`, and `small_groups.sql` in `CoverageSweepTest`.

## Cost

Up to 17 more variants for such queries. That count is ±20% at 80% and ±2.7% at 99.5%; its estimate is still low by the groups that lost a row.
