# Correlated errors in aggregates of estimates

## Problem

[Replicates](replicates.md) draw each group by itself. Customers who span groups were allowed for by shifting all groups together, as if that were the worst correlation.
It is not: in a *contrast*, such as promoted weeks over other weeks, the shift cancels, although a whole basket lies on one side.

Over 4,000 random queries had missed this, because their generator had no contrast. I found it while writing the missing test for the separate shifts of joined inputs, which covered 88%
*with* its term. A new generator (`sweep-coverage contrasts`, seed 1) then failed on 25 of 128 queries at 90% and on 31 at 99%, down to 52% coverage.

## Options

| Option | Verdict |
|---|---|
| Shift each column, input or operand by itself | Not built. It misses `sum(CASE ... THEN t ELSE -t END)` and a slope over a key. |
| Measure the correlation with 8 random projections of each total | Not built. The elasticity would ship 28 columns instead of 12. Its variants also run on 4% of the groups, which hold 4% of the variance but 0.16% of the covariance. |
| Multiply the margin by √F, for the largest missing customer | The elasticity would be about ±13% at 99.9% (median F = 605, calculated). |
| Assume that only the direction of a customer's rows agrees, and not their size | Not built. It is false for a filter on two weeks. |
| Multiply it by √S, where S = Σs²/Σs | Chosen. Median S = 106 on that data. |

S needs nothing from the nodes: under hashing, it is the variance of the partitions' row counts over their mean. One value for the table was not enough, since the row
of a trade segment has larger customers than the others. A module test covered 61% with it. The moment Σxy, which each group already has, gives the size per group.

## What each part gains

Coverage of the module test that needs it, with 100 draws; all cover at least 93% with every part.

| Removed | Coverage |
|---|---:|
| The factor √S | 28% |
| S per result row | 61% |
| Scaling the largest change, and not only t deviations: two missing customers are not normal | 91% |
| The number of columns | 84% |
| F for joined inputs, which replaces their separate shifts | 54% |
| An unseen outlier on one side, which replaces spreading it over all groups | 88% |
| The bias of correlated columns | 0% |
| The common shift | 91% |
| The common loss of sparse groups | 88% |

I expected √S to make the last two redundant, and their old tests did pass without them. They still matter when the large customers are in a few groups that a `FILTER` selects.
The bias of correlated columns came from reading the code; 192 random regressions had not shown it.

## Result and cost

With √S alone, the 128 queries covered at least 94.4%. With all parts, 256 new ones (seed 2) covered at least 96.7% at five levels.

| | Before | After |
|---|---:|---:|
| Median width per true error of the 128 contrasts at 99%, with √S alone | 1.25 | 3.7 |
| `category_elasticity` at 99.9% of 20 million lines, seed 8; its true error is 0.47% | ±2.8% | **±5.5%** |

The elasticity therefore misses the target of 5% (seed 5: 5.8%). Its true value is about −0.06, so that is ±0.003. Generated customers choose products at random, and the old interval
covered on them; real ones prefer a price level, and nothing that the nodes send tells the two apart. Its limit in `CoverageSweepTest` rose from 4 to 8 true errors.

## Regressions over sparse groups

With half of the partitions, a third of the product-months are unseen. Replicates then counted as unreliable, and a slope has no finite worst case.

| Option | Outcome |
|---|---|
| All errors in one direction: √G deviations for G groups | Not built; about ±1 on a slope of −0.06. |
| Divide the margin by 1 − s, for the noise share s of the spread | Covered 65% on a spread that is 98% noise, because s is only known to about ±0.2. It is now open above s = √2 − 1. |
| Take s from every probed sum | Often open without need: the product xy is mostly noise where x is not. Only the divisor counts. |
| The margin without the factor 1 + r | Covered 56% where the unseen groups have another slope. |

`category_elasticity` is now ±611% at half, or ±0.4, against a true error of 17%. That is bounded, and of little use.
