# Rebuilding the estimator

## Problem

The estimator of [estimator.md](estimator.md) had grown to 36 tuned constants and seven classes of unusual partition, each added for one
failing query. It still failed ordinary ones. Coverage from `sweep-coverage scripts`, before:

| Script | Worst level | Coverage | Cause |
|---|---:|---:|---|
| Gross margin | 90% | 60% | The manifest clamped one total of the ratio and not the other, so their errors no longer cancelled |
| One customer of ordinary size buys most of a product | 50% | 48% | Only customers that were large overall had an allowance |
| One order holds many pairs of a join | 5% | 4% | The manifest knows the largest customer, but the pairs were assumed to be spread over its orders |
| One order holds many of a day's products | 50% | 77% | The bound of unseen values ignored that they come together |
| Sparse rebates, with their average | 1% | 87% | Scaled by rows, although the manifest has their sum; the estimate was half of the truth |
| 30 large penalties | 50% | 89% | No sample shows the largest |

## Design

- One linearized estimator serves a total and every formula of totals. Only the final value is clamped.
- One allowance replaces the classes. It asks how often the n largest missing customers are all missing, and how many groups they can reach. It therefore vanishes below 2% missing.
- The sampling unit is a set of buckets, with unequal sizes, so degrees of freedom come from Kish's effective count.

[docs/accuracy.md](../docs/accuracy.md) derives the terms. `GroupEstimatorTest` and `ScoreIntervalTest` exercise them without a cluster.

## What honesty costs

The old estimator assumed that a customer spreads over the groups in proportion. The new one does not, because the second script shows that it is false. Pricing
mix of 36 queries, 4 million lines with split keys, half of the partitions, 20 draws or more:

| Version | Median width per true error | Within ±5% | Margin rate by category |
|---|---:|---:|---:|
| Old | 1.10 | 22 | ±0.7% |
| One allowance | 2.88 | 12 | ±302% |
| With estimated bounds for products of columns | 2.78 | 14 | ±12% |

The second row gave every line of the largest customer the highest cost of any product. The third finds a stored column that is proportional to the product, such as
the amount, and scales that column's largest customer instead. That is an estimate and not a proof, so it is used only in the allowance.

With 99.9% the median was 1.69, and all 36 were within ±5%. With a quarter of the buckets of large partitions it was 24, and none was within ±5%: a
partly read partition is missing for every bound, so its largest customer is always allowed for. Whether that customer's bucket was read is the
next thing to report, and should remove much of this.

## Against the targets

The sweeps of [docs/accuracy.md](../docs/accuracy.md#measured-coverage) found no coverage failure on their seeds. They were the third round: seed 1 had 13 failing cells
in 600 random queries and seed 2 had 5 in 1,000, nearly all in aggregates of estimates ([replicates.md](replicates.md)). A further seed may well find another.
The run of seed 4 and the widths precede the fix for outer joins, and all runs precede the last one below. Both only widen intervals.

One cell of seed 2, a mean of Pareto rebates per customer, stayed at 92.8% with half of the partitions. I had blamed the tail of the rebates, but the manifest bounds their sum. The fault was
in the divisor: large missing customers inflate the estimated count, and the linearization weighted that error by the estimated sum, which was 40% of the true one. With that
share in the divisor's leverage it covers 99.6% of 1,000 draws, and its median half-width went from 37% to 38%.

The width targets are missed. At 99.9% the elasticity is ±6.2% for a true error of 0.7%. At half, the median ratio is 3.0 against a target of 1.5, which 14 of 59 queries meet.
Top customers were ±33% at 99.9% until rows with known values stopped counting as candidates of the selection; they are now ±0.8%.
