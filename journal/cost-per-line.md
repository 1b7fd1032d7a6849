# Halving the cost per line

## Problem
The pricing mix saturates the cores at full depth. The targets were half the arithmetic mean CPU of 095798ba, and 8 times DuckDB on untuned queries.

**Both are missed by far.** [performance.md](../docs/performance.md#depth) has the commands of these figures. Each was measured three times, on a shared machine.

| Target | Measured | Roofline | Remaining gap | Attempts that failed |
|---|---|---|---|---|
| The pricing mix at half the CPU of 095798ba | 0.94, 0.93, 0.92 | The wait for memory is 5% of the profile. No method has more, so the limit is the instruction count of many passes. | 1.9 times | Chunks of 4,096 rows: 87.5 s against 87.7. [Checksums in place](#what-failed): 0.30 ns against 0.29. Two words in one loop: 1.96 ns against 2.04. |
| A plain scan at 0.7 ns a line | 2.3 (`discount_cost`), 3.1 (`overall_margin`) | 0.9 for the memory and checksums of three columns; 2.7 with a lookup and a grouped sum | 3.3 times; the target is below the roofline | [Stripes and masked indexes](#roofline): 0.96 to 1.07 ns against 1.02 to 1.10 |
| Untuned workloads at 8 times DuckDB, no query slower | Rentals 3.1, with 5 slower; parcels (profiled) 4.4, with 3 slower | Not computed. The coordinator alone takes 9 to 65 ms a rental query. | 2.6 and 1.8 times | None on the rentals, which stay untuned. Exact sums of doubles (`cost_curve`) remain at 0.9. |
| TPC-H at 4 times, no query slower | 2.4; q2 0.4 and q11 0.5 | The coordinator's 37 and 23 ms cap q2 and q11 at 1.7 and 2.7. | 1.6 times | SIMD probes of key bitmaps, and shorter runs: within the noise, [below](#a-third-attempt) |
| Three shapes at 4 times ClickHouse 26.7 | At least 4.5, 8.5 and 3.5 | Not computed | 1.1 times on the subquery | None |
| The rates of the slice | [The slice](../docs/performance.md#at-scale) | Its nodes are 80 to 85% busy. | See there | |

Materialized views, real indexes, stored page checksums, text compression and shared scans were not built. The sections below are in the order of the work.

## Method
One partition of 40 million rows (TPC-H: 12 million), two nodes, through the protocol, on 4 vCPUs of a Sapphire Rapids with AVX-512. The machine was shared, at a load average of 15 to 190 on 32 vCPUs.
Figures are CPU ms of all processes without the compiler threads. Those of the pricing mix alternate with 095798ba query by query, three times. The others are the best of two or three
executions before and after a group of changes, not alternated, so **a difference under 15% is noise.** A change's gain is read from the query that isolates it.
The parcel queries were profiled for this work, so they are no longer untuned.

## Roofline
Loops in isolation, in ns per row of a chunk; the checksums are for 16-bit values in a mapped file.

| Step | AVX-512 | AVX2 |
|---|--:|--:|
| Waiting for memory | 0.20 | 0.27 |
| The same with CRC-32C through a copy; in place | 0.29; 0.30 | 0.44; 0.39 |
| A SIMD pass over ints in the L2 cache; in L1 | 0.14; 0.07 | 0.15; 0.12 |
| A gather from 2,000 ints: scalar; hardware | 0.62; 0.37 | 0.67; 0.45 |
| A gather from 100,000 bytes: scalar; hardware | 0.81; 0.70 | 0.82; 0.77 |
| Adding a word to its slot; with a masked index | 1.02; 1.00 | 1.07; 1.20 |
| Adding two words in one loop; interleaved | 1.96; 2.40 | 1.98; 2.51 |

A grouped scan of three columns with one lookup thus needs 0.9 for memory, 0.8 for the gather and 1.0 for the addition before it unpacks anything. It takes 4 to 6.
The aim of 0.7 is below the wait for memory of such a scan. No method has over 5% of the mix's profile.

## Each change

| Change | Query | Before | After |
|---|---|--:|--:|
| Pages are verified once per range, and text is copied by segment | `returns_on_other_services` | 856 | 420 |
| ILIKE is LIKE of `lower`, which maps eight ASCII bytes at a time | `dispute_comment_search`; `company_search` | 273; 239 | 62; 141 |
| A chunk with at most 8 adjacent slots (AVX2: 4) is summed in registers | `monthly_net_revenue` | 171 | 139 |
| Exact sums of doubles share one counting sort, and add slices with SIMD | `cost_curve`; `line_price_spread` | 857; 730 | 651; 614 |
| A join on text indexes the dictionary codes | `surcharge_increase_scenario` | 258 | 185 |
| Unique text is buffered unhashed, and ranked without boxing | `top_shippers_per_industry` | 665 | 494 |
| Ascending keys need no table; SIMD prefix sums; first rows from runs | `basket_size`; `orders_above_own_average` | 295; 654 | 242; 533 |
| A window sorts only partitions with a descent, reuses its arrays, and shifts by one copy | `days_between_orders`; `repurchase_price_ratio` | 578; 1,790 | 447; 1,404 |
| A filtered dimension is probed in a bitmap, by hardware gathers | `top_products`: **unclear** | 353 | 320 |
| Results find their runs with `Arrays.mismatch`, and pack two values at a time | `products_by_store`: **unclear** | 826 | 755 |
| LIKE searches a literal across the chunk, with `String.indexOf` | TPC-H q13, nodes with their JIT: **unclear** | 740 | 570 |

A large generated loop missed the fixed limit of 1.25 ns a row on this machine in three of four runs, and was never used (`price_bands` 280 against 215). The limit now grows with the loop.

## Skipping blocks
Only comparisons of a column with a constant skipped blocks. Inverting each function into a range would need a rule per function, with its rounding. `BlockCondition` instead runs the
query's own predicate: on every value between a block's bounds if there are at most 128, which serves any function of a date, and otherwise on the two bounds of a monotonic function.
A join to a replicated or broadcast input adds the range of its keys. After a scan has skipped one chunk, it also trims single blocks from the others.

Of 40 million charges, a list of eight days takes 17 ms on the nodes, `extract(month ...) = 3` takes 38, and a disjunction on the parent's timestamp 23. They were not timed before, and the gain of join ranges is unmeasured.

## What failed
- **Checksums in place** are no faster than through a copy, since both wait for memory, and a read fault in the intrinsic would crash the JVM.
- **Several words in one loop**, interleaved sums and masked indexes: see the roofline. Hardware gathers would save about 2% here, and [lose on AMD](generated-loops.md#roofline).
- **Less inlining on nodes** (`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800`; bf1481a7, removed in fbd6326a). In 15 passes of TPC-H, the compiler threads of all processes, with the replicas' digest, fell from 86 to 52 s at the same query time. But
  `refund_reasons` ran 25% slower than on 095798ba, and 15% without them; its profile pointed to accesses to memory segments. Only coordinators keep the options.
- **A lookup table of histogram bins:** `price_percentile` 1,394 to 1,483.
- I took a tripled CPU time in passes 5 to 8 after a start for a deoptimized kernel. The replication thread took 25 s of it per node, and a profile shows `ReplicaDigest`, which hashes all text with SipHash. Short benchmarks should avoid that window.

## A second attempt, on a deeper partition
One partition had 64 million lines, loaded in 100 batches, with two heavy customers. Both builds ran on copies of that data, on 5 shared vCPUs, alternating query by query, and all their answers were equal.
Three passes took the nodes 28.5, 27.8 and 26.4 CPU seconds on 095798ba, and 27.0, 25.8 and 25.4 with the changes below and the three without a clear gain. **That is 5% less, not half.**
The coordinator took 0.8 against 1.2 s, after a shorter warm-up. The first pass after a start costs the nodes 95 to 130 s (095798ba: 72), and the compilers about 50 s more.

The largest terms of the profile are the wait for memory with page checksums (10%), splitting and merging large results (14%), scalar gathers (9%), unpacking (7%) and additions to slots (5%).

| Change | Measure | Before | After |
|---|---|---|---|
| `ReplicaDigest` hashes each dictionary entry once, hashes longs without a dispatch per row, and decodes ranges | Its CPU seconds in a fresh process, with equal hashes | 18.8, 16.5, 17.9 | 5.5, 5.2, 5.4 |
| A hash index grows at once to the size of the previous bucket, and inserts one-word keys without a branch on their presence | `repurchase_price_ratio` over 095798ba | 0.90 | 0.72, 0.71, 0.82 |
| A page records when it was verified, not when its reader started, so concurrent queries share the work | At most the 4% of checksums | | Not measured |

The digest does not pause for queries. It runs on the executor of the other replication work, which a pause would delay. Its cost was not SipHash, as first assumed: hashing each entry once left it at about 14 s, mostly interface calls per value.

These were not kept. Ratios are to 095798ba.

| Attempt | Query | Before | After |
|---|---|---|---|
| Histogram bins in one scalar pass instead of five passes | `price_percentile` | 1.11 | 1.19 |
| A bitmap set tests a bit before it stores it | `two_distinct_counts` | 0.87 | 0.88, 0.90, 0.89 |
| Floating-point sums skip chunks of NULLs, as most jackknife blocks are | `best_day_by_category` | 1.08 | 1.21 |
| Key slots are padded against cache conflicts | `store_category_revenue` | 1.02, 1.26 | 1.14, 1.08 |
| Four loads before four stores; 8 to 32 stripes | An addition to a slot, in ns | 1.10 | 1.07; 0.96 to 1.02 |

So `store_category_revenue` still costs about a tenth more than on 095798ba, and `category_share` 1 to 9% more. Profiles of the first on both builds show the same loops in nearly the same proportions.

## A third attempt
The data had 80 million lines in one partition, and later 48 million in eight partitions with two split customers. Queries ran with default settings on 5 shared vCPUs, with AVX-512 and with `-XX:UseAVX=2`.
No query showed a regression against 095798ba beyond the noise of about 15% per query; `store_category_revenue` (0.94, 1.02, 1.12) is the most doubtful.
With all changes, the first pass after a start took 62 s against 67, and 22 s of compilers on both. Earlier pairs were 88 against 80, 80 against 79, and 90 against 95.

**One partition was the wrong model of the slice.** A recording of a node there had 13% of its samples in boxed evaluation, which no exact query uses: the plans of approximate answers
hash nullable keys and take `greatest` of doubles for every row. Split customers also make `two_distinct_counts` cost 28 ns a line instead of 14.

| Change (60196fa0, 2213eaf5, f2f7e4c5) | Measure | Before | After |
|---|---|---|---|
| Kernels for nullable key hashes and for extremes of doubles | Share of boxed evaluation | 13.4% on the slice | 0.4% in a local overload; not recorded on the slice |
| A generated loop's time limit triples after about a second. With AVX2, a loop at 1.4 to 3 ns a row was never used, and five more were within 12% of the limit. | `price_bands` over 095798ba, AVX2 | 0.91 | 0.73 |
| Histogram bins from floats, and IN lists, in 32-bit lanes | `price_percentile` over 095798ba, AVX2 | 0.86 | 0.65; 0.82 with AVX-512 |
| Generated loops multiply unsigned ints with one instruction | ns a row of a product, AVX2 | 0.67 | 0.30 |
| A packed range filter compares signed values, and counts afterwards | ns a row in isolation, AVX2; the prototype did not merge earlier flags | 0.55 | 0.31 |
| Gathers of repeated indexes permute one vector | ns a row in isolation, AVX2 | 0.48 | 0.22 |
| A window does not buffer integer partition keys; a sort packs by block, and trusts narrow bounds | `repurchase_price_ratio` over 095798ba: **unclear** | 0.70, 0.93 | 0.79 |
| Nullable parent keys are gathered as offsets; filtered calls compact by flags; short runs are not expanded | `two_distinct_counts`, ms: **unclear**, since other queries fell as much | 1,347 | 1,233 |
| Key bitmaps use the SIMD probe; large indexes collapse shorter runs; a LIKE prefix is not searched | q17, q21 and q20 over the unchanged q13: **unclear** | 0.23, 0.68, 0.23 | 0.21, 0.65, 0.22 |

| Not kept | Result |
|---|---|
| Chunks of 4,096 rows | 87.5 s against 87.7 for three alternating passes, with 2 MiB of L2 cache |
| Compaction by a table of permutations, with AVX2 | 0.46 ns against 0.49; 0.37 if selections were bitmaps, which every operator would have to follow |
| `bit_or` tests a word before it stores it | 11.4% of `two_distinct_counts` against 7.2%: in a small sampling unit the branch is not predictable |
| Narrowing two vectors of longs at once | 0.48 ns against 0.34; a plain loop takes 0.22, and is now used |

`HashIndex.insertExactTags` stores each row's key at the next free index before it knows whether the key is new. That index is below the key count plus the row count,
which `PackedKeyIndex.insertKeys` reserves before every call, whatever the size of the table.

## Remaining work, in order
1. Profile the slice again, or an overload with split keys: the plans of approximate answers differ from those that `bench depth` times.
2. Split customers. A distinct count evaluates their bitmap expressions for all rows, and a grouping by customer scans the lines twice.
3. Large groupings. Each sampling unit's groups are buffered, split, packed and merged: about 12% of the mix on one partition, and most of `category_elasticity`.
4. Windows whose input is already in order need no sort, and `row_number() = 1` is an extreme.
5. Planning costs the coordinator 10 to 40 ms, so the shortest queries stay slower than DuckDB. TPC-H q15 runs its grouping twice.
   A join on `fact.day = a.start + b.offset` is planned as a cross join of the fact table with `a`, and takes 250 times the CPU of DuckDB.
6. The warm-up after a start. `ReplicaDigest` needs its own thread before it can pause for queries. Exact answers still compute the jackknife's blocks. Foreign keys have no index.
7. Scans have no offsets for nullable columns. Numeric division is unchanged. Text is copied row by row, and neither it nor floating-point columns skip blocks.
