# The execution engine

## Problem
Every query visits every node, and a full-size partition has 100 to 200 million lines, so CPU per row
decides whether answers are exact. The target is 5 times less CPU than single-threaded DuckDB, with
no query worse. The same code must also run 500 tiny partitions in microseconds each.

**The mean is met; "no query worse" is not.** The figures are in
[docs/performance.md](../docs/performance.md#depth), and [What is left](#what-is-left) says why.
[full-size-partitions.md](full-size-partitions.md) covers memory and partitions of 100 million lines.

## Why a Java interpreter
A throwaway prototype compared hand-built vectorized plans with DuckDB 2.0 on 20 million lines and
one thread, without NULLs or general joins. Medians of three passes, in ms:

| Query | DuckDB | Java | DuckDB, denormalized |
|---|--:|--:|--:|
| Filter and sum | 87 | 56 | |
| Grouped scan, four aggregates | 331 | 212 (85 fused by hand) | |
| Three-way join | 500 | 35 | 90 |
| Four-way join | 1,653 | 134 | 627 |
| Per-customer subquery | 1,603 | 183 | 435 |
| 100,000 groups | 306 | 71 | |

Most of the gain on joins came from the join index. An idle process took 55 MiB with the Java engine
and 111 MiB with DuckDB; a 20,000-line partition took 0.034 ms against 3.1 ms. Generating code per
query was not built, because 2,000 JVMs would each compile every ad hoc query.

## Design
- **A chunk is a set of row positions.** A column is decoded when an operator asks for it, and a filter
  or join narrows the chunk all the way down to the scan (`Operator.retainRows`). Late materialization
  needs no planning, and expressions never see a selection vector.
- **Keys become ordinals** (`OrdinalRewriter`). A join to a parent points a scan at the referenced rows
  and runs the parent's filters and joins on those alone. Groupings by a key are dense, whatever its type.
- **Morsels are co-hashed too** (`MorselPlan`). A morsel is 8,192 orders with their lines and returns,
  found by binary search in each segment. Per-order groupings, semi joins, self joins, windows and distinct
  counts run per morsel with the ordinary operators. Streaming over runs of equal keys was the first
  plan; it was dropped unbuilt, because lines that arrive in a later batch break the runs, and each
  operator would have needed a second form.
- **One key table** (`GroupTable`) for groupings, DISTINCT and hash joins. It packs keys by the ranges it
  has seen, then indexes them by array, bitmap or hash, so it needs no statistics.

## Method
The figures below are in-process: SQL text to answer, one thread, the 36 pricing queries and 12 further
ones on one partition of 20 million lines loaded in 20 batches, best of 3 or 4 runs, AVX-512. The host
was shared (load average 25 to 300), and three runs of one build gave geometric means of 3.0, 3.7 and
3.8 against DuckDB. **A difference under about 30% in one query is therefore noise.** Where several
changes landed together, the gain of one is read from the query that isolates it, or from its frame in
a CPU profile; only the rows marked "alone" are from a build that differed in nothing else.

## Changes
Through the protocol on the shared host, the mean went from 4.6 and 4.9 (two rounds, 14f5876) to 5.5.
In-process, the first version with morsels (cddb993) stood at 3.0 to 3.8. The guess had been 0.3 ns per row for a
simple loop; each cost 0.7 to 1.5 ns, and a query had ten or more. JDK 25 vectorizes neither
selections, gathers nor plain reductions.

| Change | Evidence, ms | Commit |
|---|---|---|
| SIMD kernels, in the engine and in storage | alone, on the final code: geometric mean 3.2 without, 8.3 with | 4aada9a |
| - selection by `compress` | frame in `discount_cost`: 25-37 to 4 | |
| - gathers as permutations of a 32-element window | frame in `top_stores`: 11-12 to 10; **no clear gain** | |
| Text keys pass through as codes when the first dictionary is adopted | frame in `price_bands`: 57-62 to under 3 | 4aada9a |
| Eight stripes per sum for up to 64 groups, against store-to-load stalls | frames in `discount_summary`: 126-168 to about 50 | 4aada9a |
| MIN and MAX skip a chunk whose bounds cannot change a group | frame in `discount_range`: 88-94 to under 3 | 4aada9a |
| Consecutive dimension keys: the row is `key - min`, with no table | frames in `promotion_lift`: 95-110 to under 3 | 4aada9a |
| A bitmap of accepted customers, once random probes have cost as much | `rare_segment_revenue`: 90-139 to 40, SIMD included | 4aada9a |
| Keys are looked up once per run of equal values | key frames in `high_spenders`: 142-155 to 56 | 4aada9a |
| Sets (DISTINCT, semi joins) use one bit per key | `category_buyers`: 151 to 38; `lapsed_customers`: 48 to 30 | 14f5876 |
| Key ranges slide with the morsel | `promoted_orders`: 177 to 88, bitmap included | 14f5876 |
| Duplicate join keys stored contiguously, not chained | customers LEFT JOIN orders: 680-1,002 to 364 | 14f5876 |
| Large dimension columns narrowed to 1, 2 or 4 bytes | gather frames in `category_margin_rate`: 62 to 41; **the total did not improve** | 14f5876 |
| Grouping by a primary key alone, without the columns it determines | `top_products`: 100-115 to 95; hash frames gone | 14f5876 |
| Chunks of 1,024, 2,048 and 4,096 rows | alone, run at the same time: 5.8, 6.2, 6.7 | 8da0b50 |
| Grouping sets computed from the finest set | ROLLUP: 249-393 to 103-131; `median_line` and COUNT(DISTINCT): **none** | 8da0b50 |
| Sorts skip trailing keys that are already in order | a `lag` over 5 million orders: **none** (849 to 891) | 8da0b50 |
| Scalar gathers on AVX2 | alone but for one threshold, `-XX:UseAVX=2`: `discount_summary` 200 to 171, `below_cost_sales` 222 to 178, `promotion_lift` 144 to 109, but `top_stores` 89 to 120 | |

The Vector API had been rejected for expressions because it is hundreds of times slower until it is
compiled ([expressions.md](expressions.md)). `SimdTiering` removes that objection: a process starts with
the scalar kernels, and switches only after a background thread has compiled the SIMD ones.

## Fewer passes
The roofline below said that only fewer passes would help, so a second round removed passes (0b25145,
80591d9, 17c2842). To get past the noise, all variants ran in one JVM, each in its own class loader,
alternately for each query: best of three, 36 queries, one thread, on a host at load average 55. The
figures are geometric means in ms and include about 5 ms of planning.

| Build | AVX-512 | `-XX:UseAVX=2` | Clearest query, with and without, AVX2 |
|---|--:|--:|---|
| Before this round | 51.3 | 66.6 | |
| All changes | 45.6 | 56.1 | |
| Without selection inside the decoder (`OffsetReader`) | 47.5 | 60.0 | `return_rate` 124, 169 |
| Without 32-bit keys (`Offsets`, `SlotPacker`) | 46.4 | 60.5 | `weekday_demand` 57, 73 |
| Without several sums per long (`ChunkSums`) | 46.8 | 58.1 | `discount_summary` 99, 133 |
| Without runs of equal keys (`GroupRuns`) | 47.0 | 57.1 | `basket_size` 54, 93 |
| Without loading a range's cache lines first | 47.3 | 57.4 | none |

So the round gained 11% and 16%, and each change 2 to 8%, of which about 3% may be noise. I
had expected 40%. Changes that one query isolates, before and after on AVX-512:

| Change | ms |
|---|---|
| A single broadcast row becomes constants, and its comparison moves to the scan | `above_average_lines` 97 to 45 |
| Lookups return only their matches; a bitmap in front of a large or hashed table | `return_rate` 155 to 92; TPC-H q17 173 to 62 |
| A CASE or a sum that is uniform over a chunk skips its passes | `year_over_year` 70 to 51 |
| NULL bits expand by SIMD | frame in `promoted_share`: 18 to under 2 |
| Unshared text is copied in phases, so that cache misses overlap | TPC-H q10 305 to 233, q18 142 to 94 |

TPC-H, on which only the last and the bitmap were tuned, went from 56.9 to 52.3; 80 partitions of 250,000
lines, prepared two at a time as on a node, from 107 to 98. Two later changes for TPC-H, a prefetch while a hash
table grows and a two-byte search in LIKE, were not timed alone.

**The wrong guess was that unpacking is computation.** Every decoder cost 0.3 to 0.4 ns per value, whether
it stored longs, ints or nothing. Loading one byte per cache line beforehand split that into 0.1 ns of
unpacking and 0.2 to 0.3 ns of waiting: a chunk reads 8 KiB per column in a burst from 4 KiB pages, at about
6 GB/s on this host, and Java has no prefetch instruction that would overlap the wait with the previous
chunk's work. It is a fifth of most queries. Also touching the next chunk's header and pages gained nothing
(45.5 and 57.5).

Other failures:
- A bitmap in front of every direct index over 8,192 slots made `top_products` slower (47 to 59): testing a
  bit takes twice the instructions of a load from the L2 cache. The threshold is now 512 Ki slots.
- Testing the bit and appending to the selection in one scalar loop cost 1 ns per row, more than the two
  separate passes.
- On AVX2 `discount_cost` got slower (33 to 43). Masks and byte permutations are emulated there, so
  unpacking with a sparse selection costs 0.37 ns per row of the chunk.
- On a saturated machine the SIMD warm-up thread spun for minutes, waiting for C2. Backing off by elapsed time fixed
  that, but a busy node then ran at scalar speed through most of a benchmark (1.7 times DuckDB's wide table against
  2.6 afterwards). The budget is now CPU time.
- Forbidding the JIT to inline the SIMD kernels changed nothing measurable.

## What went wrong
- **Sliding key ranges by alignment.** The first version moved an empty table's range to the next
  multiple of its width. Block bounds straddle morsels, so the range kept doubling until every per-order
  grouping fell back to hashing (`count(DISTINCT order_id)`: 273 to 542 ms). It now moves when the keys
  actually stored fill at most half of it (166 ms).
- **A worker per core.** The first run through a real node failed with 54000: 32 workers each held a
  table of all customers. A scan now gets one worker per 4 million rows, and a worker that outgrows its
  share merges into a common table.
- **Guessing at the gap on a second machine.** An otherwise idle host needed twice the node CPU of the
  in-process runs. False sharing of the card table was the first guess, but `-XX:+UseCondCardMark` changed
  nothing on either host. That the SIMD kernels had never been enabled was the second; a profile showed
  them running. Selections and window gathers were slow there, and `-XX:UseAVX=2` reproduces that
  profile, and a later run confirmed that the host lacks AVX-512.

## Roofline
One core reads 21 GB/s from Java, and a line takes 13 bytes on disk with its share of the other tables,
so a query that reads a third of them is bound by memory at about 0.2 ns per line. Instructions bind
first. From profiles, a column costs about 0.3 ns to unpack, a SIMD pass 0.1 to 0.2, a compaction 0.25
and a scalar pass with an indirect load or store 0.5. The last column is node time before [the second round](#fewer-passes).

| Class | Example | Passes | Their sum, ns/line | Measured |
|---|---|---|--:|--:|
| Filter and sum | `discount_cost` | 3 unpacks, 2 selections, sparse gathers | 1.2 | 1.2 |
| Grouped scan | `discount_summary` | 3 unpacks, 3 compactions, 6 SIMD, 6 scalar | 5.4 | 4.5 |
| Joins to parents and dimensions | `category_region_margin` | 5 unpacks, 4 compactions, 10 SIMD, 4 scalar | 6.0 | 5.6 |
| Per-order grouping | `basket_size` | 2 unpacks, 4 SIMD, 2 scalar, and 10 passes per order | 3.5 | 4.1 |
| Per-customer grouping | `high_spenders` | about the same, and two cache misses per order | | 9.0 |

So the engine is near the sum of its passes, and 6 to 45 times above the memory bound. Only fewer passes
close that gap. With 500 partitions of 4,000 lines, `daily_orders` takes 7 microseconds per partition.

## What is left
- **`daily_orders` is worse than DuckDB**, which needs 4 to 7 ms. The nodes take 4 ms, and parsing, planning,
  the Raft read and two hops take 10 more. No change to the scan can close that.
- **`median_line` is level with DuckDB.** It groups by value so that a missing partition can be bounded, and
  ships about 100,000 groups where DuckDB selects in one array.
- Plain scans are only 1.4 to 3 times faster than DuckDB, which has no join to lose there. Fused loops per query
  (2.5 times on the grouped scan in the prototype) need generated code; [generated-loops.md](generated-loops.md) has what that gained.
- Through the protocol a large grouping takes up to three times its in-process CPU, because each worker
  builds and merges its own table. Partitioning the groups between workers was not tried.
- TPC-H: q20 ships a million groups and all of `partsupp`, since no semi join reduces them; q9 hashes all of
  `partsupp`; q10 reads the text of every group before its top 20; q13 is bound by LIKE.
- A query by a nullable parent key scans a second time for the NULL group.
- Numeric division is boxed, at about 45 ns per row.
- A process uses scalar kernels for its first 500,000 kernel calls. Compiling the SIMD ones costs seconds of
  CPU, about what the scalar ones lose over that many calls.

## Correctness
`RandomPlanTest` compares seeded random plans, on one worker and on three, with a row-at-a-time
reference. Its data has NULL parent keys, late lines, a text root key and numerics beyond 64 bits.
`KernelsTest` compares the SIMD kernels with the scalar ones.

One further query, `unit_price > 1.05 * avg(unit_price)` per product, differs from DuckDB, which averages
in doubles. Its form without a division gives the same result on both, and a third result, so the cause
is the rounding of ties.
