# Generated loops

## Problem
Ordinary scans, lookups and sums cost 2 to 6 ns per line, and [engine.md](engine.md) had concluded that only fewer passes could
help. A prototype had gained 2.5 times by fusing one query by hand, and I expected 2 times on the mix.

**That was wrong. On 30 such queries of the pricing mix, everything below gained 10%.** Generated loops gain 7% there, 15% on a second
schema, and 1.5 to 2.5 times on queries with CASE, FILTER or nullable arithmetic. The [roofline](#roofline) says why it is not more.

## Method
Unless it says otherwise, a figure is the thread CPU time of a node's fragment in `best_effort` mode, in ms, for one partition of 100
million lines, with AVX-512. Variants ran alternately in one JVM, each in its own class loader, on 32 of the 128 buckets; the least
time of each bucket over 4 to 6 runs was summed and scaled, and the variants' results were compared. The second schema has 20 million
events with timestamps, doubles, text keys and NULLs, and 35 queries. I tuned on both.

The machine had a load average of 30 to 130 on 32 hardware threads. **Two copies of one build differed by up to 40% in one query**, and by
2 to 3% in a geometric mean.

## What to generate
A profile of 33 queries came first: waiting for memory 20%, unpacking and block headers 20%, gathers 15%, selections 15%, finding groups and adding to
them 25%. Arithmetic, which is what fusion removes, was under 10%. The prototype had read whole bytes, not packed bits.

| Option | Evidence | Decision |
|---|---|---|
| One scalar loop per pipeline | Written by hand for `category_region_margin`, on unpacked columns in the cache: 3.1 to 3.5 ns per row in Java and 2.2 in C. The interpreter's passes for the same work took about 3.5. A scalar instruction costs 0.15 ns on a busy core, as much as a whole SIMD pass. | Rejected |
| One Vector API loop per pipeline | Such code takes 90 to 790 ns per row until C2 has compiled it ([expressions.md](expressions.md)), and boxes its vectors if it exceeds the inlining limits. | Not built |
| Scalar loops without gathers or branches, which C2 vectorizes | 0.1 to 0.5 ns per row for a whole expression | Chosen |

Unpacking, selections, gathers and the additions to groups therefore remain fixed kernels.

## Design
- **Speculation on bounds** (`FormulaGraph`). After 65,536 rows an operator derives a formula from the array types, bounds and NULLs that it has
  seen. A node enters the loop only if those bounds prove that no row fails, by the same method that the interpreter uses. Any other node stays
  interpreted and becomes an input, so errors and overflow have one implementation. Each chunk checks the assumptions, and one that
  fails widens them. The switch thus happens at any chunk, not only between buckets.
- **Shapes** (`LoopShape`) name no column, type or literal. A process caches 1,024.
- **No query waits for the JIT** (`LoopCompilation`). Once a shape has been interpreted for 33 million rows, a background thread defines a hidden
  class, calls it on zeros, and publishes it when it is fast.
- **Sums** (`FusedAggregation`). One loop computes all summands, FILTERs and NULL counts of a row as bit fields of a long. That is added to a slot
  computed from the key, and only full slots reach the group table. A key from a lookup table, such as a month, arrives as dense `Codes`.

## What C2 in JDK 25 does not vectorize
A fuzzer timed 50 to 70 random terms. Each of these made a loop 5 to 10 times slower:

| Cause | Remedy |
|---|---|
| A body of over 60 nodes, in which a 64-bit multiplication counts as 11 | `CompiledTerm` splits the term. Raising `LoopUnrollLimit` also worked, but applies to all code. My first guess, a low trip count in the profile, was wrong. |
| `(a + p) - (b + q)` with invariant `p` and `q` | Adding the complement, with an opaque -1 |
| `doubleToRawLongBits` and its inverse | Vector API kernels for comparing, blending and bounding doubles, whose loops had been assumed to be vectorized |
| The high half of a product | `BoundedDivision` divides exactly in floating point: 0.2 ns against 0.45. AVX2 lacks the conversions, and takes 0.65 to 1. |

With these, 69 of 70 terms were vectorized. One that is not is published only if it takes under 1.25 ns per row.

## Each change alone
Geometric means of 34 fragments, on the final code with one change undone. The two blocks ran in different JVMs.

| Build | Mean | Clearest query, with and without |
|---|--:|---|
| All changes | 188 | |
| Without generated loops (5bd6de75) | 202 | `price_bands` 187, 347; `below_cost_sales` 278, 424 |
| With loops, but adding by group instead of by key slot | 203 | `product_revenue` 227, 320 |
| | | |
| All changes | 206 | |
| Selections as positions instead of flags (76e1e536) | 209 | `promotion_lift` 333, 427 |
| Chunks of 4,096 rows instead of 8,192 (3eade8b3) | 233 | |

On the second schema the mean is 61 with loops and 72 without: five filtered and nullable sums 101 and 217; `round`, `abs` and
`greatest` 58 and 144; charges by month 79 and 122. With `-XX:UseAVX=2`, ten pricing queries took 345 and 375.
`year_over_year` gains nothing: its CASEs are uniform over a chunk, which the interpreter exploits and a loop does not.

A chunk has a fixed cost of about 2 microseconds. Chunks of 1,024 rows, which I had expected to win in the L1 cache, took 454 against 293;
16,384 were no faster than 8,192.

Eighteen queries written to look for slow paths found more than fusion did. These are before and after a commit with several changes:

| Change | Before | After |
|---|--:|--:|
| `least` and `greatest` of three arguments are no longer boxed (80eb4b2a) | 2,343 | 76 |
| A CASE of text columns blends codes of a concatenated dictionary (80eb4b2a) | 882 | 75 |
| `GROUP BY code, title` after `USING (code)` groups by the code alone; large dictionaries translate by a gather (92c156c2) | 245 | 66 |
| NULL flags of a LEFT JOIN without a branch (80eb4b2a) | 162 | 78 |
| Histogram bins in vectorized passes, for the two rounds of `price_percentile` (23937546) | 1,605 | 1,155 |

After 5% of the customers are deleted, `price_bands` takes about 17% more CPU on the nodes and `top_stores` 35% more, now that the deletion bitmap becomes
flags directly. Going through a list of rows had been 27% of the first query's profile.

## Compilation included
A loop costs about 40 ms of CPU to compile, and a query has one to five. In a warm JVM without any shape, the process CPU of successive passes over
the 34 fragments was 19.2, 11.1, 10.9 and 9.4 s with loops, and 15.5, 11.7, 12.1 and 10.9 s without. **So a new shape loses on its first 100 million
rows, and breaks even after about 500 million.**

Through the protocol, with all processes counted and new literals, fae3a19 and the code of 9bfb0103 ran alternately. The newer build includes other
changes. Each figure is a geometric mean in ms:

| Cluster | Before | After |
|---|---|---|
| 100 million lines, 30 queries, after 10 passes | 332, 363, 340, 327 | 321, 295, 317, 295 |
| The same, first pass after a start | 1,831 | 2,891 |
| 400 partitions of 4,000 lines, on nodes that share cores | 77, 85, 65 | 93, 86, 88 |
| The same, after two scalar kernels were simplified | 57, 59, 75, 65 | 59, 68, 60, 57 |

I did not find out how much of the slower first pass is due to the additional SIMD kernels; C2 took 40 s of it. Nodes that share cores generate nothing.

## Roofline
In ns per row, from loops in isolation on the same loaded machine:

| Step | Cost |
|---|---|
| Loading mapped data | 0.09 to 0.11 per byte, or 10 GB/s |
| Unpacking a column; with a selection | 0.07 to 0.09; 0.12 to 0.17 (0.16 to 0.25 and 0.4 to 0.5 with AVX2) |
| A gather from a dimension | 0.35 to 0.5; hardware gathers 0.4 to 0.7 |
| Adding a word to a slot | 0.4 to 0.65 |

`category_region_margin` reads about 7 bytes (0.7), unpacks five columns (0.8), gathers twice from products and once from orders (1.1), and computes
and adds one word (0.8). That is 3.4 ns, and it takes 3.3 to 4.7. `top_stores` is at 1.1 to 1.5. What remains needs fewer bytes or fewer scalar accesses
per row, not fewer passes.

## What failed
- **Testing for a full slot in the loop that adds.** The early exit cost 0.3 ns per row. Slots are now searched when
  one can be full.
- **Hiding the wait for memory.** In C, loading a chunk's lines in four streams took 2.06 ns per row against 2.17, but in queries 206 ms against 202
  (23937546, removed in d4323801). Huge pages for the mapping gained 1 to 3%. Loading the next chunk inside the scalar loop hid a third of the wait in C, and
  tiles of 256 rows two thirds; neither was built.
- **Masked SIMD sums for up to four groups:** 0.27 ns against 0.4, too little for another kernel. **Bit masks for selections:** no faster than `boolean[]`.
- **Kernels that the JIT inlined.** In three of about ten warm-ups, `selectRange` ran 3 to 10 times slower for good, apparently boxing its vectors.
  Nodes now forbid inlining the SIMD kernels, which costs nothing measurable.
- Keeping exact products of floats unboxed through CASE was dropped untested: `SlicedFloatSums` had replaced the code that it changed.

## Correctness
`RandomPlanTest` and `ExpressionCompilerTest` run every case interpreted and with loops from the first row, against their row-by-row references.
`FusedAggregationTest` changes bounds, NULLs and array types from chunk to chunk, and fills fields to their limits. `-Dcohash.generatesLoopsEagerly=true`
forces loops in any test's JVM.
