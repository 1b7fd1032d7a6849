# Families below the outlier threshold

## Problem

A partition is an [outlier](estimator.md) if a family in it is 20 times the typical largest one. Any threshold has a
case just below it, and pooled coverage hides that case, because it harms one group. I looked for them with queries
whose only group holds the family. Unless stated, figures are from the product's estimator in one process: 1,000 partitions,
25,000 customers, 200 to 400 draws, tuning seeds 7 to 10.

| Case | Share included | Before | After |
|---|---:|---:|---:|
| Average of 50 customers, one of whom has 18 times the typical total at 5 times the price | 50% | 46 to 80% | 100% |
| Sum of 50 customers with such a key and an ordinary large customer | 50% | 92.8% | 98.3% |
| Region of a key that was split after its first 500 rows (cluster, 200 batches) | 90% | 93.3% of 150 | 98.8% |
| The same for an unsplit key with 140 of 10,000 orders (`HiddenOutlierTest`) | 80% | 82.3% | 98.3% |
| Self-join on the customer (`HiddenOutlierTest`) | 50% | 89.3% | 98.0% |
| Refunds joined with lines, 45 and 380 rows in 48 partitions (random query 165) | 10%, 50% | 64 to 70% at 10% | 96% or more |

## Averages

Only totals allowed for the largest missing family. Three attempts to do the same for a quotient:

| Attempt | Coverage | Why |
|---|---:|---|
| The gradient times the largest missing family of each total | 71.5% in the worst seed | The family with the most value and that with the most rows were different customers, and cancelled. |
| The function at the estimates plus each of the 8 largest families | 85 to 98.5% | The shift depends on the size of the rest of the group, which is itself uncertain. After 200 batches the row count of the family was also overstated, which dilutes its mean. |
| The same, with the rest up to 3 standard errors smaller, and unbiased family sizes | 99.3 to 100% | Chosen. |

A family with ordinary values hardly moves an average, so large groups pay nothing (±2.35% by region, with and without the first
attempt). Means of 40 customers went from ±27% to between ±33% and ±36% at 50%, and to ±47% in the worst seed after 200 batches.

## How much of the margin to add

A margin was at least the family plus 3/4 of itself. That constant was too small when the family is missing half of the time, and
too large when it is missing rarely. If it is missing with probability p, the ordinary error may exceed its part in 2.5%/p
of those cases, which gives 0.34 at p = 0.1 and 0.84 at p = 0.5. By itself that narrowed signed sums at 90% from ±107% to ±80%
(coverage 99.8% to 98.7%), and raised the second case above from 91.3% to 93.5%.

The remaining misses of that case had a second customer with 24% of the rest of the group, for whom the allowance was already used up. A
family above 10 times the typical one is therefore added to a margin that allows for an ordinary large one first: 98.3%, for a
half-width of 73.6% instead of 72.0%.

## Oversized partitions

A query that reads no column of the root table had no allowance at all below the threshold, on the assumption that a customer's rows
spread over its groups. A customer who orders in one region breaks that. The family statistics cannot lower the threshold, since they
add up over batches. Partition sizes do not, so a partition is now also an outlier at 6 robust deviations above the median size.

With the full allowance of a heavy key, 10 times its share, that tripled the intervals of small retail data, whose Zipf
customers exceed 6 deviations but not the 500 rows at which a key is split. The outliers that *are* included show whether
large customers spread in this query: they give a date range its proportional share, and a region either nothing or far more. The
allowance is scaled by the squared relative deviation from that share, and by no less than 0.1. Half-widths at 90% of 100,000 lines:

| Query | No allowance | Full allowance | Scaled by the evidence |
|---|---:|---:|---:|
| `period_revenue` | 2.66% | 8.24% | 3.12% |
| `promotion_lift` | 2.45% | 13.4% | 3.46% |
| `category_region_margin` | 6.26% | 17.1% | 7.64% |

The first full report showed that this trusted the evidence too much. A region whose key was missing covered 92.9% of 1,000 draws, probably because
ordinary customers of that region in the four included outliers resembled a part of its share. A deviation of half the share now gives the full allowance: 97.1%
on that data, 97.9% on a new seed. The three queries above became ±5.21%, ±3.54% and ±9.38%.

I also tried it for queries that do read a root column. There each oversized partition adds its whole family to every group, and revenue by
segment and month went from ±70% to ±125%; the allowance for the largest family already serves those.

## Joins that pair rows

Random query 165 joined refunds with lines, and probably most of its rows came from the order with the most of both. Only the table that
sets the grain was checked for outliers, and a key's rows were assumed to grow linearly. Now both sides of a many-to-many join are checked, and a key's
allowance is multiplied by how much larger than usual its family is on the other side. With the first change alone it still missed 49 of 100 samples at 50%. Chance
agreement of the included outliers then left 21 of 100, so evidence now counts only as far as the included keys are large beside the missing one.
A self-join on the root key counts as reading a root column. `basket_pairs` pays for this: ±26% at 90% of 100,000 lines, against ±10%.

**Still uncovered:** one *order* with 131 lines and 41 refunds, among 10,000 with one of each, covered 58%. The manifest knows the largest
customer and not the largest order. Assuming that they are the same gives hard bounds for every basket query that lacks a large
customer, so I left it as a documented limit.
