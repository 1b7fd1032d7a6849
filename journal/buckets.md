# Executing by bucket

## Problem
On four nodes with partitions of 126 million lines, commit bd0cb08 failed 6 of 44 ordinary pricing queries with 54000 on an idle
cluster. A partition was the unit of memory, so the state per customer had to fit whole, and `SlicePlanner` bounded it by scanning
the partition once per slice. The storage side is in the entries on format 2, and the scheduling in [bucket-scheduler.md](bucket-scheduler.md).

## What a sampling unit is
| Option | Assessment |
|---|---|
| One unit per bucket | Moments per unit made large groupings up to 9 times slower when the same rows were loaded as 1-million-line partitions. Not built. |
| One unit per partition | Eight partitions give seven degrees of freedom, and one surviving node gives one. Not built. |
| Whatever one worker reads of one partition | Chosen. The worker's grouping table is the unit's result, so parallelism and sampling are one mechanism, and the engine's own workers (`ParallelSink`, and a merge method in every accumulator) are deleted. |

A unit's covariates are the manifest's values times its share of the buckets. True sums per bucket would predict better, but
would have to be stored and kept right under deletes; the proportional value is valid, and the coordinator knows it from the
bucket count alone. A partition's buckets all come from one replica, so results still merge by disjoint sets of partitions.

## What runs per bucket
A grouping by customer may run per bucket only if its NULL and split keys have been filtered out, which the engine cannot see.
I considered three places for that knowledge: a second analysis in the engine (it would repeat `PropertyDeriver`), a set of
variables in the fragment (the property depends on the position in the plan), and a plan node. `BucketLoops` inserts
`ForEachBucket` on the coordinator. What it cannot prove runs per unit, and a second loop replays the unit's buckets, so a failed
proof costs memory and never an answer.

Two things I got wrong at first:

- A split key's root row is in one bucket and its children in all. An index join finds it anyway, but a hash join on a scan of the
  bucket does not. Such a right input is built from the whole partition (`Pipelines.mayMatchRootCopies`, `BucketLoops.isLookup`).
- `ForEachBucket` first listed the columns that are confined to a bucket, so that a distinct count could forget them. With split
  keys the proof depends on the call's filter, and it failed: `monthly_buyers` took over 2.3 s on an idle slice. But every distinct
  call of a unit is confined, or adding the units' results would be wrong. The list is gone.

## Changes that the first profile asked for
Node CPU seconds for two partitions of 125 million lines without split keys, best of two or three executions with fixed literals. The
machine was shared (load average 15 to 40), and the same query varies by a factor of 1.5 to 2 with it. The changes went in together;
each query is listed under the change that its profile pointed to, which is not the same as a measurement of that change alone.

| Change | Query | Before | After |
|---|---|--:|--:|
| A morsel ends with its run, and a hashed table forgets its key range when it is cleared. One morsel that spanned two runs had left the table hashed for good (37 to 46% of the time in `findBucket`). | `basket_size` | 2.6 | 1.0 |
| | `return_rate` | 4.0 | 2.2 |
| | `promoted_orders` | 1.5 | 0.5 |
| Radix sort from the most significant bits, and a window's columns put in order only when read. Six full passes become two, since one customer's rows are nearly in order. | `first_order_channel` | 5.7 | 3.8 |
| | `days_between_orders` | 54000 | 4.8 |
| Distinct integers as 32 two-bit counters per row (`ValueCounters`), which also tell the estimator the values seen in one and two units | `products_by_store` | 54000 after 20 | 1.9 |
| Bucket scope and ordinals through an `Expand` | `two_distinct_counts` | 18.3 | 7.2 |

The packed count was NULL instead of 0 for an empty input without keys; `RandomQueryTest` found that before it landed.

With split keys, on the idle slice (seconds of latency, two executions), before and after a table per grouping set
(`GroupingSetAggregation`) together with the removal of the key list:

| Query | Before | After |
|---|---|---|
| `monthly_buyers` | 82 to 84% of the data in 2.3 | exact in 0.5 to 0.6 |
| `buyers_by_category` | 74 to 80% in 2.3 | exact in 0.7 to 0.8 |
| `category_buyers` | 0.6 to 0.7 | 0.2 to 0.3 |
| `two_distinct_counts` | 73 to 76% in 2.1 | exact in 1.6; once 65% in 1.8 |

That replaced a test in `DistinctAccumulator` that skipped chunks of NULLs (1220e5f), whose gain I did not measure.

Rejected without building: a set per group as an opaque value (RoaringBitmap). It needs a new column type, and an object per group.

## Not done
Fused, generated loops, which [came later](generated-loops.md). On a quiet machine the plain joins cost 2 to 5 ns per line (`top_stores` 0.44 s, `overall_margin` 0.51 s,
`category_region_margin` 1.18 s), against about 0.5 ns for reading 5 bytes a line at 10 GB/s. The profiles are flat: unpacking,
scattering sums and gathers each take 10 to 30%. JFR attributes the inlined SIMD kernels to `SimdTiering.chooseSimd`, which looks like a hot spot and is not one.
