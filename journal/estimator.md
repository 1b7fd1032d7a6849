# The estimator

## Problem

Partitions that answer are a cluster sample. The textbook interval for one (expansion estimator,
Student's t, finite population correction) does not keep the promise of 93% coverage. A simulation
of 4,000 partitions, 400,000 customers and 2 million orders, made before any product code, showed
this with 200 partitions included:

| Case | Textbook coverage |
|---|---:|
| Sums of 10 large regions | 94.9% |
| Sums of groups of 40 customers | 75.0% |
| Averages of the same groups | 40.1% |
| Top 10 of 1,000 equal stores | 62.4% |
| Five keys with 3% of the rows each | 49.9% |
| Large partitions are the late ones | 0% |

A sample that happens to lack the large contributions has both a low estimate and a low variance.

## The score interval

Let S be the seen total and r the manifest's size of the missing partitions divided by that of the
included ones. The estimate is S(1 + r). V is r(1 + r) times the squared residuals of the
per-partition totals around their ratio to the size. If the truth is higher by h, the missing
partitions hold h/w more contributions of size w, so each margin solves h² = t²(V + r·w·h). It needs
only sums over partitions, which merge like any aggregate: y², x·y and max |y|, and y·z for the
totals of a ratio.

In the simulation, the lowest coverage with one term removed was:

| Term | Without it |
|---|---:|
| r by size rather than by count of partitions | 0% |
| The jump w | 16% |
| A prior for w from the manifest | 17% |
| An allowance for outliers that the manifest shows to be missing | 51% |
| The error rate times the selected share, under HAVING and LIMIT | 65% |
| Half a contribution for continuity | 92.9% |

With all six it covered 93.9% or more, but four further cases broke it. All are now queries in
`bench/.../coverage/skewed.sql`:

| Counterexample | Simulation | What the product does |
|---|---:|---|
| Average; five heavy keys pay half price | 0% | The allowance of each total goes through the gradient, so it acts on both sides |
| Sum; five returns of 1% each | 5% | The allowance has the signs of the partition's value range |
| A 0.2% segment holds a key just below the outlier threshold | 84% | A margin is at least the largest missing family plus a part of itself ([large-families.md](large-families.md)) |
| Ten named keys, half of them down | 2.5% | Their partitions are known: no scaling, hard bounds |

## Each change by itself

The product's planner, estimator and engine in one process; 1,000 partitions; 600,000 skewed sales or
400,000 retail lines; seed 3; 15 to 300 draws. Each row switches off one thing. Cells are coverage
and median half-width.

| Change | Query, share included | Without | With |
|---|---|---|---|
| A column's manifest sum as the size, rather than the row count | total, 5% | 99.0%, ±1.06% | 100%, ±0.25% |
| | total of half the rows, 5% | 98.3%, ±3.4% | 99.3%, ±2.6% |
| A jump for a family that the filter leaves out, when the size explains nearly everything | all but 0.05% of customers, 5% | **67.2%**, ±0.08% | 100%, ±0.29% |
| The prior from other rare groups, rather than the largest family | 1,000 Zipf products, 5% | 99.9%, ±13,700% | 99.1%, ±1,420% |
| | the same, 50% | 99.8%, ±628% | 98.8%, ±102% |
| Shrinking the margin when no missing partition is likely to contribute | groups of 3 customers, 99.8% | 99.7%, ±14.8% | 99.3%, ±0.69% |
| | revenue by product, 99.8% | 98.3%, ±1.58% | 98.3%, ±1.57% |
| The same argument for MIN and MAX, rather than the manifest's bound | highest price by product, 99.5% | 100%, ±1,720% | 99.7%, ±0.27% |
| Outlier partitions counted but not scaled | region with a heavy key, 90% | 100%, ±14.7% | 98.3%, ±0.95% |
| | region with an enormous return, 90% | 100%, ±9.7% | 99.0%, ±1.2% |
| | the same, 5% | 99.3%, ±27% | 100%, **±50%** |
| Heavy keys spread over groups that do not depend on the root table | margin by category and region, 50% | 100%, ±3,580% | 99.9%, ±16.6% |
| Linearization, rather than interval arithmetic on the totals | mean by region, 5% | 100%, ±35.5% | 98.6%, ±6.2% |
| | regression slope and deviation, 99.5% | 100%, ±2.9% | 97.8%, ±0.54% |
| Intersecting with hard bounds | groups of 40 customers, 5% | 100%, ±331% | 100%, ±303% |
| Widening for selection | top 10 of equal stores, 90% | 99.0%, ±14.5% | 100%, ±19.2% |

A better covariate created a failure of its own. Where it explains the total almost exactly, the
residuals are zero in most samples, and the rare event is a missing *absence*. Hence the third row.

## Narrowing large groups

Sums of ten regions were 1.16 to 1.27 times as wide as the textbook interval at 5%, and covered 98.7%. The excess was the jump. To second order
the right jump is 3/4 of the third moment divided by the second, about 1.5 deviations for this data; the largest seen contribution is 4 to 5. A third
moment would cost the nodes another column, so both changes use the existing ones. In one process, 1,000 partitions, 25,000 customers, seed 7,
400 draws; each row switches off one change:

| Change | Sums by region at 5%, without | With both |
|---|---:|---:|
| The jump is damped by the fourth root of the largest contribution's share of the squares: 1 for one contribution, about 0.6 for 200 | 98.2%, ±34.0% | 97.6%, ±31.5% |
| Values that cannot be negative are skewed toward zero by at most mean − variance / mean | 98.0%, ±32.6% | |
| Neither | 98.7%, ±35.4% | |

A third change removed a discontinuity. The jump for an omitted family applies once the residuals are under 1% of the squares, which large
partitions reach for any broad filter. For an expression its size was a loose bound from the manifest, capped at a whole partition. `discount_cost` on 20 million lines fell on
either side of that limit, and was 1.37 times as wide with heavy keys as without. The jump is now also capped at the family's share of a partition's rows.

## Wrong guesses

**Adding every missing outlier to every group is affordable.** It is what the simulation did. The
retail data has several large customers, and the bound of `amount - unit_cost * quantity` in their
partitions uses the highest cost of any product. Margins by category and region were ±7,400% with
half the partitions. The plan shows whether anything that selects or groups rows is constant within
a family. If not, a heavy key is assumed to give a group between none and 10 times its proportional
share (twice for the further keys together). That covers any concentration in groups of a tenth of
the rows or more. It is an assumption for smaller ones, and it still dominates the width when a
large customer is missing.

**The manifest's largest family means the same after many batches.** It adds up over batches. After
40 batches the typical value was 4 times too high, the large key no longer stood out, and its
segment was covered 42.5% of the time. The spread of partition sizes does not depend on batches and
caps the typical family. That alone gave 49%; not deflating the large key itself, 74%; lower
thresholds, 90%. Counting the family in full
until a group has about 100 contributions gave 99.5%. The price: groups of 40 customers at 90% went
from ±16% to ±43%, although only one of them can hold the key. The rule is off when under 4% is
missing.

**Margins that each cover can be added.** A run on new seeds found two more failures. A sum by
category of product totals covered 84.6% at 99.8%: each product's margin had shrunk, since a hit is
rare for one product, but it is not rare for a hundred. Groups that a later aggregate or window reads
no longer shrink, which gives 100% at ±8.9% instead of ±5.1%. And the total of all but 12 customers
covered 91.2% at 90%, because the margin allowed only for a typical omitted family; it now allows
for the largest missing one. The tables above were measured before both fixes.

**Half a contribution suffices for continuity.** In the peak scenario, revenue by segment and month
covered about 90% twice. With one of 4,000 partitions missing and 2 million lines it covered 91.4%
in 200 draws: the missing total is then a single, skewed contribution. The term now grows to a whole
contribution as the expected number of missing ones falls. With one of 1,000 missing and 500,000
lines it covers 97.6% in 1,000 draws; the first configuration was not run again. This also came after
the tables above.

**Moments are nearly free.** They cost 3 to 5 µs per partition, and a second aggregation of each
(partition, group) row. With partitions of only 1,000 lines, node time is typically 1.2 to 1.7
times that of `exact` mode, which computes none; 2.3 times with 17,000 groups and 6 to 8 times with
157,000. The cost follows partitions times groups, not rows. Leaving out x·y and max |y| saved 10 to
18% on the two pricing queries with many groups and 48% on 157,000. I left them in, since that is
about 1% over the mix and would need a second set of rules for the jump.

## The pass criterion of short runs

A fault run with 3 draws failed on a cell (one query at one level) that covered in 1 of them. Commit
`9b08132` then replaced the criterion for cells of under 1,000 answers, three standard errors of a normal
approximation, by an exact binomial test at the same nominal level of 0.135%. What follows is a second,
independent reading by a model that did not write the change. It computed both rules for every size from 1
to 999, with whole answers missing at a true rate of 7%, and ran no cluster.

| Answers | Misses that fail: old | Its false alarms | Misses that fail: new | Its false alarms |
|---:|---:|---:|---:|---:|
| 3 | 2 | 1.40% | 3 | 0.034% |
| 10 | 4 | 0.36% | 5 | 0.031% |
| 40 | 8 | 0.59% | 10 | 0.034% |
| 300 | 35 | 0.22% | 36 | 0.120% |
| 999 | 95 | 0.18% | 96 | 0.121% |

**The old test was invalid there.** With 0.21 expected misses the normal approximation does not hold, and
it raised ten times the false alarms that it intended. Over 97 queries at exactly 93%, that is more than
one failing cell per level.

**The new test has the same nominal level, but fails less often.** From 1,000 answers on, the two are
identical: any coverage below 93% fails. At every smaller size the new one needs one or two more misses.
That is the cost of the correct level: its threshold is the lowest that keeps false alarms under 0.135%, so
no valid threshold is stricter. `IntervalCoverageTest` uses the same rule, and all but one of its sample counts
are under 1,000. For wrong `present` rows the new test needs at most one more error, and up to two fewer in
larger cells, because the old one used the variance of 7% for a limit of 5%. Violations such as a wrong exact
value fail at once under both.

The verdict is that the replacement is right, and that it does not clear the cell that prompted it. Two
misses in three have a probability of 1.4%, which is expected among a few hundred cells, but a query that
covers only half of the time also passes three draws in 7 runs of 8. Only more fault draws can decide it.

The report at full size decided it; see [coverage-report.md](coverage-report.md).

## Partitions that were cut off

If run time depends on the matching rows, the missing partitions are the large contributors, and in
the simulation both intervals covered 0%. An allowance of three deviations per partition covered 99%
in one delay model and 5% when the dependence was ten times stronger. So the product trusts an
allowance only while at most 2% as many partitions were cut off as included, and uses their hard
bounds beyond. With a matching row costing 5 or 50 times a scanned one, coverage was 100% from 1 to
380 of 400 cut off, at ±3.6% for one and ±100% for 40. When large partitions are merely `LATE`,
the ratio r corrects for it: 98% or more, at ±0.48% and ±3.3%.

## Distinct counts and percentiles

A distinct count of a hierarchy key is a sum. For any other, the nodes also count the partitions
that hold each value. New values in the missing partitions are at most r times those seen in one
partition (Good and Toulmin) and at least Chao's estimate, each with a sampling margin.

A percentile is bounded by the seen values at a lower and a higher rank. The per-partition counts
below the percentile are unknown when the nodes run, so the margin assumes that all rows of a
partition fall on one side. That avoids a second round and is conservative.

The rows of missing outliers shift that rank too. At first each counted as much as a seen row, although at 5% a seen row stands for 20. That made
`median_line` 1.29 times as wide with five heavy keys as without; it is now 1.00. The median of a region with an unsplit heavy key went from ±3,480% to ±140% at 50%
(on different seeds), but is still useless at 5%.

## Enormous rows

See [outlier-rows.md](outlier-rows.md).

## `cohash.max_error`

A pilot of 2.5% of the partitions predicts the size from width² ∝ r. The second sample is fresh
rather than an extension: extending until the interval is narrow stops on samples that understate
their variance. It is off by default, because it makes answers approximate that could be exact.
For half of a total over 500 partitions and a target of 2% (`MaxErrorTest`, 200 queries), the final
sample averaged 190 partitions, with a median half-width of 1.5% and 96.5% coverage.
