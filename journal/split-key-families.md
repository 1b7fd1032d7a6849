# A split key is many families

## Problem

With a quarter of the buckets of large partitions, intervals were 24 times the true error ([estimator-rebuild.md](estimator-rebuild.md)), and I expected
the cause named there: nothing tells whether the largest customer's bucket was read. But knowing that removes the allowance only for the quarter that was read.
At 100 million lines in 8 partitions the ratio was 208, so the excess did not shrink with the data. The manifest showed why: each partition's largest
family had 386,000 of 12.5 million lines. That was a split key. Its orders are hashed one by one, over all partitions and buckets, so they are never missing together,
yet the allowance assumed that 13 such families were.

## Change

A family is now what one hash places. A delta counts each new child of a split key as a family. A replica does so for each child whose own key hashes
to its partition; the others arrived before the split and are still missing together if the partition is. An upsert may replace one of those, so its delta counts the key as one family.

One proof had relied on the old meaning: how often a join repeats a root row. With split keys that is now the partition's row count. Clusters that were loaded
by the earlier release measure every partition once more, because the field that records the last measurement has a new name.

The in-process warehouse had never applied the measurements with which a cluster corrects the sums of its batches' largest families. It now does, which makes its coverage tests stricter.

## Result

Pricing mix with two heavy keys, seed 5. The ratio is the median over the queries of half-width per true error.

| Data and sample | Draws | Ratio before | After | Within ±5% before | After |
|---|---:|---:|---:|---:|---:|
| 100 million lines, a quarter of the buckets of 8 partitions | 6 | 208 | 10.7 | 3 of 59 | 25 of 57 |

The second run omits `product_revenue` and `category_elasticity`, whose true errors exceed 5%.

## Rows from before the split

An independent test then found that a count of orders with `row_number() > 100` per customer covered 46 to 87%. The rows of split keys are gathered for a window and scaled like a
sample in clusters of the *typical* largest family, a few orders. But the 500 orders that each key had before its split are one cluster. The cluster size is now Σs²/Σs over the largest families that
the seen rows could fill, and the largest missing family may precede any row. On `late_split.sql`:

| Included | Coverage before | After | Half-width per true error, after |
|---|---:|---:|---:|
| 50% | 88% | 100% | 2.9 |
| 90% | 27% | 100% | 1.9 |

Not scaling the rows of outlier partitions, as totals do, would be narrower. It would not have been enough: with a split at 100 orders, coverage was still 86% at half.

## After a bulk load

Right after loading a billion lines, a slice again gave ±100 to 800%. The likely cause is the sum of 200 batches' bounds: a node measures one partition per round, which should take about 40 s, and
then paused for nine times that. While any partition's bound is four times its last measurement, the pause now equals the round. The effect on the slice was not measured.
