# Carrying uncertainty through a plan

## Problem

[estimator.md](estimator.md) bounds an aggregate that runs directly on the partitions. Of the 35
constructs in `bench/.../coverage/constructs.sql`, most do something more with the estimates: they
rank them, join them, aggregate them again, or send them back to the nodes as a threshold. Scaling
the final numbers is wrong for all of these, and refusing them fails the query.

## Options

| Option | Verdict |
|---|---|
| Bootstrap or jackknife replicates of the whole plan | Not built. It needs the per-partition values or B sets of sums from every node, reruns later rounds B times, and says nothing about groups that no replicate saw. |
| A second interpreter over (estimate, low, high) in Java | Not built. It would serve the coordinator only. A threshold from an earlier round has to be applied on the nodes, so the rules would exist twice. |
| Evaluate a later round at the corners of the interval | Not built. Wrong for any function that is not monotonic in the threshold, such as `abs(x - mean)`, and 2^k executions for k estimates. |
| **Rewrite the plan** to carry extra columns through the ordinary engine | Chosen. One set of rules serves the nodes, the coordinator and, with constant folding, the ranges of the manifest. The engine knows nothing of it, and an exact answer skips it. |

## The representation

- An uncertain value is five expressions: estimate, low, high, "may be NULL" and "not seen". Bounds
  are doubles with infinities. Bounds in the value's own type would need NULL to mean both "open"
  and "certainly NULL". Two proven values are still compared in their own type.
- A row is *possible* (it is in the plan), *estimated* and *certain*. These become
  `possibly_missing`, `uncertain` and `present`.
- Rows of which nothing was seen are one description beside the plan: value ranges, an upper count,
  and optionally the candidates' names. A filter or a limit drops it when its ranges cannot qualify.
  I first meant to add each named candidate as a row. Then every product that never sold would add
  its upper bound to `sum(sum(x)) OVER ()`, so names are now used only for listing.
- Each operand of a bound is bound to a variable first. Multiplication reads each end of each
  operand twice, and `corr` nests it several deep.

Ranks and limits place each row twice in one sort, at its earliest and its latest position, and take
running sums. That handles several sort keys, NULL ordering and ties with one rule, and also gives
cumulative sums in an uncertain order.

## Two confidence levels

An interval of zero width, and a false `_groups_possibly_missing`, are claims of proof. A rank that
is 1 at 95% confidence, or a HAVING that drops a group at 95%, is not. So the final plan can run
again with hard bounds from the manifest, and a claim stands only if that pass makes it too.
Otherwise the cell is widened by one unit, or the flag is set. The pass runs only when such a claim
is about to be made. It is why most flags are needless when few partitions are missing: a
`GROUP BY` on a text column of a partitioned table can never rule out a further value.

## What went wrong

Median half-width with 995 of 1,000 partitions, on 400,000 retail lines:

| Case | First version | Cause | Fix | After |
|---|---|---|---|---|
| Count of products with no large sale | 50% | Every unmatched product might match an unseen row | At most as many rows deviate as there can be unseen groups | 0.32% |
| Sum by category over a left join with product totals | 31% | The same, and an unseen product was as large as the largest customer | The same, and the pooled prior | 6.0% |
| Mean days between orders, guests included | open | Unseen rows had no range for `lag` | They take the range of the argument | 0.41% |
| Median spend and a distinct count per customer, guests included | 51,000% | The percentile over partial results has weights, and fell back to min and max | Weighted ranks | 40% (the wider column) |

`count(DISTINCT x)` without `GROUP BY` covered 0%: the partitions of each value were counted with
the filter meant for the main row, so no value looked rare. The construct queries found it.

Random queries on samples (`RandomApproximationTest`, 3,150 queries at 10%, 50% and 97%) found one
crash and no false claim. The crash came from applying the deviation limit on the nodes, where its
helper columns are themselves estimates; it now applies only on the coordinator.

## Open bounds

With 100 draws of each construct, 6.3% of the intervals were open at 1% of the partitions. Three causes, with the share of that query's intervals:

| Query | Open | Cause | Fix |
|---|---|---|---|
| `order_frequency` | all, at every level | The guests' count is an uncertain key, so it may form a group that was not seen, and such groups had no bounds. | The coordinator counts the rows with uncertain keys and measures their ranges. If there is none, there is no such group. |
| `correlation` | 50% at 1% | The divisor's interval contained zero. | The formula is recognized, and lies in [−1, 1]; a variance lies below half the squared range. |
| `discount_elasticity` | 46% at 1% | The same, for a slope, which has no such range. | Further rows can only add to a sum of squared deviations, so the seen one bounds the divisor from below. |

A formula counts as recognized only if all its totals read the same rows, since an analyst can write one that merely looks like a variance. The slope's
bounds at 1% are closed but useless (±334,000%). An average above a per-product threshold is still open for a third of its intervals at 1%.

## The label of several fragments

The label first counted the partitions that every fragment had. After a power loss, two fragments replaced their late partitions with
different ones, and an answer was labeled 0 of 400. Refusing it would have let sampling cause a refusal. Each fragment is estimated from its own partitions and
checked against the 1% minimum by itself, so the label now states the smallest fragment's count.

## What stays wide

[replicates.md](replicates.md) has since narrowed the first of these.
Interval arithmetic ignores correlation. A second aggregate adds the half-widths of its rows: the
mean revenue of 400 stores is ±1.2% where the total is ±0.02%. Estimates from different fragments
are never linearized together. An average above a threshold from an earlier round is bounded as a
quotient of two intervals. Grouping by an uncertain key gives every group all the rows whose key
could flip.

## Time

Each round gets an equal part of what remains before a reserve for the final plan. The reserve was
20% of the deadline; on a loaded machine answers then arrived at 2.7 to 2.8 s of 3 s and some were
refused, so it is 25%. Waiting 150 ms longer would recover under 2% of replicas that are 1 to 10 s
late.

Coordinator time for 157,000 groups with a sum, an average and a count, 8 of 4,000 partitions
missing, one thread of a heavily shared AMD EPYC, merge included (0.11 s):

| Change | All groups | Top 10 |
|---|---|---|
| First version | 0.99 to 1.07 s | 1.7 to 2.2 s |
| No plan analysis per group; decimals rounded without formatting them; no sort below a limit | 0.55 s | 0.53 s |

These three were measured only together; in the profile before them they held 18%, 8% and 10% of
the samples. An exact answer of a small query spends 1 to 3 ms here, the final plan included.
