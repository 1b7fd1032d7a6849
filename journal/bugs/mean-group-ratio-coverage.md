# A mean of per-group ratios covered 70% to 83%

Found by a model, testing independently.

## How it showed

`avg(this_year / last_year)` over 1,000 products with six skewed sales a year was `1.2012 [1.1891, 1.2145]` for a true 1.1873, with 1% missing.

## Cause

Replicates let a group lose units of equal size, and changed a formula linearly. A divisor that loses its largest row changes far more, and always in one direction. The mean of `1 / total`,
and a ratio of two joined subqueries, covered 86% and 92% for the same reason.

## Fix

The largest unit of a total keeps its size in a replicate. The error of a formula is multiplied by 1/(1 − w) for the largest share w of a divisor, and its second-order bias is a term of the margin.

The new draws lowered the module's two tests of contrasts from exactly 93 of 100 to 87 and 92, so they had passed by luck. A term was missing there: scaling removes a common part of each group's variance that
does not cancel in a contrast. With it they cover 95% and 99% of 1,000 draws. A half step for one missing customer was tried too; it was not needed, and widened `category_elasticity` by 15%.

## Test

`mean_group_ratio_coverage.py`, `small_groups.sql` in `CoverageSweepTest`, and the contrasts of `SecondLevelTest`.

## Cost

Two more variants per second-level aggregate, and wider intervals for ratios of groups with few rows.
