# Distinct counts, percentiles and statistics

## Problem
Distinct counts were 17% of the pricing mix's CPU with split keys, and percentiles 6%. Each *value set* repeated every row and looked its group up again, also where its value was NULL.
Twenty filtered distinct counts gave each of 21 copies of a row 21 keys. The median by product failed for its size before it was tried with an exchange.

A model did this work. [windows.md](windows.md#method) has the method: figures are the nodes' CPU ns per line. "Before" is be76e4d8, except in rows that were
not alternated, where it is the preceding build, and each figure comes from one to three executions.

## Options

| Option | Assessment |
|---|---|
| New aggregate functions whose state is a set | Estimation, range merges and samples all read the rows of the sets. Not built. |
| A table of (group, word) for the count of customers | The existing bitmap took 3% of `two_distinct_counts`; fetching and testing a nullable key for each line took about 27%. Not built. |
| One operator for the existing plan, with dense arrays in front of a hash table | Chosen. `ValueSetAggregation` returns the same rows as the general operator, which is its test's reference. |
| Percentiles in one round, by exact counts | The second round costs 3.3 ns. Each unit would send about 7 times the rows, at over 100 ns each, so it pays only once units merge in place. Estimated, not built. |

## Each change

| Change | Query | Before | After |
|---|---|--:|--:|
| One lookup of the group; only rows with a value; dense arrays | `two_distinct_counts`; `buyers_by_category`; `monthly_buyers` | 33.7; 11.3; 7.8 | 18.6; 7.2; 5.5 |
| The same | `price_percentile`: **unclear** | 21.3 | 18.6 |
| The parent tests its key for NULL and split keys; extremes are tested before they are stored; one count of all rows | `two_distinct_counts`; `price_percentile` | 29.3; 17.1 | 14.4; 14.6 |
| All sets of a type share a key column, and exact plans use the operator | 20 filtered counts of 2 million rows in 4,000 partitions, CPU seconds; not alternated | 9.6 | 1.0 |
| An exact attempt beside the estimate of five or more distinct counts | The same in `best_effort` mode; not alternated | 13.0 | 0.9 |
| A percentile with many bins goes through an exchange at once | The median of each of 100,000 products; not alternated | 516, and 137 on the coordinator | 205, and 16 |
| `PercentileAccumulator`: blocks, a counting sort, and a selection per group | The same | 205, and 16 | 92, and 11 |
| Bins of at most 8 rows are exchanged from 400,000 on | The medians of 700,000 groups of 2 million rows, CPU seconds; not alternated | 7.6 | 0.4 |
| `power` and `exp` in double-double arithmetic | A numeric `power`, ns for each row that has one; not alternated | About 80,000 | 216 |

With all changes, and other work on the engine:

| Query | be76e4d8 | Now | | Query | be76e4d8 | Now |
|---|--:|--:|---|---|--:|--:|
| `two_distinct_counts` | 26.1 | 13.0 | | `price_percentile` | 16.7 | 13.8 |
| `buyers_by_category` | 8.5 | 5.4 | | `median_basket` | 6.7 | 6.2 |
| `monthly_buyers` | 6.3 | 4.1 | | `high_spenders` | 10.0 | 8.1 |
| `cohort_retention` | 7.9 | 6.9 | | `orders_above_own_average` | 12.8 | 12.3 |
| `products_by_store` | 17.2 | 16.6 | | `line_price_spread` | 9.1 | 9.5 |

**The prototypes' gains of 5 to 7 times are missed.** They merge their units in place and have no split keys. Three quarters of `products_by_store` are the copying, packing and merging of the units' rows.

## Subaggregates
I had planned arrays indexed by the ordinal. A profile of six such queries showed that `GroupTable` already indexes them directly, and takes 8 to 26%.
The rest was decoding, the second scan for split keys, and the filters of both scans, on a nullable key that was read as longs.

| Change | Result |
|---|---|
| A nullable column has offsets once its NULLs are discarded | No measurable gain alone, since the filter above the scan remained |
| The scan applies short lists of integers itself (`ColumnList`) | With the first, `high_spenders` 10.0 to 8.1 |
| Summing the runs of a parent's lines before the lookup; computing a repeated subquery once per bucket | Each would save about 1% of the mix, by the profile. Not built. |

## Statistics
`regr_slope` by product is still far slower than in DuckDB. Its exact sums now add without a branch per term, and convert with cached powers of five. That lowered the conversion from 16% of the profile to 6%,
but made no clear difference to the total. Each unit still boxes, encodes and collects a `BigDecimal` of about 110 digits for every group and sum, and the exact attempt runs beside the estimate.
The sums need a primitive form that `ColumnAppender`, `BatchCodec` and the merge keep, and one array for all sums of a group.

## Other workloads
Nine rental queries with these constructs gave right answers on 6 million lines, and no clear gain: 1.12 times DuckDB against 1.00, in one run each, which the JIT dominated.
The two that seemed slower were equal when alternated 30 times (8.8 ns against 8.1, and 5.0 against 5.2). TPC-H was not measured.

## A wrong conclusion
One comparison showed `products_by_store` at 28.9 against 17.9. The new build's node was marking its heap continuously, at 150 MB of 2 GB, and the old one's was not.
After both had restarted with `-XX:-G1UseAdaptiveIHOP` the difference was gone. The final figures here and in windows.md use that option on both builds.
