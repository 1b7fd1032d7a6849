# The CPU cost of large groupings

The protocol is in [range-merge.md](range-merge.md). A model did this work. All figures are CPU times from one machine with 32 vCPUs, 2 MiB of L2 cache
per core and a load average of 90 to 250 from other work. They are good to about 15%. Nothing was measured on the cell.

## Problem

On the cell, revenue by product and store (40 million groups) took 16 s, and should take 3. On 4 nodes with 32 million lines and 8.5 million groups, the nodes
needed 220 to 340 ns a line: 40% to merge ranges, 27% to aggregate each unit, and 18% to split and pack. A merge built one hash table for a whole range, and
regrew it for each range, although its inputs came in pieces of 4,096 rows by the same hash.

## Changes

One thread; 2 results of 2.8 million partition rows (two integer keys, a sum and a double), which merge to 5.1 million groups. The figures are ns per
row, the best of 6 to 8 runs. The first set has 8 ranges and the JVM's default JIT flags. The second has 32 ranges and the nodes' flags.

| Build | Split | Holder | Owner | Split | Holder | Owner |
|---|--:|--:|--:|--:|--:|--:|
| Before | 60 | 114 | 86 | 67 | 123 | 91 |
| `RangeMerger`: one piece at a time, in one reused table; merged parts keep their pieces | 63 | 50 | 33 | 65 | 61 | 42 |
| Packing without a copy of the values, a worst-case buffer or arrays for runs; bytes through a `VarHandle` | 49 to 56 | 37 | 29 | 61 | 61 | 49 |
| `RowPartitioner` sorts a block in the cache, and appends runs | 47 to 49 | 41 | 33 | 56 | 58 | 45 |
| An array of words instead of the `VarHandle` | | | | 49 | 52 | 41 |

A result may now have 4,096 pieces instead of 1,024, because with more ranges than pieces each piece is decoded and hashed once per range. That
choice is reasoned, not measured. A piece costs a holder about 13 µs.

On the 4 nodes, the CPU seconds of all nodes for the top 10 by product and store, as the median of the last four warm runs:

| Round | Before | After |
|---|--:|--:|
| 1, with the `VarHandle` | 7.5 | 6.7 |
| 2 | 9.5 | 6.5 |
| 3 | 8.9 | 6.8 |

Sums by product and week took 9 to 16 s before and 10 to 17 s after, which is within the noise. The answers were equal. The gain is far smaller than that of the merge alone,
and does not bring the cell near 3 s.

## What went wrong

- **The `VarHandle` won only with the default JIT flags.** With the nodes' flags, which collect no branch or type profiles, it unpacked a value in about 4 ns instead of 1.7.
  Benchmark a kernel with the flags of a node.
- **Text keys were slower in small subranges:** 369 ns on the holder instead of 286. Each subrange regrows the slots of two `TextInterner`s, rebuilds a direct index
  and attempts a dictionary encoding. Subranges with text now have at least 512 KiB, which equals the old speed and gains nothing.

## What stands in the way

1. **The aggregation of each unit** takes 72 to 87 ns a line with 2.8 million groups, and removes only 29% of the rows. Half is cache misses and probes, and a fifth is growth.
   - *Radix partitions inside the aggregation* were not built. From the parts above, they would cost about 50 ns with the general operators. They need a switch after the first
     million groups, a merge of that first table, and compaction to bound the buffered rows, and may lose to a grown table when most rows find their group.
   - *Deferring the aggregation* looks better. Feeding the lines straight to the split and the merges took 49 + 45 + 30 = 124 ns a line, against 76 + 0.71 × 142 = 177. Sums, counts and extremes
     merge from such rows as they are. Moments need the unit's totals, so each row needs its unit's id, and a holder or `GroupSampler` must first group by the keys and that id
     if it computes moments. A unit should switch when its table exceeds the cache and reduces less than about threefold.
2. **A merge step has a fixed cost of about 0.5 ms,** presumably for its operators and their chunk buffers: with 2,048 ranges, the holder took 500 ns a row. `MergeLayout` allows 32 MiB
   of decoded rows per range and cell, which by estimate gives the cell about 2,000 ranges. A holder no longer decodes a whole range, so only the message limit and the owner's groups need that bound.
3. **Unused columns are decoded.** An exact answer never reads the unit's attributes or the moments, but each is scattered, packed and unpacked.
4. **The owner collects all groups** before its plan runs: a fifth of its merge. A plan that reads its input once could read the subranges as a stream.
5. **Text keys** cost four to five times as much as integers in every phase. They should travel as the ranks of their dimension.
6. **Boxed numeric division** is a third of a `lag` over prices by product and week, which takes 700 to 1,100 ns a line.
