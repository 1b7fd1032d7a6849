# Intervals when a few customers or groups decide

## Problem

A fresh sweep of 1,024 random queries (seed 101) found one failure: the least of 41 distinct counts covered 81% at 1%. Instead of fixing that query, I wrote three
scripts of relatives, from reading which assumption each term makes. 17 of their 71 queries failed. [An independent test](independent-coverage.md) found more in the same hours.
Nearly all had one cause: outside the totals, the code took unseen rows and groups to be independent, or like the seen ones.

## Each failure

The coverage before is of 1,000 draws. Afterwards each passed the sweep's screen.

| Query | Level | Before | Cause | Fix |
|---|---:|---:|---|---|
| `min` of sparse counts or sums | 1%, 5% | 72% | A group without a contribution had no skew term, and a minimum selects that group | Compared groups take the median group's skew size |
| The same through an outer join | 5% | 73% | Unseen groups kept the ordinary error rate | They get the simultaneous one |
| `min` of a rate | 99.9% | 82% | Two rare rows of one group are missing together | (z² − 1)/6 steps |
| HAVING that every group narrowly fails | 5% to 50% | 105 to 207 wrong `present` rows | The rate followed the estimated rows, half of all | It is lowered to the share of the `present` ones |
| 99.5th percentile of a customer's total | 50% | 87% | The tail's cluster size was the largest *missing* customer | The largest of all |
| Rebate above a tier, 8 partitions | 5% | 70% | Several large customers share a partition | The coupon collector's limit |
| Any percentile above a union | 50% | 16% | Its cluster size was the median partition's largest customer | The largest of all |
| Count of gathered rows, many outliers | 50% | 0% | Outliers' rows were scaled by the ordinary partitions' ratio | A pooled ratio |
| Distinct count of items that few customers buy | 90% | 53% | New values were assumed to spread evenly over the rows | The largest customers may hold them all |
| Count, mean, `min`, rank and `lag` of such groups | 50% | 48% | No group seen once was taken for no unseen group | Unseen customers' rows may be groups, also in replicates |
| Rank, limit or sum of gathered rows, 8 partitions | 1% to 99.9% | 67% | Rows counted as independent, and only one large customer as missing | Clusters, a step, and the allowance of totals |
| Mean per customer (seed 131) | 85% | 90% | Its count lacked three customers without orders, and confined the quotient | A skew term for rejected rows (96% at 85%, still 92% at 90%); rounding the count down (96%) |
| Rare nullable fee by product (seed 141) | 50% | 91% | The allowance was divided among 3,000 groups, most of them NULL | Only groups with a value count |

## What went wrong

- The larger step first applied to both ends, which took `best_day_by_category` from ±4.7% to ±25% at 99.8% of 400,000 lines. The outer end of one extreme needs no simultaneous rate; it is ±4.6% now.
- I narrowed that end at every level, and three sweeps of 1,024 random queries did not object. On 8 partitions at half (seed 154) a maximum then covered 83%, against 100% before. The narrower end now needs under 2.5% missing, where a large customer rarely is.
- A whole cluster as the step of a distinct count gave `products_by_store` ±10% there. It is now limited like the step of a total: ±4.4%.
- Two steps, one of the peak and one of the skew size, masked each other in the tests. One remains.
- I blamed the mean per customer on the finer grid of [interval-widths.md](interval-widths.md). The old build missed just as often.

## Cost

The random queries' median width per true error, on different seeds (101 and 131), went from 11 to 17 at half, from 7.3 to 9.0 at 90%, and from 2.7 to 2.9 at 99.9%. On one seed, `products_by_store` went from 1.4 to 2.3 at half.

## Left as found

- A formula's interval is confined by its totals' intervals, so their misses can add up. The one case that showed it is fixed, and the mechanism remains. Confining by hard bounds alone was not tried.
- A correlation above a union is open in 93% of the answers at 5% of 8 partitions. The others cover 79%, so 1.5% of all miss; the sweep reports that as a failure.
