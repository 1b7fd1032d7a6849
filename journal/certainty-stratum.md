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

For `min` or `max`, the same share goes to the partitions with the most extreme values. At half, that took `largest_line` from ±11% to a proven value, and `price_range` by category only from ±97% to ±61%.

## Review

A model that read the code found two faults. The figures above predate their fixes.

- A stratum could hold only the largest outlier partitions, which then estimated the smaller, missing ones. A stratum without any outlier, such as that of a `max` beside a sum, estimated them too. Every stratum now holds all outliers, and a query whose outliers exceed its size gets no stratum.
- A repeated pass could omit the stratum because partitions had failed meanwhile, and scale it as random units of the same sample. The decision is now made once; no test reproduces this.

## Missed targets

The targets with half of 20 million lines are a median ratio of 2, a 90th percentile of 10, and 70% of the answers within ±5%. On 28 hard questions (seed 541, 10 draws) the stratum gives 8.0, 93 and 50%, against 17, 281 and 36% without it.

| Query | Ratio at 99.5% | At 50% | Remaining term |
|---|---:|---:|---|
| `margin_by_channel`, `markdown_depth` | 2.0, 1.8 | 17, 93 | The largest families outside the stratum buy only the dearest or the cheapest product. Cauchy-Schwarz would not help, since one factor is in a replicated table. |
| `one_category_last_quarter`, `one_product_price` | 1.6, 2.8 | 8.0, 541 | Those families lie wholly inside the filter. The manifest proves nothing about a filter on another table. |
| `mean_daily_revenue` | 2.6 | 91 | The worst case, probably because each row of those families may form a group of an unlisted text key. |
| `product_correlation` | 2.3 | 58 | A query with two groupings gets no stratum. |
| `list_revenue_of_product_totals` | 21 | 51 | Probably too many groups for [block totals](block-jackknife.md); on 5 million lines it has 2.4. |
| `large_store_revenue` | 20 | 55 | Probably the common shift, which stays where groups are compared. |
| `first_order_revenue`, `frequent_customer_revenue` | 249, 21 | 29, 37 | The split keys are added at their worst ends, and each may have an unseen first order of the largest size. |

These ratios rest on 10 draws, which [may overstate them](block-jackknife.md) at 99.5%. A sweep of all questions with 60 draws (seed 733) did not finish in 15 minutes on four shared cores.

## What is left, in order

1. A stratum of families with further copies, for outages and for a gain beyond three times. The same by bucket, for large partitions.
2. Block totals for over 25,000 groups, at least where the answer is known to be approximate.
3. One stratum for all groupings of a query. A self-join of one grouping is the simplest case, since its `AggregateCopies` can each select the same stratum.
4. The split keys' branch: a binomial limit of the keys that lack their first row, and a sum in quadrature.
5. Each column's largest sum of squares per family, for products within one table. It adds a fifth number to every column's statistics in the log.
6. Rows above a subquery's mean, which still have no estimate unless narrow. The difference between the rows that the threshold's two margins add and remove would bound the bias of a tie, but not on a lattice of values.
7. A join of rows to estimates on the nodes, which puts all estimates at their worst ends: `price_against_product_mean` is ±0.1% at 99.5%, or 96 true errors.
8. `TermMutationCheck` finds no failing test for the term "Rounding". Only 21 of its entries were run.
9. `TotalBounds.sumLargestContributions` evaluates about 25 ranks for a first wave, a fifth of the coordinator's CPU time there. Doubling ranks would need fewer.
