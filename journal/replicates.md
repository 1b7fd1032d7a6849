# Replicates for aggregates of estimates

## Problem

[uncertainty-in-plans.md](uncertainty-in-plans.md) bounds an aggregate of estimated groups by the worst case: every group at its
worst end at once. With one partition in 1,000 missing, an elasticity by category was unbounded and the size of an ABC class was ±85%,
although their true errors were 2.5% and nearly 0. The errors of many groups mostly cancel, and the worst case cannot know that.

## Options

A simulation outside the project had compared seven methods. Its best one deletes further blocks of partitions and reruns the final plan.

| Option | Verdict |
|---|---|
| Delete 32 blocks whose size depends on the missing share | Not built. The share is known only after the round, and a second request has no time left when the first waited for a late node. |
| Always ship 8 to 32 block totals, or random projections | Not built. By my count it takes the elasticity's 10 columns per group to 26 or more, also in the 99% of answers that turn out exact. |
| Synthetic noise from each group's moments | Chosen. It needs nothing from the nodes. The simulation had shown that alone it covers only 70% for a store's average week, since a customer spans groups. |

The missing correlation is bounded instead of measured. Errors are at most perfectly correlated, which one variant with every group
shifted shows. They are also correlated only among the F groups of one root key, so by Cauchy-Schwarz the deviation is at most √F times the
independent one. The smaller of the two is used, which [was wrong for contrasts](correlated-errors.md). This is the price of the choice: linear aggregates are 3 to 10 times wider than their true error.

## Telling when replicates fail

Replicates fail when much of a result's input changes between them: groups vanish, or cross a predicate. Counting that needs the
identity of the rows, which the plan has projected away. So each group carries a random sign s, and the aggregate also sums s·a. The
squared change of that sum has the expectation Σ(Δa)², without pairing any rows. Above 10% of Σa², the row gets its worst-case bounds.

## What went wrong

The first version passed my seven hand-written queries. A sweep of 600 random ones (`sweep-coverage random`, seed 1) found these; each is
now a case of `CoverageSweepTest`. Each fix was checked on its own query, but they were applied together.

| Query | Level | Coverage | Cause | Fix | After |
|---|---:|---:|---|---|---:|
| `min` of daily totals | 90% | 91% | An extreme is one group, which may lack its largest contribution | Worst case for extremes above 2.5% missing | 100% |
| Slope over 60 similar stores | 50% | 76% | The spread of the prices was all noise, which is small beside Σa² | For spreads, compare with Σ(a − mean)² | 100%, open |
| ABC classes with ties | 99.9% | 87% | Losing more units moves away from the truth, never back across a boundary | Half of the replicates gain instead | 98% |
| Groups with more than 5 units | 90% | 29% | Scaling took every group of one row from 5 to 6, and further scaling crossed nothing | A variant without the scaling of sparse groups | 100% |
| ABC classes | 5% | 83% | When nearly all rows vanish, every replicate has the same signed sum, which is small by chance in a quarter of the samples | Also test the change of the row count | 100% |

The worst case of a `max` was not safe either: 76% at half of the partitions, and 49% for a sum of rare large amounts in a second sweep. Each group's interval
ignores a customer who could be in any of 720 groups, but the maximum is wherever that customer is. It now also spans a variant in which every group gets that amount.

An outer join from the products covered 89% at 1%: a category without any seen group never changed, so its 0 looked reliable. Only rows with a group now count as input.

The sweep also found an older fault. A linearized estimate was not confined to the bounds of interval arithmetic, so where the manifest
proved a ratio, the answer showed the scaled estimate with zero width. It covered 5%.

I first added the allowance for unseen root keys to one random group of each replicate. A whole large customer on one day made the best day
±286% at 90%, against ±20% for the worst case. The amount is now added as the fewest rows that can hold it, in variants of its own.

## Widths

Median half-width in percent, 400,000 retail lines with split keys, 1,000 partitions, 10 to 20 draws, before the fixes above:

| Query | 99.9%, worst case | Replicates | True error | 90%, worst case | Replicates | True error |
|---|---:|---:|---:|---:|---:|---:|
| Elasticity by category | open | 6.2 | 2.7 | open | 42 | 34 |
| ABC classes | 85 | 0.16 | 0 | 162 | 2.5 | 0.30 |
| Products above a threshold | 1.8 | 0.92 | 0.35 | 16 | 12 | 1.7 |
| Average product-month | 2.0 | 0.29 | 0.11 | 31 | 12 | 4.0 |
| Variation and median of daily revenue | 30 | 1.1 | 0.13 | 157 | 11 | 4.4 |
| A store's average month | 2.3 | 2.3 | 0.59 | 28 | 26 | 4.7 |

At 50% all six fell back to the worst case on this data, and the elasticity stays open: a third of its product-months are not seen at all.

## Time

CPU seconds of the coordinator for 1.2 million groups with 1 of 100 partitions missing, merge included, on a shared machine:

| Version | Regression (exact: 1.2 to 1.5) | Mean and maximum (exact: 0.3) |
|---|---:|---:|
| Four replicates and three variants of all groups | 27 | not measured |
| Variants of 25,000 sampled groups; numerics of a fixed scale | 5.5 | 1.0 |

Sampling applies where each group adds its own term, so not to windows or extremes. The changes of the sample are scaled by the degree of the
result: 1 for a total, 0 for a mean. What remained in the regression was one evaluation of its exact sums over all groups.

## Tests of the terms

I removed each term from the source and ran `SecondLevelTest`. A test fails without each of these: independent errors, the common shift, the common loss, bias,
sparse groups, emptied totals, unseen customers (also in formulas, in noisy groups and spread over all), turnover, its centering, vanishing rows, rows beyond a percentile, simultaneous quantiles,
a customer in an extreme, summed extremes, summed percentiles, and a percentile's deviation, unseen rows, outlier weight and bin.
`GroupReplicatorTest` and `QuantileBounderTest` assert mirroring, rounding and a percentile's step directly, since other terms covered for them on my data.
The last four terms to get a test were even rounding (65% coverage without it), the factor 1 + z²q of a spread, the factor k/(k − 1) and Student's factor of a group's standard error; the last three
are asserted directly. The test for the separate shifts of joined inputs found that they were too small, and [correlated-errors.md](correlated-errors.md) has what replaced them.
With three threads, the module's tests took 38 s at a load average of 90 on 32 cores.
