# An answer when the merge of a large grouping runs out of time

The manual is [docs/internals/dispatch.md](../docs/internals/dispatch.md#waves).

## Problem
P3 was broken by the [range merge](range-merge.md): a query got 53000 although its partitions had answered, whenever the merge or the intervals of 100,000 or more
groups outlasted the deadline. That was all 12 errors of 2,241 queries on the full-depth slice, 7 of 816 on 250 nodes, and the only violation of the independent check on real machines.
Three attempts to predict the time of the merge and reserve it ([full-depth-slice.md](full-depth-slice.md)) each made it rarer. None could remove it, since a holder may be paused, cold or busy after any prediction.

## Options
Only the last was built; the others were compared on paper.

| Option | Why not |
|---|---|
| A second run on 1% of the partitions | It needs no new estimator, but it is not small: one bucket of 40 full-size partitions already has nearly every product and month. |
| Use the ranges that have finished | Every range needs every holder, so one slow holder leaves none. |
| Request one small range when the round ends | It costs nothing until needed, but a holder that stops between its report and that request still fails the query. |
| Return one labeled row of NULLs | The interface allows it, and a checker would pass it. It is a refusal that looks like an answer, and tells the user less than the error. Windows over split keys did this, and no longer do. |
| **Send a sample of the groups with every held result** | Chosen. Once the round has ended, the answer needs only the coordinator and a bounded amount of work. |

The sample is the groups in the lowest 1/2^k of the hashes, with the least k that fits 64 KiB. Two samples merge at the larger k, so every surviving group has the
rows of all units. The range simulation checks that under faults. It also gives the number of groups, which replaced a probing merge.

## What it costs, and what it does not give
- Each cell sends up to 64 KiB (decoded) for a large grouping, also when the sample is never used.
- A listed group has its usual interval. A second-level aggregate has a scaled estimate and worst-case bounds, which are mostly open: the hash is fixed and
  may select whole products, so a sampling interval over groups would not have the stated coverage. From about 30 groups a category, an elasticity is noise, and is shown as unbounded.
  These answers keep P3, but do not count as useful.
- A value set is divided by its values, so the sample has fragments of groups. That gives a distinct count, as in any distinct-value sketch, and hides the other aggregates.
- With a 300 ms deadline on a busy machine, six large groupings that needed 240 to 1,400 ms before all had an answer in each of 6 tries. `category_elasticity` still failed: the
  worst-case plan of a regression took more than the 75 ms that remained.

`RandomApproximationTest` runs each of its 500 random queries again with samples of 256 to 4,096 bytes. It found no false claim.
