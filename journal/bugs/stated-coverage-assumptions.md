# Stated assumptions under which intervals could under-cover

Recorded by models while they built and checked the estimator. Each was tested against data made to break it.

| Assumption | Result | Fix | Test |
|---|---|---|---|
| A large missing row is not in one of the few groups that decide a result | Broken: a correlation, a slope and `sum(units * price)` covered 50% to 63% at 50% | `InfluentialGroups` finds the groups in which one such row changes each aggregated value most, and a variant adds it there | `deciding_groups.sql` |
| A `possibly_missing` row that exists is covered like any other | Broken: 91% under a `HAVING` that keeps most groups | Such a row gets twice the margins, within the manifest's bounds. For log-concave errors, one that has reached the threshold exceeds a further margin no more often than any exceeds the first | `BoundEdgeCaseTest` |
| A product of columns resembles a stored column | Broken; see [proportional-column-allowance.md](proportional-column-allowance.md) | | |
| An unseen `lag` neighbor resembles a seen row | Held: 99.9% or more in 600 draws from 97.7% to 99.8%, with 4 rows per window partition and 1% unlike prices up to 100 times the others and beyond. It applies only below 2.5% missing, where all unlike rows are rarely missing together | None | |
| Up to 2% of cut-off units get four deviations each | Held when exactly the partitions with the most matching rows are cut off, from 0.05% to 50% matching. A hash spreads ordinary customers, and each cut-off partition also gets its largest customer | None | `IncompleteUnitTest` |
| A sum whose filter keeps nearly every row, after updates and deletes | Held: 2,400 of 2,400 intervals, for six such filters at 50% and 90% on `data-fuel-updated.sql`, on 2 nodes and 200 partitions | None | |
| Outages of a small cluster are random samples | Cannot be promised for one query and one data set; see below | None | |

The first fix costs up to two further variants per aggregated value, and the second a pass with hard bounds when an answer lists such rows.

A cluster of 6 node pairs has 6 outages of one pair, and each repeats its sample. An interval that covers 95% of all samples misses at least one of 6 for 26% of the queries, which then
cover 83% or less. Only bounds that always hold could prevent that. Over data sets or queries the rate is that of random samples, because the hash places customers without regard to their values.
