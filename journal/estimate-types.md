# Types decide which values are estimates

## The problem

A survey of 35 nested queries on even data found 28 whose mean estimate was off by over 10% at some sample size, up to 124 times, mostly in `present` rows. Their bounds held.
Each had a nonlinear operator over rows of different families, for which no unbiased estimator exists in general. Three earlier fixes had each added weights for one shape: the first rows of a
window partition, the matches of a broadcast group sample, and a distinct count from one unit. Each left the neighboring shapes wrong.

## Options

| Option | Outcome |
|---|---|
| More estimators. For a key seen in k units, 1 − (−r)ᵏ estimates without bias whether it exists, which would serve distinct counts, `IN` and `NOT EXISTS`. | Not built. Its variance explodes below half of the data, and it is a fourth special case. |
| A type from the plan alone | It cannot tell the mean of 20 store totals, which is sound, from that of 3,000 item totals, half of them unseen. Both would be NULL. |
| A flag in each row, set by every bounder | It would touch all of `bounds`, and an operator that forgets the flag shows a biased value. |
| One pass over the plan after its rounds, with facts of the sample at the leaves | Chosen. It runs only if a value's interval is wider than ±5%. |

The facts are the expected number of unseen groups, the fewest units of a group, and the bias of rounding scaled integers. Five estimators also validate single rows, through `BoundedValue.unvalidated`:
distinct counts, outer percentiles, spreads, conditional totals and replicates. The type says whether that flag matters.

The three sets of weights are deleted. The weights of a join with a broadcast sample stay, because the probability of a pair is known. They were wrong for pairs of one customer in different orders or tables,
so `FamilyHashes` now hashes the root key, through a join with the parent where needed. Exact answers to such a join pay for that too, unless they run in `exact` mode. Two roots count as related if their
distribution columns have the same names; hashing in every broadcast join would enlarge that of competitor prices for nothing.

## What went wrong on the way

- `WHERE price > 0` below a logarithm made every elasticity NULL at 99.9%. A comparison with 0 is now a guard, which replicates validate.
- `ROLLUP` and `CUBE` are planned as an outer join with an `IS NULL` test, which looked like a search for unsold items.
- The first test that judged bias found a count of a broadcast join, grouped by a column of the broadcast, that was not scaled for the broadcast at all: 319 for 6,335 at 5%. It is now bounded.
- On data with outliers, that test fails 10 of the 29 earlier scripts, most for plain totals and means, since a lone outlier is [deliberately not scaled](outlier-rows.md). It therefore judges only data without them.
- A type does not repair an interval. A count of groups above a threshold covered 70% because replicates start from estimates that have already smeared the groups at the threshold.
  A new term for that raised it to 99.5% or more in 200 draws.
- A second survey, of 57 queries that were written against the rules, found that a conditional total can be sparse in dense groups (1.43 times the truth), that `a / lag(a) - 1` magnifies the bias of the quotient (1.10),
  and that small distinct counts are rounded down (0.87). It also found `sum(coalesce(total, 500))` covering 13%, since a lost total looked like the default to the replicates. All four are fixed.
- An independent tester showed that ignoring the few rows of split keys was wrong for sums (0.3 and 8 times the truth), that outer joins and unions make pivots too, and that a mean of daily totals passed as validated where replicates had not run (1.27). It also listed 13 queries that had been unbiased on its data and were now NULL.
  Steps that the bounds decide are shown again. Still NULL unless narrow: rows above a subquery's mean or maximum, which is biased if many rows are at that threshold; sums after `HAVING`; `ntile` and `lag` with split keys; `count(DISTINCT CASE ...)` of customers.

## Measurements

`sweep-coverage pricing --lines 4000000 --batches 4 --partitions 1000 --heavy-keys 2 --percents 10,50,99.9 --draws 20 --seed 153`, of 59 queries:

| Included | Within ±5%, before | After | Mostly NULL |
|---|---:|---:|---:|
| 99.9% | 57 | 57 | 0 |
| 50% | 26 | 26 | 5 |
| 10% | 5 | 5 | 8 |

A sum over `CUBE` groups had once missed in 4 of 20 draws at 50%. Forty such sums, of five aggregates over dense and sparse groups, covered in all of 100 draws each. The original query was not recorded.

A shed query that joins a broadcast group sample gets only hard bounds, which were already open. With its estimate gone, that answer has nothing but its label.

## Groups of few rows

A type describes a column, but a total of two seen rows is biased in a column whose other rows are sound. With a tenth of the data, the shares of four equal stores in a product averaged far more than a quarter.

| Option | Outcome |
|---|---|
| One threshold for every group | Rejected on paper. A threshold biases the groups near it by 0.8 standard errors, so at 20q contributors it would add 18% to groups that are now unbiased. |
| Hide the whole column if any group is small | Rejected on paper. The best-selling products of a long tail would lose their estimates. |
| Reuse `BoundedValue.unvalidated` | A flag cannot be added up. The sum of a product's four stores must be hidden, and that of a category's thousand products must not. |
| A number, `BoundedValue.support`, which sums add up, with a high threshold only where many groups fail a low one | Chosen. |

A mean is exempt, since the mean of any random rows is unbiased. A conditional total counts the units in which it is not 0, which costs the nodes one more column.

## Estimates that came back

- A sum after `HAVING` over groups of nine or more units is left to the replicates, whose bias already counts the groups at the threshold.
- `ntile` over customers ignores the totals of split keys, as a percentile does.
- A sum with a bounded branch of split keys is shown if that branch's bounds are within 5% of the sum. For first rows those bounds are far too wide. But a true first row is a seen first row unless it is missing, so the bias is at most r times the branch's estimate.

## What remains biased

- No rule removes the selection at its own threshold. A lone small group among large ones is shown from three contributors on, and is then too high.
- Rare groups of which the sample has no trace are taken not to exist, so a `lag` can skip them.
