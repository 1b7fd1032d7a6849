# Where the remaining width comes from

## Problem

In a surge on 2,000 nodes, answers included 91% of the data and only 40% were within ±5%. On three workloads that were written without sight of the estimator, several queries were 100 to 10⁷ times as wide as their true error, some with one partition of 1,000 missing.
All figures below are median half-widths from `sweep-coverage` or its samplers, in one process.

## Partitions that were late while running

The pricing mix without `category_elasticity` and `product_revenue`, on 10 million lines in 4,000 partitions, with one draw each:

| Included | Cut off | Within ±5%, of 57 | `period_revenue` | `top_products` |
|---:|---:|---:|---:|---:|
| 91% | 0 | 43 | 0.28% | 0.97% |
| 91% | 4 | 32 | 0.77% | 5.5% |
| 91% | 40 | 13 | 9.2% | 99% |
| 91% | 360 | 0 | 79% | 1,232% |
| 99% | 0 | 56 | 0.09% | 0.25% |
| 99% | 40 | 13 | 9.6% | 104% |

Dispatch reported every started partition as cut off, and the estimator must treat each such partition as possibly the heaviest. In the surge those were probably steps of a millisecond on saturated hosts.

| Option | Outcome |
|---|---|
| Test whether the cut-off partitions are larger than the others | Not built. A selective filter's matches hardly correlate with a partition's size. |
| Trust partitions with few rows | Not built. A self-join or a costly function makes a small partition slow. |
| Report only steps that held a core for long | Not built. A saturated host inflates that time. |
| Report only steps that used 1/32 of the round as thread CPU time | Chosen at first, because the scheduler already grants a last step that much. It [lost coverage under concurrent queries](bugs/costly-steps-reported-as-late.md), so the limit is now 5 ms. |
| Allow for each cut-off partition's own largest family, not for the largest of all k times | Also chosen. I did not measure it by itself. |

A short step on a saturated host can still depend a little on its rows, as a finished result in transit always could. A long step that starts within one report interval of the deadline is reported as `late`.
Even without cut-off partitions only 75% of the mix is useful at 91%, because the allowance for unseen customers starts at 1.6% missing.
A check of the new label on real processes also showed [a gap in coverage](bugs/costly-partitions-never-started.md), whose fix widens answers with cut-off partitions further.

## Top groups

`LIMIT` and `HAVING` lower the error rate by the selected share. At 99.9% of a million lines, with three draws:

| Query | Before | Allowance limited to the largest seen contribution | Allowance at the rate of 5% | Nothing lowered (unsound) |
|---|---:|---:|---:|---:|
| `busiest_site_days` | 67% | 67% | 67% | 0.06% |
| `classes_rented_together` | 74% | 74% | 12% | 1.2% |
| `largest_job_sites` | 61% | 61% | 61% | 2.6% |
| `lowest_margin_lanes` | 165% | 165% | 165% | 10% |
| `lines_far_below_class_average` | 980% | 828% | 65% | 65% |

I had guessed that the allowance dominated. It was mostly the step term, which at a rate of 10⁻⁵ adds three times a group's largest contribution to its upper end.
A selection of large totals does not favor groups that lack something. If w rows are wrongly present in a top R, at least w of the R true groups have a missed upper end, and those are a fixed set. The upper ends therefore keep the rate of 5% when under 2.5% is missing.
In `large_totals.sql` at 99.8%, the nine such queries went from 3.3%–94% to 0.13%–12%, except one that lists a maximum. With 150 draws each at 97.6%, 98.5% and 99.8%, they covered at least 97.1%, and at most 0.14% of the present rows were wrong.

It does not apply to the smallest totals, to ratios or to signed sums, where a loss is what selects a group. Nor does it apply to a filter on a rank, whose shown rank needs the upper ends of all higher groups to hold together.

## Limits that the plan proves

Each row is one change, on the data of `ProvenLimitWidthTest`:

| Change | Included | Before | After | True error |
|---|---:|---:|---:|---:|
| A join to a price list matches the most rows per key, not the whole list | 90% | 62% | 0.32% | 0.27% |
| An unseen text key changes no result row of a seen one | 90% | 55% | 8.8% | no estimate |
| The split keys that lack their first row have a binomial limit | 99% | 12% | 2.8% | 0.83% |
| A share of rows is at most 1 | 50% | 175% | 113% | 33% |
| An uncertain tile belongs only to nearby groups | 99.8% | 8.7% | 2.6% | 0.10% |

The first and the fourth were found on the equipment rental workload, after its first sweep (seed 901). That sweep covered at least 96.4% with no false certain claim.

## Missed targets

At 99.5% no lift, elasticity or correlation may be over 5 times as wide as its true error. On 20 million lines in 4,000 partitions (data seed 931), the three named questions meet that, and four other questions do not:

| Question | Draws | Half-width | Ratio | Remaining term |
|---|---:|---:|---:|---|
| `lift_against_control_stores` | 100 | 24% | 1.9 | |
| `weekly_elasticity` | 100 | 26% | 3.4 | A quarter of its values have only bounds. |
| `product_correlation` | 100 | 0.07% | 2.6 | |
| `first_order_revenue` | 20 | 0.37% | 4.6 | It was 249 on another seed, before the binomial limit. |
| `frequent_customer_revenue` | 40 | 0.81% | 14 | The split keys are added at their worst ends. |
| `large_store_revenue` | 40 | 0.34% | 14 | Probably the common shift of compared groups. |
| `list_revenue_of_product_totals` | 20 | 0.82% | 18 | Too many groups for block totals. |
| `price_against_product_mean` | 20 | 0.05% | 83 | The nodes put all estimates at their worst ends. |

With half of 20 million lines, the targets are a median ratio of 2, a 90th percentile of 10, and 70% within ±5%. With the stratum, the pricing mix has 1.2, 30 and 66%, where 81% would be possible.
The 33 hard questions (seed 961, 10 draws) have 5.6, 152 and 61%; [the stratum's page](certainty-stratum.md#missed-targets) names their terms. `mean_daily_revenue` went from 91 to 2.4 by the rule for text keys.
The mix's `period_revenue` covered 93.3% of 240 draws, and 94.9% of 3,000 further ones.

| Query | Ratio | Remaining term |
|---|---:|---|
| `category_margin_rate`, `loyalty_discount`, `below_cost_sales` | 30 to 34 | The largest missing families, times the largest value of another factor. |
| `weekly_product_price` | 201 | Those families lie wholly inside the filter, at the highest price. |
| `line_price_spread`, `repurchase_price_ratio` | 64,300; no estimate | Their rows have the largest dividend and the smallest divisor. |
| `abc_classes`, `best_day_by_category` | 16, 37 | Simultaneous intervals, each with the whole allowance. |

For the first three rows, the sample and the manifest look the same whether or not such families exist, so no estimator can drop the term. Only more statistics, or a stratum of families, can.

`category_elasticity` has about 480,000 groups on 10 million lines, and is ±5.1%, ±6.0% and ±9.9% with 1, 2 and 4 of 4,000 partitions missing (four draws each). Its margin for independent groups is over ten times narrower.
The assumed correlation (a design effect of 90 to 200) and the common shift are about equally large, so removing one gains little. Block totals would replace both, but would add 16 columns to the heaviest result of the mix, also when it is exact.
I tried no variant of them. Widths on 200 million lines were not measured.

## What is left, in order

1. Block totals for over 25,000 groups, with the jackknife on the range owners.
2. A stratum of families with further copies, and the same by bucket.
3. Each family's largest sum of the products that queries use, and the range of a quotient of two columns. The rental workload needs these most.
4. Comparisons of rows with their group's estimate. Only a few groups can lack a large family, but the worst case lets all of them lack one: ±980% with one partition of 1,000 missing.
5. Filters on ranks, and the outer end of a signed sum or ratio under a `LIMIT`.
6. A Poisson limit in place of the step count at low error rates. By calculation it is two to three times narrower when little is missing.
7. A group key that is a tile is shown as 3 to 4 unless it is proven, so such a row never counts as within ±5%.
8. Items 3 and 6 to 9 of [the stratum's list](certainty-stratum.md#what-is-left-in-order). `TermMutationCheck` also has no entries for the terms on this page.
