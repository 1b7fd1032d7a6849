# Windows over split keys

## Problem

`repurchase_price_ratio` averages a price over its `lag` by customer and product. At a billion lines, two split customers have 20 million rows in its year.
Gathering them failed with 54000. The uniform sample of 50,000 that replaced them in `best_effort` mode has no true neighbors, so the answer was never
exact and never useful: 15 of 15 were misses in a peak run on the full-depth slice.

## Options

| Option | Assessment |
|---|---|
| Reduce on each node first | Impossible: consecutive orders of a split key are in different partitions. |
| Sample whole window partitions | True neighbors, but the most popular product has 6% of the rows, and an unseen one may have any ratio. Not built. |
| Sample rows, then look up their predecessors in a second round | Constant traffic, but two scans, only `lag` and `lead`, and never exact. Not built. |
| Divide the rows among the nodes by a hash of the window's keys | Chosen. Exact, for any window function. |

The [range merge](range-merge.md) already holds large results on the nodes and pushes windows and aggregates to the owner of each range. It only had to accept rows without
a merge plan. The coordinator receives one row per range and group. A node's traffic is proportional to its own rows of split keys, so it does not grow with the cluster.

The owners start as soon as the rows are complete, beside the fragment of the regular keys, and not in the quarter of the deadline that is kept for the final plan.
If they do not finish, or a range exceeds a size limit, the answer treats all those rows as unseen instead of failing.

## Measurements

Two nodes with 4 cores each on a shared host (load average 40 to 55), 50 million lines and 20 heavy keys. Each node then has about 5 million such rows, as on the slice.

| | Result |
|---|---|
| Warm, `best_effort` or `exact` | Exact in 1.0 to 2.0 s |
| CPU per node | 3.2 to 5.7 s, of which the window and aggregate on the owners are 35% and splitting and packing 24% |
| CPU of the coordinator | 0.13 to 0.22 s |
| Deadlines of 0.9 and 0.6 s | Approximate and useless, at the deadline |
| The first two queries after the load and 20 idle minutes | A timeout at 20 s, then 11 s. I did not find the cause. |

## Limits

- With any bucket missing, a row's predecessor is unknown. The coordinator then bounds a uniform sample as before, which is useless for a `lag` of a price.
- One window partition has one owner. On thousands of full nodes the most popular product would exceed the size of a range, so the answer would be useless again.
- A window by the customer alone has one window partition per split key, so it still runs on the coordinator.

## Replacement

The [hash exchange](exchanges.md) replaced this use of the range merge, and its class `WindowShuffle`. It takes the same time, and also divides a single large window partition.
