# A certainty stratum of partitions

## Problem

With half of the data, the five largest missing customers are all missing in 3% of the samples, and may all be in one group. That allowance makes margins and selective totals 30 to 500 times as wide as their true error.
No estimator can remove it, since the sample and the manifest look the same either way. Reading those customers can.

## Options

| Option | Outcome |
|---|---|
| The largest families by key, read in every partition | Not built. A small partition costs as much for one family as for all, so the query would pay for the whole cluster. |
| The buckets of the largest families | Not built. It suits partitions of over 16 million rows, and needs each partition's largest buckets in the manifest. |
| Further copies of the largest families | Not built. Only this helps when partitions are down. |
| The partitions with the largest families | Chosen. The manifest has the largest family of each partition, so nothing new is stored. |

Each query ranks the partitions by the columns that it sums, in the manifest of its own load version. Loads, deletes, repair and restore therefore need no maintenance, and a partition is counted once as before.
The stratum replaces random partitions, which raises the missing share of the rest. Its size minimizes the predicted allowance, and is 0 on even data.

## Result

Half-widths in percent, on 20 million lines in 4,000 partitions, with two heavy keys, seed 2 and 12 draws:

| Query | 50% | With the stratum | 10% | With the stratum | With it at 56%, and 10% down |
|---|---:|---:|---:|---:|---:|
| `overall_margin` | 5.5 | 2.2 | 39 | 32 | 5.3 |
| `margin_by_channel` | 13 | 5.3 | 123 | 92 | 13 |
| `category_region_margin` | 27 | 9.4 | 196 | 145 | 44 |
| `markdown_depth` | 4.3 | 1.1 | 34 | 24 | 6.1 |
| `discount_spend_by_quarter` | 6.3 | 2.0 | 44 | 32 | 6.0 |
| `one_category_last_quarter` | 9.2 | 3.4 | 63 | 52 | 6.5 |
| `rare_segment_revenue` | 93 | 28 | 699 | 521 | 116 |
| `period_revenue` | 0.67 | 0.62 | 4.7 | 3.4 | 1.7 |
| `store_category_revenue` | 6.9 | 7.3 | 21 | 24 | 8.0 |

A result with thousands of groups has no allowance to lose, and pays 6% to 14%.

A missing part of the stratum is estimated from its counted part, with an allowance of its own. The margins of the two strata are added, which in the last column is mostly worse than having no stratum.
A query therefore gets none if over 2% of the partitions are down when its sample is planned. That column predates the centering of the stratum's variance.
