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
| Report only steps that used 1/32 of the round as thread CPU time | Chosen. The scheduler already grants a last step that much, so a shorter one would have finished on a responsive node. |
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
