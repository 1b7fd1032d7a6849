# Partitions of 100 million lines

## Problem
Everything had been measured on 20 million lines. The first run of `bench scale`, one node with two
partitions of 100 million lines and a 2 GiB heap, failed 3 of the 36 queries with 54000: `high_spenders`,
`category_buyers` and `median_line`. A query may use the heap divided by the core count plus 4, there 253 MB,
and that is about the same on a 32-core node with 8 GiB. Morsels bound the state per order, but orders are
stored by date, so the state of 3 million customers per partition was held whole, and once per worker.

## Options for state per customer
| Option | Assessment |
|---|---|
| Store orders by customer | Loses date pruning, which most queries rely on. Not built. |
| Let a large query borrow from a pool for the node | The state still grows with the data, and whether a query fails would depend on its neighbors. Not built. |
| Spill by hash partition | General, but a second form of every blocking operator, and disk writes inside a 3 s deadline. Not built. |
| Slices: several passes, each for a range of customers | Chosen. |

A slice is a morsel of the root table whose scans filter on the root ordinal, so the analysis that finds
per-order operators finds these too, and the operators do not change. Slices share no key, so they run
in parallel without merging. `SlicePlanner` uses them only when its estimate exceeds half the limit, and with
at most four workers, since each worker shrinks the slices.

The price is a scan per slice. On 200 million lines `high_spenders` takes 5.2 to 5.9 s on one core, where ten
times its figure for 20 million would be about 2 s, and 0.8 to 1.0 s on eight. A first estimate of 64 bytes
per customer also sliced `lapsed_customers`, whose set fits, and took it from 0.10 to 0.36 s on one core; a set
now counts 32 bytes.

Limits: slices are equal ranges of ordinals, so skew defeats the estimate. A `lag` over all 25 million orders
of a partition by customer still fails at 120 MiB, probably because the first slice holds the most active customers. A
grouping by customer above a grouping by order is not sliced.

## `median_line`: memory per worker
It still failed with 12 workers, though its 110,000 groups per partition do not grow with the data. I blamed
sparse direct indexes and capped them, which was not enough, and then the worker count. A scan now samples
48 chunks on one worker, and starts only as many as its groups allow. A first version bounded the sample by
time, which a cold JVM spent on pruned morsels. Even then it exceeded 120 MiB. Logging each reservation
showed 41 MB in direct indexes that had given way to hash tables and were still charged. They are now freed,
and the query runs a partition in 110 MiB with a parallelism of 32.

## Data larger than memory
A limit on the page cache needs a control group, so the benchmark instead evicts the node's files from the page cache
before every query (`process_madvise`, then `posix_fadvise`). That is the worst case of a cache that is too
small, except for a query with several passes. Latency then follows the bytes read, at 1 to 2 GB/s, and no
design fault showed. The disk is virtual, and its host may cache. With a readahead of 8 MiB, `daily_orders` reads
227 MB where it needs a few.

The first benchmark measured the core counts after the evictions, which made the 8-core figures of its first
queries partly cold: 494 ms for `discount_cost` against 187 on 4 cores, and likewise `monthly_segment_revenue` and
`category_region_margin`. The manual's table by core count is from that run (17c2842) and omits those three, the
sliced `lapsed_customers` and the failing `median_line`.

## A read error under a mapping
The JVM turns SIGBUS into an `InternalError`, possibly a little later, and does not say which file failed. So
`ReplicaStore.readSnapshots` fails the read with `IO_ERROR`, which makes the partition unavailable on that
node, and starts a scrub, which finds and drops the replicas. Checksums now read through a copy, since I do not
expect the CRC intrinsic to survive the signal. Truncating a node's files under a loop of queries gave 150 right
answers of 150, and the replica was refilled. The bytes between the new end of a file and the end of its page read
as zeros without a signal; only the scrub finds those.
