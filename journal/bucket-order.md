# Bucket order

## The problem

A partition of 125 million lines is too large as the unit of memory, scheduling and sampling, and its prefix is a time range, not a
sample. Storage had to offer 128 parts of it that each join locally, without a catalog on the node, and convert the data of format 1.

All times are from one host (AMD EPYC, 32 cores) at load averages of 10 to 60, where the same load took 112 s and 346 s in two
different minutes with two builds. Counts of blocks and bytes are exact; treat the times as rough.

## Which runs have buckets

| Option | Assessment |
|---|---|
| Small runs unordered, filtered per bucket | Each of 128 buckets would scan and hash them again, and a line needs two joins to learn its bucket. Not built. |
| Ordered runs on top of unordered ones | The same two joins at write time, for nothing: converting an early run rewrites all later ones. Not built. |
| A run is ordered only if all earlier ones are | Chosen. A child's bucket is a binary search of its parent's ordinal, and a run of 25 rows pays 516 bytes per table. |

Compaction does not copy buckets from its input; it assigns them by the same rule as a load. One path serves loads, merges and the conversion.

## How a replica knows that a key is split

The children of a split key must spread over the buckets, or a customer with 3% of the rows makes one bucket five times the others.
But spreading the children of a key that is regular at the query's version gives wrong groups. These were considered on paper:

| Option | Why not |
|---|---|
| A root row outside its key's partition is a copy | Says nothing in the home partition. Used only for format 1, which has nothing better. |
| The node's latest metadata | It may be older or newer than the batch being applied, and either is wrong: the key may be deleted and inserted again, or split later. |
| Every delta carries all split keys | A batch routed before a key's deletion can commit after it without a conflict, and would revive the split. |
| A delta names the split keys of its own rows | Chosen. Such a batch conflicts with the key's deletion. |

The set is stored with the partition's version, and deleting the root row removes the key. When a partition learns of a split, it
displaces the key's family as an upsert does. Without that, two replicas that convert at different versions would disagree on those
rows, and the rows from before the split would stay in one bucket. A retried batch reuses its deltas if every row has the same
partition, which can hold although a key is no longer split, so the route digest now covers the split keys.

Format 1 does not record the distribution key, which need not be the primary key. The node's assignment carries it. In a converted
home partition, a key's family stays in one bucket until a batch brings another child; the invariant holds meanwhile.

## The threshold, and what date pruning loses

`bin/cohash bench depth --partitions 2 --lines N --batches 4 --warm-up 4 --rounds 1 --executions 2`, with
`cohash.minBucketedRowCount` at 1 and above the size, alternately twice. Each partition has four runs.

| Rows per partition | 0.65 million | 2.6 million | 10.5 million |
|---|---|---|---|
| Orders read for a week: unordered, bucketed | 1.4%, 25% | 0.8%, 25% | 0.7%, 12% |
| For a year | 34%, 57% | 33%, 57% | 33%, 44% |
| MB per copy | 12, 12 | 49, 51 | not recorded, 212 |
| Node CPU of 59 queries, bucketed over unordered, geometric mean | 0.82 and 0.80 | 0.85 and 0.68 | unordered: a query failed for memory in both runs |
| Latency, likewise | 1.08 and 1.09 | 0.91 and 0.87 | |

I expected the lost pruning to set the threshold. It is large as a ratio, but it is at most 128 blocks, 131,072 orders, for each run that
overlaps the dates, whatever the size of the run. The queries that lost most took 1.5 to 2.5 times the CPU. Latency breaks
even between the first two columns, so the threshold is 2^20 rows. That is also about one bucket at full depth, so an unordered
partition is never a much larger task than a bucket.

Two remedies were not built. Aligning blocks to buckets needs either holes in the ordinals or a block search in every reader, and a bucket of
under 1,024 orders still spans all dates of its run. Reversing the date order in every other bucket would make the blocks at the
boundaries narrow without any change to readers; it is the first thing to try if narrow date filters on mid-sized partitions matter.

Keys that ascended now skip, which costs bits, and the ordinals of customers cost fewer: 11.50 bytes per line against 11.19 in
`StorageBenchmark`, and 505 MB against 487 for 40 million retail lines.

## Load rate

The first version applied a batch in 750 ns per line against 417 unordered (`StorageBenchmark`, 30 million lines in 12 batches). The
profile blamed `IntArray.getValue`, and I suspected cache misses and the page faults of mapped scratch files. The time was in user
mode, and `perf` showed virtual calls to `unsafeGetOffset`: the loops saw heap, native and mapped segments. On a real node, C2 took 30%
of the samples during a load, and large methods were compiled several times. Scratch memory now has one class, and the loops are small methods
over blocks. These two changes were not measured separately.

`generate --lines 40000000 --batches 8 --jobs 3 --heavy-keys 2` into two nodes with two partitions, alternately:

| | Commit bd0cb08 | With buckets, and the other changes of that time |
|---|---|---|
| Seconds | 34, 29 | 33, 42 |
| CPU seconds of a node | 98, 80 | 64, 74 |

The coordinator used about 200 CPU seconds in all four, so it sets the rate.

## Converting and purging in steps

The first conversion sorted a whole partition as one run, and a random gather decoded a whole column into the heap. Now a merge ends a
run at 2^23 rows and carries its ordinal maps to the next step, and a reader decodes only the bucket or the segments that it is reading.
The steps also keep the runs' date ranges apart, which pruning needs more than before. Commit 8775564 has the first version; it was not
timed at depth.

250 million lines that commit bd0cb08 loaded into two partitions, started on the new code with three queries in a loop:

| | Released | While converting | Converted |
|---|---|---|---|
| Join of all lines, s | 0.45 to 0.77 | 0.61 to 1.03 | 0.26 to 0.43 |
| Distinct customers by segment, s | 0.51 to 0.66 | 0.70 to 3.03 | 0.24 to 0.31 |
| One week, s | 0.12 to 0.27 | 0.09 to 0.22 | 0.06 to 0.11 |
| A node's anonymous memory, GB | 0.8 | up to 1.6 | 1.5 |
| Its data, GB | 3.3 | up to 4.8 | 3.1 |

The first run after each start is omitted. All answers were equal. Both partitions were converted after 109 s, with 84 s of one thread. The second query was slow
while both partitions were unordered, because the engine no longer slices those.

The merge policy is unchanged. That load left about ten runs per partition, and a bucket's range in each is still 100,000 lines.

## Heavy keys

Half of a partition's mean is 64 buckets. The threshold is now the mean of a bucket, 0.1% of a table at 8 partitions, but not below
32,768 rows unless the old rule is lower. A plain switch at the size of bucket order would drop the threshold 64-fold to about 2,000
orders, and spend the 100 permanent split keys on ordinary customers. The choice is a compromise and was not measured: the intervals
of sampled buckets widen with the largest regular key, while a split key's rows travel to the coordinator for windows and self-joins.

## What remains

- Merges run on one thread without pacing, and their heap is outside the memory pool.
- A conversion that finds too little disk fails, and is tried again every minute.
- A lookup of a parent key scans all buckets, though only one can match.
- A cluster of one partition splits no keys.
