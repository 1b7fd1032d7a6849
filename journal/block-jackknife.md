# Measuring the correlation of groups

## Problem

With 0.5% of the partitions missing, aggregates of estimated groups were 10 to 54 times as wide as their true error. A lift of −0.056 was shown as −0.29 to 0.20.
The allowance for unseen customers is 0 at that share. The excess was the factor √S and the common shift of [correlated-errors.md](correlated-errors.md), which assume that all rows of a customer move a result in one direction.

## Options

| Option | Outcome |
|---|---|
| A second round that sums each unit's influence on the result | Not built. It is exact, but needs the derivative of any plan, and time that a late answer lacks. |
| Totals by block, added to the estimates as linear noise | Not built. No group would vanish or cross a threshold, and a logarithm could get a negative argument. |
| Totals by block, and the plan run without each block | Chosen. Each variant is a real subsample, so it also keeps the correlations of columns and of joined inputs. |
| The block as a further group key | Not built. Every reader of the merged rows would change. |

The block of a unit is its partition index modulo 8. Student's quantile alone does not suffice when few units are missing: with 30 large accounts in 1,000 partitions, one is missing in 14% of the samples at 99.5%, and moves the result by 2.6 deviations.
The margin is therefore that of a total, with its skew and step terms. That needs no new constant, and is why the ratios below are near 2 and not 1.

The independent replicates stay, for the bias and the turnover. They run in 8 mirrored pairs, whose linear terms cancel, so the plan runs 24 times instead of 32.

## Result

Half-width per true error, from `sweep-coverage questions --lines 5000000 --partitions 1000 --heavy-keys 2 --seed 1`, with 30 draws at 99.5% and 12 at 50%:

| Query | 99.5%, before | After | 50%, before | After |
|---|---:|---:|---:|---:|
| `lift_against_control_stores` | 23 | 2.2 | worst case | worst case |
| `weekly_elasticity` | 16 | 3.2 | no estimate | no estimate |
| `mean_store_growth` | 18 | 2.5 | 22 | 4.7 |
| `weekend_lift` | 11 | 2.3 | 23 | 8.5 |
| `mean_daily_revenue` | 17 | 2.5 | 54 | 54 |
| `weekly_volatility` | 12 | 2.1 | 16 | 4.5 |
| `revenue_trend` | 17 | 2.1 | 19 | 5.2 |
| `price_index`, a join of estimates | 54 | 1.7 | no estimate | no estimate |
| `list_revenue_of_product_totals` | 15 | 2.4 | 28 | 5.3 |
| `brand_concentration` | 15 | 2.7 | 16 | 3.8 |

`product_correlation` went from 34 to 1.9 on 400,000 lines. It first kept its old width, because the estimate of the group count ignored `IN` lists.

On 20 million lines in 4,000 partitions (seed 541, 10 draws at 99.5%), the lift has 2.4, the two correlations 2.3 and 2.5, and `weekly_elasticity` 8.6, with a quarter of its values hidden.
Its 20 products are not chosen by popularity, and many probably have only a few lines per week. I did not isolate the term.
With 100 draws of the same data its ratio is 3.55 and its coverage 99.7%, so 10 draws probably understated the true error. Its half-width is still 25%, and 22% of its values are hidden.

32 random contrasts (seed 501, 400 partitions) covered at least 96.7% at 5%, 50%, 90% and 99.5%.

## Cost

CPU milliseconds of the coordinator's merge and estimation, at 90% of 40 partitions and a million lines. Both versions ran side by side three times on a shared machine, and each figure is the best of eight executions.

| Query | Before | After |
|---|---|---|
| `lift_against_control_stores` | 135, 143, 144 | 146, 142, 124 |
| `weekly_elasticity` | 389, 359, 363 | 368, 340, 352 |
| The same for 150 products | 1,197, 1,178, 1,212 | 1,333, 1,290, 1,250 |
| `weekend_lift` | 278, 285, 254 | 278, 256, 252 |

The nodes' part of `weekly_elasticity` grew from about 15 to 40 ms, which exact answers pay too. That is why larger groupings get no blocks.
