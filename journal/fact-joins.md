# Joins between fact tables, and as-of lookups

## Problem
A pricing team's second fact table could not be joined. Two tables `DISTRIBUTED BY (sku)` were refused with 0A000, and so were sales with 50 filtered competitor prices. Wrapped in a `GROUP BY`, the prices
failed with 54000 from 450,000 rows. An as-of price paired each (product, day) with all earlier prices on the coordinator, and failed too. [docs/joins.md](../docs/joins.md#figures) has today's times.
All figures here are from a machine at a load average of 40 to 140, where one query varies by a factor of two.

## Roots that are hashed alike
The hash never included the table, so these rows were already together, in every format. A `PartitionKey` now carries the *hash types* of its columns, and keys with equal ones are co-located. Three things were not free:

- A split key's children are not where its hash says. The join runs as two branches, as inside a hierarchy, and a regular key is one that neither root has split.
- A union of two roots keeps the key, but not the claim that each value is a row of one table, by which the estimator counts groups.
- The engine built a root's hash table from the whole partition, in case the probe held children of its split keys. It now does so only if the probe reads descendants of that root.

## Other joins
| Option | Assessment |
|---|---|
| Shuffle both inputs by the join key | A receiver's share is no longer a sample of customers, and one slow node delays all. Not built. |
| Aggregate both inputs by the join key, and join the groups | Every group is an estimate once a partition is missing. Used only if both inputs exceed 8 million rows, and then for one input. |
| Gather the smaller input and broadcast it | Chosen. Rounds existed, and the large input stays a cluster sample. |

Choosing the input needed real estimates, so `RelationEstimator` now reads column ranges from the manifest instead of assuming a third for each inequality.

| Change, 100 million sales | Measure | Before | After |
|---|---|--:|--:|
| Bit-packed fragment inputs, and 48 MiB instead of 16 | Rows that fit | 450,000 | 5.5 million tested |
| Text packed by dictionary code instead of a hash of each row, and ranges measured without converting rows to doubles (together) | Coordinator CPU s, price index | 1.35 | 0.80 |
| Partial sums by (product, day) before the broadcast | CPU s, price gap | 5.6 | 2.9 |

I first kept partial sums for oversized inputs only, because the manifest bounds a missing (product, day) sum by the product's whole year. The price gap was then slower than in DuckDB. Bounding such a sum by the
seen ones removed the objection.

On six nodes, the round with the 5.5 million rows ran 2,135 partition executions for 400. By reading: an unanswered assignment was repeated after 300 ms, fragment included, and a peer that was still receiving it was suspected.
Both timeouts now allow 20 ms per megabyte, which a simulation tests. On the loaded machine the gain was lost in the noise (400 to 733 executions before, 400 to 1,466 after a restart), and so was that of indexing the
broadcast without a copy. More than half of those nodes' CPU time was system time, while their heaps grew to 8 GB. This needs a measurement on separate machines.

## When the broadcast lacks partitions
The existing rule let every unmatched row match an unseen row, and counted none of them in the estimate. That is low by the missing share, and open if keys repeat.

| Option | Assessment |
|---|---|
| A two-way variance, from totals by the units of both inputs | Multiplies the groups by the units of the broadcast. A product's weight is its sales, which its own manifest does not know, so the unseen best seller has no allowance. Not built. |
| Scale estimate and interval by both shares | Wrong if the inputs lack the same pairs, as for a referrer who is usually the customer. Not built. |
| **Weight only the estimate, and bound by placeholder rows** | Chosen. A left row hashes its key to learn whether its matches were read. |

The estimate is limited to the sum of the rows' bounds. So a group by product, whose prices are all seen or all missing, is not scaled, with no analysis of the group keys.

`system-tests/sweep-coverage scripts --queries '.*_joins/.*' --draws 30 --seed 33`, 22 queries:

| Included | 1% | 5% | 50% | 90% | 99.9% | 10, 50 and 90% of the buckets of 8 partitions |
|---|--:|--:|--:|--:|--:|--:|
| Lowest coverage, % | 98.3 | 96.0 | 95.2 | 95.0 | 98.3 | 96.0 |
| Queries within ±5% | 0 | 1 | 2 | 5 | 18 | 0, 1 and 4 |
| Median width over true error | 10 | 9.3 | 21 | 11 | 2.7 | 7 to 11 |

What the sweep found:

- `count(DISTINCT)` covered 8%. I narrowed the unseen pairs by the seen total, but its term is "rows whose value is unknown", of which none is seen.
- A group by product was ±19,400% at 99.5%, because the key was read from the placeholder's side, and so was uncertain. Taking it from the left row gives ±4.4%.
- A self-join's estimate is 6 times too high at 10%, since a row's pair with itself is scaled twice. Its bounds hold. Not fixed.

## As-of lookups
| Option | Assessment |
|---|---|
| A new join type | Every rule, the bounder and each operator would need a case, and a missed one is a wrong answer. Not built. |
| An array of dates per key, a search function, and a second join | No rule changes, but arrays are boxed. Not built. |
| **`lead()` gives each row an end, and an ordinary range join finds the period** | Chosen. It is right wherever a join is. |

The rest is optimization. `Periods` proves that there is one match, or the estimator would allow each line the whole history. A window without ties runs on every node instead of being broadcast.

| Version | Node CPU s, 100 million sales |
|---|--:|
| Pairs from the range index | 8.1 to 9.2 |
| All rows of a chunk search one step at a time | 7.7 |
| `PeriodLookup`, without pairs or a second test of the bounds (with other work on selections) | 4.4 to 5.6 |

I expected much more of the stepwise search. It left 50 price bands unchanged (425 against 400 ms).

## Oversized broadcasts
One was noticed only when its bytes existed: 100 million rows in one partition failed with 54000 and the hint after 20 s, and with 53000 at the default deadline. A row limit on the running gather missed groupings and
inputs that are spread over partitions. `BroadcastLimit` now counts first, if the manifest allows too many rows. Three such joins of 100 million sales, three times each, got the hint in 81 to 307 ms.

Its test, a 500-column outer join, then lost both nodes on a 32-core machine. On four cores each node's heap grew by 500 MB, none of it in the memory pool. 80% of the allocation was a private chunk of NULLs for each column and worker.
Those are now shared, and a plan of over 128 columns reserves an estimate of its other chunk buffers. Charging each array would be exact, but about 50 places allocate them; not built.

## Not done
- The choice of input is not revised at run time, and keys are not passed from one input to the other.
- A broadcast is sampled like any other round, although reading it whole would cost little and narrow the intervals most.
