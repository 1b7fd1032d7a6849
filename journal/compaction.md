# Compaction

## The problem

With 4,000 partitions, a batch of 100,000 lines gives each about 25, and there is a batch every 30
seconds. A segment costs about 40 bytes per column whatever its size, and a cache miss or two in every
query. The target: after 2,000 small batches, queries take at most 1.3 times as long as after one load,
with bounded files, heap and restart time. The same code must merge millions of rows in a small heap.

Figures are from a host that ran other builds throughout (AMD EPYC, load average 45 to 90 on 32 cores).

## Merge only a suffix

Lines store the ordinals of their orders, so renumbering orders means rewriting every line that points
at them. A row's parent is always in the same run or an earlier one. Merging only the last runs
therefore renumbers no row that an untouched run refers to. The price is that purging deleted rows from
an old run rewrites everything after it.

The sort is a radix sort of (key, index) pairs, not a merge of sorted inputs. Lines are sorted by the
old ordinals of their orders, and late lines interleave arbitrarily under the new ones. Arrays above
8 MiB are mapped temporary files, written before they are mapped so that a full disk is an exception
and not a fault. Columns are rewritten one at a time, a block at a time.

## Batches that arrive during a merge

| Option | Assessment |
|---|---|
| Lock the partition | A merge of 8 million rows takes seconds, during which the replica cannot answer at the latest version. |
| Apply the later deltas again to the result | Needs the deltas to outlive their release, and repeats their key joins. |
| Merge the later runs too, through the ordinal map of the first merge | Chosen. It is the same code a second time, and only that step holds the lock. |

`RandomHistoryTest` applies deletions and upserts at exactly that point, from a hook on the disk.

## How eagerly

`StorageBenchmark` with 200 partitions and 300 batches of 24 lines each, compacting after every batch.
A run below 65,536 rows is merged when the later runs reach the given fraction of it. Times are medians
of three alternating runs, in ns per row.

| Fraction | Runs | Scan | Join to order | Text scan | Bytes per line | Compaction per line loaded |
|---|---|---|---|---|---|---|
| One load | 1 | 0.50 | 1.26 | 0.86 | 11.1 | |
| 1/8 (chosen) | 2.5 | 0.63 | 1.41 | 1.44 | 13.4 | 5,280 |
| 1/2 | 3.3 | 0.85 | 1.88 | 2.16 | 14.3 | 4,810 |
| 3, as for large runs | 3.8 | 0.98 | 2.04 | 2.56 | 14.0 | 5,060 |

I expected the eager policy to cost several times more, since it rewrites each row more often. It cost
10% at most: nearly every batch merges the tiny last run under all three, and the fixed cost of a merge,
about 120 microseconds, dominates. For large runs the rows do dominate (450 ns per line loaded, over 20
batches of 600,000), and a run holds many blocks, which dilute its fixed cost, so they use the lazy ratio.

Readers accept ranges that span segments, which is what keeps the remaining runs cheap: the engine fills
a vector of 1,024 rows whatever the segments are.

## Files

A file per run would be 500 files and syncs per batch, and would exhaust the limit of 65,530 mappings.
So one file holds the runs of all partitions from one batch or one compaction pass. Such files die
slowly, since partitions merge at different times. A run is position-independent and carries its own
checksums, so the live runs of a mostly dead file are copied as bytes.

Mappings are released by the garbage collector, not by reference counts. A query needs no `close`, and
cannot lose its memory; closing a shared arena would also stop every thread for a handshake. The cost
is that a deleted file holds its disk until a collection. A node with little garbage may not collect for
hours, so the store requests a collection, at most once a minute, when deleted files exceed 1 GiB or
2,000 mappings.

## Result

4 million lines of the retail data set on 64 partitions and two nodes, loaded once and in 2,000 batches.
Both clusters were restarted, warmed, and then ran the 36 pricing queries alternately, seven times.

| | 2,000 batches, relative to one load |
|---|---|
| Node CPU | 0.98 (0.85 to 1.11) |
| Elapsed time | 1.10 (0.79 to 1.73) |
| Bytes on a node | 1.33 (67 MB against 51) |
| Files on a node | 10 against 4 |

The elapsed times mostly measure the other work on the host. In `StorageBenchmark`, 500 partitions after
2,000 batches (24 million lines, `-Xmx128m`) had 3.0 runs each, 20 files and 15 MiB of live heap, and
reopened in 26 ms in a warm JVM.

Measured again after the changes to loads and the engine, three alternating pairs of `bench depth` runs gave node CPU ratios of 0.71, 1.42 and 0.95, and latency ratios of
0.68, 2.02 and 0.96. Test runs shared the three cores during the first two pairs, so their spread, in both directions, is not the data's; only the third pair was nearly undisturbed.

## Statistics of dropped tables

Each version's statistics were merged from the previous one's, dropped tables included. Creating, loading and dropping a table of 8 columns 600 times (2 nodes, 64 partitions, one run each, side by side) left a node with 103 MB of data files,
and the last 100 cycles took 97 ms each, against 74 ms for the second 100. With dropped tables filtered out it has 1 MB, and the cycles take 64 and 72 ms.
