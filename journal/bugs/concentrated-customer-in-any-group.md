# A missing customer whose rows are all in one group was not allowed for

Found by a model, with the coverage sweep on a new seed.

## How it showed

The best day's revenue covered 91.7% at 90% (`random-283007/16`). Data made for the cause, with a few customers who each buy one product in many ordinary lines, gave at 50%:

| Query over the product totals | Coverage |
|---|---:|
| `max`, `min`, an outer percentile, a `max` of distinct counts or medians | 26% to 80% |
| `count(*) FILTER (WHERE revenue > x)`, and `GROUP BY` a band of the revenue | 25% and 55% |
| A sum that one product's price decides, or that a `FILTER` limits to one product | 74% |
| `ORDER BY price DESC LIMIT 1` | 73% |

## Cause

A missing customer makes only one of G intervals miss, so its allowance is divided among the groups. That does not hold for a value that any one group can decide. An extreme had a correction, which guessed that the customer
is as concentrated as the most concentrated seen one, and left out the seen outliers. The replicates added the unseen amount row by row to random groups, and only one row to a deciding group.

## Fix

The guess is removed. If groups are compared or have unequal weights in a later aggregate, the worst case gives each the whole allowance, as a query of that group alone has. A `LIMIT` by known values divides it only among the rows that it keeps.
The replicates also add the amount in parts of up to a whole customer, and all of it to each deciding group.

I first gave only extremes the whole allowance; the other three rows of the table came from further queries on the same data. Parts of only the largest customer's size were rejected on paper: they undercount smaller customers who also cross a threshold.

With 1.5% missing, a count of the products above a threshold still covered 62% when 80 customers each decided one, since each was rare enough to be ignored. That allowance now has the groups' simultaneous error rate, unless only extremes are read.

## Test

`concentrated_customers.sql` in `CoverageSweepTest`, `ComparedGroupsTest`, `GroupComparisonsTest` and `ReplicateEnvelopeTest`.

## Cost

Such values are wider above 1.6% missing, and when an outlier partition is missing; [interval-widths.md](../interval-widths.md#after-the-corrections-of-coverage) has the figures.
The replicates then run up to 16 further variants per sign, and one per deciding group.
