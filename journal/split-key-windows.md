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
If they do not finish, the answer treats all those rows as unseen instead of failing.

## Limits

- With any bucket missing, a row's predecessor is unknown. The coordinator then bounds a uniform sample as before, which is useless for a `lag` of a price.
- A window by the customer alone has one window partition per split key, so it still runs on the coordinator.
