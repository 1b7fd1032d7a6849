# Simultaneous intervals

## Problem

[An independent test](independent-coverage.md) found that the maximum of 41 nearly equal totals covered 39%, and that a class "large" was `present` although
no store was large. Worst-case bounds hold only if every group's interval does. That is harmless in a sum, where one miss is offset by the slack
of the others. But the greatest of 41 lower bounds exceeds the true maximum in 1 − 0.975⁴¹ = 65% of the samples.

The random queries had missed it because all their groups are skewed. Of 13 relatives in `nearly_equal_totals.sql`, 11 failed.

## Options

| Option | Verdict |
|---|---|
| Divide the whole error rate by the group count G | Not built. The allowance for unseen customers would give every group the largest missing one, which is several days of a category's revenue. |
| Divide only the error rate of the quantiles | Chosen. |
| The same, but only for the inner end of an extreme | Not built at first. It is a quarter narrower, and needs the groups twice. [A larger step](few-customers.md) later made it necessary. |
| Replicates for extremes when under 2.5% is missing | Removed: 85%. If the least estimate is alone and 3 deviations off, no replicate shows a bias. |

`GroupComparisons` finds the plans in which an aggregate or window combines comparisons of estimates.

## Results

Coverage in percent at 1 / 50 / 99.9%, with 200 to 1,000 draws:

| Query | Before | After |
|---|---|---|
| `min`, `max` | 61 / 40 / 85 | 99.5 / 99.5 / 100 |
| `GROUP BY` a class of the total | 68 / 49 / 100; 43% wrong `present` rows | 99 / 98 / 100; 2% |
| Count above a threshold | 64 / 44 / 100 | 98.5 / 99.5 / 100 |
| Mean absolute deviation | 48 / 43 / 100 | 100 / 99 / 100 |
| `max() OVER ()` | 69 / 39 / 97 | 99.5 / 99 / 99.4 |
| Rows of the groups that pass a `HAVING` | 88 / 98.5 / 100 | 100 / 100 / 100 |
| `max` of medians | 99 / 84 / 100 | 100 / 100 / 100 |
| 98th percentile | 68 / 92.3 / 100 | 100 / 92.3 / 100 |

The price is width: the extremes at 50% went from 0.7 to 1.2 times their true error, and the rows after `HAVING` at 90% from ±11% to ±36%.
The percentile still used replicates. It now needs 8 rows beyond it, and covers 99.4%.

## Other faults of aggregates of estimates

| Query | Before | Cause | Fix | After |
|---|---|---|---|---|
| `stddev` of daily totals with rare bulk orders, 90% | 91.2% | One large missing contribution was allowed for; totals have a skew term for the next ones | That term, for spreads | 95.2%; 18% wider, and twice as wide at 50% |
| `avg(amount / quantity)` with refunds | Open | The divisor's range spans zero | An integer divisor is at least 1 from zero | ±215% at 90%: closed, but useless |
| Elasticity on 20 million lines, 99% | 3 of 10 rows open | The turnover of Σa² was compared with the spread Σ(a − mean)² | Center both | See below |
| The same, 99.9% | ±6%, 10 times its error | The variant of correlated losses dropped 6% of a 3% sample of the groups, and so measured only noise | Drop half, and scale back | See below |
| `stddev` of daily counts near 5, 90% | 82%, once the turnover was centered | Scaling and rounding take 5 to 6 but leave 4; replicates started before the rounding, and hid that bias | Start after it | 100% |

On 3 million lines the elasticity was then ±3.0% at 99.9% and ±9.7% at 99%, or 2.2 and 2.6 times its true error.

## A second search

I then wrote 26 more queries over daily and product totals of `bulk_orders.sql`. Six failed, which 640 random queries had not shown:

| Query | Lowest coverage | Cause | Fix | After |
|---|---:|---|---|---:|
| Mean of daily maxima | 36% | Each maximum is rarely missing, so each interval was nearly a point | A Markov weight in sums; the same for percentiles and distinct counts | 100%, but ±22% at 99.9% |
| Mean of daily means | 69% | Unseen amounts were added to totals, but not to formulas of them | Evaluate the formula at the changed totals | 100% |
| Σr²/(Σr)² over products | 81% | The unseen amount went to a random product; bulk orders are in the largest | Further variants draw groups by their variance | 96% |
| `power`, `round` or an integer quotient of counts | 13% | I had listed the functions that compare | List those that do not | 100% |
| `EXISTS` a day above a threshold | All `present` rows wrong | A semi-join also combines rows | Simultaneous intervals | None wrong |
| `count(DISTINCT)` of counts | 67% | Noise makes equal counts distinct, unseen by the probes | No replicates for `DISTINCT` | 100% |

Writing a test for each term found one more: a median covered 77% when one customer had a fifth of the rows. The missing customer's rows were divided by an
expansion factor that included those same rows.

A third search, of 26 queries, found three:

| Query | Lowest coverage | Cause | Fix | After |
|---|---:|---|---|---:|
| Products with any rebate, as `count(sum(rebate))` | 10% | No replicate made a total NULL while its group remained | A sparse total loses its (Σy)²/Σy² contributors by itself | 95% |
| Mean of each month's least daily count | 72% | Only an outermost extreme avoided replicates | Inner ones too | 100% |
| Mean of `r / max(r) OVER ()` | 90% | A window had no allowance for a large customer in any group | See below | 100% |

That allowance was a variant of the replicate plan, so it was also absent wherever replicates do not apply: beside a `max` or a distinct count, through `UNION`,
for the maximum of means and for an outer percentile. Each covered 50% at 50%. It is now part of each group's interval when the query selects an extreme, and they cover 96% or more.
A fourth search, of 26 queries on the retail data, found nothing.

The independent tester then found four more:

| Query | Lowest coverage | Cause | Fix | After |
|---|---:|---|---|---:|
| Median spend per customer, with guests | 0% | The first phase counts each value; scaled by 4/3 and rounded, 1 stays 1 but 2 becomes 3 | Weights are doubles | 95.8% |
| Median revenue per product | 51% | A missing customer was added as the fewest rows, which cannot move a median | A variant that spreads it over all groups | 100% |
| Sum of the differences of two joined counts per product | 82% | A common shift of both inputs cancels, and rounding undid a shift of 0.2 rows | Shift each input too; carry the remainders | 100% |
| 97th percentile of a column, with 40 fleet accounts | 86% | The variance f(1 − f)·Σn² assumes that large customers are on either side | Put them all in the shorter tail; medians are unchanged | 97.5% |

## The final sweep

One of 1,024 random queries covered 92.5% at 99.9%. The replicates had a constant seed, and with one partition missing their input hardly changes, so the
12% error of a deviation from 32 replicates was the same in every sample. The seed is now a hash of the estimates, and the query covers 96.7%.

With the next seed, a slope over 720 store-months of a few rows each covered 89.5% at 90%. The linearized error of a mean of k units is (k − 1)/k of its change without one of them.
With that factor it covers 96.7%, and is open in half of those answers instead of a tenth.

With a third seed, the deviation of 41 similar counts covered 88.8% at 99.9%: scaled by 1.001, only the larger ones round up. A variant now rounds them evenly.

`corr(units, price)` over 300 products covered 79% with 75% of the buckets of `bulk_orders.sql`. Each total drew its noisy groups by its own variance; with one draw for all totals it covers 94%.
That relies on the revenue being in the same query. The variants still choose groups at random, so they can miss one large row in the few groups that decide a correlation.

## What honesty cost

Median half-width in percent on 20 million lines in 4,000 partitions with split keys, 20 draws. The first row is from before other changes to first-level totals too.

| Version | `category_elasticity`, 99.9% | `abc_classes`, 50% | `best_day_by_category`, 50% | `price_percentile`, 50% |
|---|---:|---:|---:|---:|
| Before | 6.2 | 3.9 | 5.5 | 1.1 |
| Simultaneous intervals; amplified common loss | 3.3 | 3.2 | 13 | 0.92 |
| All the later fixes, not measured one by one | 5.4 | 18 | 14 | 1.2 |
| The common shift amplified too | 4.1 | | | |
| The factor k/(k − 1) | 4.4 | | | |
