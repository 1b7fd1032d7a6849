# The coverage report

## Problem

The claim is 93% for every query at five levels, with 1,000 independent draws, on data in one batch and in 200. With 104 queries that is
1,040,000 queries through the running product. It had run only with 40 draws, which cannot tell 90% from 95%.

## Making it affordable

The first measurement, 19,400 queries on 2 nodes, 1,000 partitions and 100,000 lines, took 38 ms of CPU each with warm-up: 11 core-hours for
the report. No query took over 3% of the time, so dropping the costly ones would not have helped. Profiles showed three fixed costs:

| Cost | Share of the samples | Change |
|---|---|---|
| Combining the manifest statistics of the missing partitions, for every column of a table | 27% of the coordinator at 1% | Only the columns that a query reads, from arrays per table |
| The node's scheduler scanning finished tasks for work | 40% of a node at 1% | It keeps the runnable tasks apart |
| Comparing every bound with the truth as a `BigDecimal` | 37% of the client | Doubles decide unless the values nearly agree |

These were measured only together: 104,000 queries at 1% took 196 s on 9 shared cores, against 15,000 in 50 s before.
The first two are gains for every approximate answer, not only for the report.

Each part has the cluster that it needs. A sample does not depend on the node count, so samples run on 2 nodes. Failures run on 12, since 5 nodes
have only 10 replica pairs and so few distinct outcomes. On small data a deadline is a few milliseconds and a node has finished all or
nothing, so deadlines run on 20 million lines. Even there most short deadlines end in a planned sample, so the answers that really lost running
partitions are tallied apart.

## Rules that were wrong

- **Open intervals counted as covering.** They now count neither way, unless their closed end misses. Their share must be under 2% both pooled and
  in the mean query: pooled, a query that was always open made up 0.1%.
- **The share of wrong `present` rows of one query** was 100% for a `HAVING` whose true result is empty, as soon as one answer in 30 had
  a present row. The limit of 5% now applies to all rows of a level, and for each query to the mean over its answers, the false discovery rate.
- **Nothing checked for a zero in an unseen group.** The new check at first raised a false alarm for `count(DISTINCT customer_id)` of a group
  seen only in guest orders, which is rightly 0. It now reads only plain row counts.
- **The table with five heavy keys had no parent table,** so its keys were never split and it was 2.4 times as wide as without them. It remains as the counterexample,
  beside a copy that is split.

