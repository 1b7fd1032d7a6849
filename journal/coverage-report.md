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

Each part has the cluster that it needs. A sample does not depend on the node count, so samples run on 2 nodes. Failures need many nodes
(see below). On small data a deadline is a few milliseconds and a node has finished all or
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

## Runs

Seeds 7 to 10 and 103 were used for tuning. Times are on 9 cores, which other runs shared.

| Seed | Build | Part | Result |
|---|---|---|---|
| 2027 | `005b3ce` | Everything, with 12 nodes for 100 pauses and 30 kills; 56 minutes | **Failed** in one of 1,040 cells: `split_key_group`, 200 batches, 90%, at 92.9%. The next lowest was 95.1%. All widths met their targets; the worst ratio with heavy keys was 1.29. |
| 2027 | `8516aed` | That cell, after [the fix](large-families.md#oversized-partitions) | 97.1% |
| 2028 | `8516aed` | The four split-key queries, all levels, both batch counts | Lowest 95.2% |
| 2028 | `e431f47` | The three percentile queries on partitioned rows, likewise | 100% in every cell |
| 2028 | `e431f47` | 32 nodes, 40 pauses and 10 kills | 99.2% and 99.8% pooled; lowest 91.2% of 34 answers |
| 2028 | `e431f47` | Widths, and 100 short deadlines | 124 cut-off answers covered 99.9%. **Missed** one width: `loyalty_discount` is 1.37 times as wide with heavy keys (0.85 on seed 2027). Not diagnosed. |
| 31 | `005b3ce` | 64 partitions with 1 and 63 included, 100 draws | Lowest 100% and 97.6%; 0.2% open |
| 2029 | `77c3bcd` | Everything, with the default draws; 27 minutes on 28 cores | Passed. Lowest of the 1,040 cells 95.9%; worst width ratio with heavy keys 1.23. Five fault and deadline cells of 6 to 22 answers were at 90.0 to 92.9%. |
| 2029 | `77c3bcd` | Those five queries, with 60 kills or 1,000 short deadlines; run once | 95.6 to 100%. A cut-off cell of `split_key_group` was 6 of 7. |

Cut-off answers remain few, 72 on this seed, because nodes no longer start a partition that would be cut off.

## Shortfalls that earlier runs suggested

- **`promotion_lift` covered 90% of four answers** in the peak scenario. With 1 and 2 of 4,000 partitions missing and 4 million lines, it covers 99.1% and 98.6% of 500 draws.
  The intervals of one answer miss together, so one unlucky answer explains it.
- **`enormous_row_group` and `heavy_keys_half_price` covered 85 to 90% of ten answers** under faults. With about 80 paused answers they covered 98.1% and 100%, with about 27 killed ones 96.6% and 100%.

## Faults are not independent draws

With 12 nodes, `split_keys_half_price` covered 87.2% of 78 paused answers, and `expensive_key_segment` 88.9% of 27 killed ones. Random samples of the same data covered
97.0% or more at five levels from 17% to 83%. I had counted on 66 pairs of nodes, but nodes form fixed pairs, so there were 6 blocks of partitions and 62 possible outages. Every
draw reuses the same 6 block totals, and if those happen to vary much, all draws miss more often. The report now uses 32 nodes. The same query was again the lowest, at 91.2% of 34,
which is 3 misses. Its rows are shuffled before they get their keys, so no fixed set of partitions can differ systematically from a random one; I read it as
chance, but only more fault draws on several seeds would show that.

## Needless flags

At 99.8%, 36% of the answers are flagged and 93% of those lack no row. The flag may be false only with proof. The manifest has no values of text columns, so it cannot exclude
a further `channel` or `segment`, and nothing can exclude a missing customer in a listing. A dictionary of few-valued text columns in the manifest would remove the first kind;
it changes a stored format and was not built.

## The last report before the estimator was rebuilt

```sh
bin/cohash bench coverage --seed 2029 --plot coverage.svg
```

This starts local clusters and compares approximate answers with exact ones for 104 queries: the pricing mix, one query
per construct, and skewed data with rare groups, heavy keys and enormous rows. It prints a line per query and exits with 1 if a
promise or a width target is missed. It takes about half an hour on 28 cores of a shared AMD EPYC; `--queries` and the draw counts select
a part. The figures are from one run, on a seed that was not used for tuning.

![Coverage of each query at each level](coverage.svg)

### Random samples

Each query has 1,000 draws at each level, on 1,000 partitions with 100,000 retail lines and 25,000 customers in the skewed tables.
With that many draws, any coverage below 93% fails. Open-ended intervals do not count as covering.

| Partitions included | 1% | 5% | 50% | 90% | 99.8% |
|---|---:|---:|---:|---:|---:|
| Lowest coverage of a query, data in 1 batch | 97.5% | 96.3% | 96.1% | 95.9% | 98.0% |
| The same in 200 batches | 97.8% | 96.8% | 96.0% | 95.9% | 97.6% |
| Coverage of all intervals, 1 batch | 99.9% | 99.9% | 98.6% | 98.1% | 99.3% |
| Intervals with an open end | 0.4% | 0.0% | 0.0% | 0.0% | 0.0% |
| Answers within ±5% | 1.8% | 4.0% | 10.1% | 37.1% | 90.1% |
| `present` rows that are wrong | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% |
| Answers flagged for possibly missing groups | 58% | 50% | 39% | 37% | 35% |
| Of those, the ones that lacked no row | 20% | 34% | 56% | 66% | 91% |

No true group was absent without a flag, and no unseen group was shown as zero. The data is small, so few answers are narrow.

### Failed nodes and short deadlines

These parts have fewer answers, so a query fails only on a shortfall whose binomial probability is under 0.135%, such as 10 misses in 40.
The report marks every value under 93% all the same.

| Cause | Approximate answers | Coverage of all intervals | Queries under 93% |
|---|---:|---:|---|
| 2 to 31 of 32 nodes paused | 5,209 | 98.8% | none |
| 2 to 31 of 32 nodes killed | 1,551 | 99.7% | 1 of 104: 90.0% of 15 answers |
| A deadline cut off running partitions, 20 million lines | 30 | 100% | none |
| A short deadline without cut-off partitions | 1,013 | 97.5% | 4 of 69: 90.9 to 92.9% of 6 to 22 answers |

Those five queries were run once more on the same data, with `--kill-draws 60` or `--deadline-draws 1000`. The first covered 100% of 48 answers, and
the other four 95.6 to 98.2% in 541. In that run `split_key_group` missed in one of its 7 cut-off answers.

### Widths

Median half-widths at 5% of 4,000 partitions, with 400,000 customers or 20 million retail lines:

| Comparison | Ratio | Target |
|---|---:|---:|
| Sums or counts of 10 large regions, to the textbook interval | 1.04 | 1.2 |
| A total that a manifest sum predicts, to the textbook interval | 0.04 | 0.5 |
| Sums of the regions with five split keys of 3% each, to those without | 0.95 | 1.3 |
| The same for the median pricing query | 1.00 | 1.3 |
| The same for the worst one, `loyalty_discount`, which ranges from 0.85 to 1.37 on other seeds | 1.23 | 1.3 |
| Rows of the largest partition with those keys, to the mean | 1.73 | 2 |
