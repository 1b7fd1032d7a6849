# The storage layout

## The problem

The engine spike stored each column as a plain array of the narrowest integer type, with a join index.
It ran joins 9 to 14 times faster than DuckDB, but took 408 MB for 20 million lines against DuckDB's
175 MB, and it had no NULLs, no checksums and only one batch. The format also has to serve two opposite
nodes: 500 partitions that each get 25 lines per batch, and two partitions of 100 million lines.

Unless stated otherwise, figures are from `StorageBenchmark` on one partition of 12 million lines in 20
batches: CPU time of one thread, median of three alternating runs. The host (AMD EPYC, AVX-512) ran
other builds throughout, and the same code varied by up to a factor of two between runs. Ratios within
a table are more reliable than its nanoseconds.

## Bit packing against whole bytes

| Block encoding | Bytes per line | Scan of a 4-bit column | of a 16-bit column |
|---|---|---|---|
| Widths rounded up to 8, 16, 32 or 64 bits | 16.5 | 0.34 ns | 0.48 ns |
| Exact widths (chosen) | 11.1 | 0.31 ns | 0.53 ns (0.30 in the best run) |

The first row used the same kernel with rounded widths, so it shows the cost of the bytes, not what a
kernel for whole bytes could reach. Both must store eight bytes per value for the engine, and that
store dominates: a scan of 4 bits reads a quarter of the bytes and is not four times faster.

Values are packed one after another, so that one unaligned load reads any of them. An interleaved
layout, as in FastLanes, needs no byte permutation to scan, but needs two loads for a gather and pads a
25-row segment to a full vector of words. It was not built. Delta and run coding were not built either:
they would save most of the join index's 8 or 9 bits per line but cost its random access, and the size
target was met without them.

## Decoding

| Step | Scan, ns per value | Random gather, ns per order |
|---|---|---|
| One checked `MemorySegment` load per value (commit 7b10d6f; quieter host) | 1.1 to 1.7 | 24 |
| Vector API: one byte permutation and one shift per 8 longs or 16 ints (same conditions) | 0.10 to 0.19 | |
| Without the Vector API: copy the words, extract up to four values per load | 3.7 times the SIMD time | |

The random gather, orders to customers, took three attempts.

1. I blamed mispredicted branches on the segment of each row, and made the segment search and the loop
   branch-free. That gave 16 ns, and 11 ns with a single segment, so the guess was mostly wrong. The
   inlining log showed everything inlined; the cost was three bounds-checked loads and their address
   arithmetic for every row.
2. A loop per block with the header in registers serves ascending selections, but makes random access
   worse: 45 ns.
3. So a reader counts the time that it wastes on random access, and once that equals the cost of
   decoding the whole column, it decodes the column and shares it weakly with other readers of the
   snapshot: 3.2 ns. The array is capped at 1/16 of the heap. **A parent table beyond that cap (per
   256 MiB of heap, 4 million rows of text or 2 million of numbers) still costs the 45 ns.**

For lines to orders the ordinals repeat and ascend. The reader decodes the span of parents and permutes
one register per 16 rows: 0.9 ns per line with the join index, against 2.8 to 3.0 ns for the scalar form.

Enabling the vector kernels from the start was a mistake that the benchmark could not show. Until C2
compiles them they allocate every vector, and on 16 nodes sharing one host the first join query missed
its 3 s deadline, against 1.1 s without them. They now start scalar and switch through `SimdTiering`.

## A child's parent key

| Stored | Bytes per line | Scan of `line.order_id` | of `order.customer_id` |
|---|---|---|---|
| Every key | 13.6 | 0.25 ns | 0.7 ns |
| Omitted where the table is sorted by parent (chosen) | 11.1 | 1.0 ns | 1.1 ns (noise: the same bytes) |
| Always omitted | 10.2 | 0.8 ns | 3.5 ns |

Joins use the join index and rarely read the key itself, so 18% of the bytes are worth a slower scan
that few queries do. For orders, sorted by date, the parents are random, and 8% is not. Block bounds of
the omitted column are kept, so key lookups still prune.

## Doubles

One `double precision` column of two-decimal weights took 7.2 of 16.7 bytes per line. Storing a block as
integers when a power of ten reproduces every bit, the first step of ALP, made it 1.6 of 11.1. One
irregular value sends its whole block back to 64 bits; ALP's exception lists were left out.

## One dictionary per column and node

With a dictionary per segment, a node of 500 partitions would evaluate `channel = 'web'` 1,500 times, and
a vector could not span segments. Each segment stores its own entries, which keeps runs self-contained,
and translates them on first use into a dictionary of the whole store. The translation is a register
permutation for up to 16 entries. Columns beyond 32,768 entries or 1 MiB fall back to copying strings.
Entries are not compressed, so a table of long unique strings will be larger than in DuckDB.

## Applying a delta: rewrite, do not map

The first plan was to map the staged delta as it is, and keep in the heap the parent ordinals of rows
whose parent came earlier. That heap grows with uncompacted data, must be rebuilt at each start, and
those rows are unsorted. Instead a replica decodes, joins, sorts and writes each delta once more. It
costs about twice the encoding (450 against 200 ns per line) on every replica, but it moves the sort
off the coordinator, where loads are serial, and every stored segment has one form.

## Upserts without forwarding

A replaced order gets a new ordinal, and its lines point at the old one. A forwarding table would make
the write cheap, and put a lookup in every join and break the bounds that prune lines by date. So the
descendants are deleted and inserted again in the new run. Writes pay in proportion to the family, and
readers see only a bitmap of deleted rows. This departs from the starting design, which kept root
ordinals stable and versioned their attributes; that was needed only while lines stored ordinals of
replicated rows.

The manifest needs exact counts and sums, and only a replica knows the old values. Before the commit
the loader asks one replica per partition to run the staged deletions without writing, and adds the
negated statistics. Minimum, maximum and family bounds stay valid, merely looser.

## What fuzzing found

All frames had the same trailer of length and CRC. Frames nest, so a manifest cut after its header, or a
staged file cut after a delta, ended in an intact frame of another kind, which was then parsed as the
manifest or the index. Checking positions caught the first case and not the second. Each checksum now
includes a tag of its frame's kind; 20,000 seeded corruptions and every truncation of a staged file then
gave the right rows or an absent replica.

The checksums guard against accidents. A file with valid checksums is trusted, though the memory API
still bounds every access. [full-size-partitions.md](full-size-partitions.md#a-read-error-under-a-mapping) covers disk
read errors.

## Figures of format 1

Measured on an AMD EPYC with AVX-512 that other work shared; runs differ by up to a factor of two.

`bin/cohash bench load --lines 32000000 --batches 8`: one copy of the retail data set in 4,000
partitions takes 430 MB, 0.98 times DuckDB's file.

`StorageBenchmark`, in the test sources of `storage`, with the arguments `DIRECTORY 1 20 3000000` (one
partition, 12 million lines), in ns of CPU per row:

| Operation | With the Vector API | Without |
|---|---|---|
| Scan an integer column of 4 bits / of 16 bits | 0.3 / 0.5 | 1.2 / 1.6 |
| Scan a low-cardinality text column | 0.3 | 1.8 |
| Read a column of each line's order | 0.9 | 2.9 |
| Read a column of each order's customer | 3.2 | 5.5 |
| Encode / apply / compact, per line loaded | 200 / 450 / 460 | 200 / 430 / 530 |

Many small batches against one: `bin/cohash bench depth --partitions 64 --lines 4000000 --directory D --warm-up 8 --rounds 1 --executions 1`,
with `--batches 2000` and `--batches 1`, run alternately three times on three shared cores. Ratios are geometric means over the 36 pricing queries.

| | After 2,000 batches | After one |
|---|---|---|
| Node CPU, relative | 0.95 (the other runs: 0.71 and 1.42) | 1 |
| Latency, relative | 0.96 (0.68 and 2.02) | 1 |
| A node's files; their size | 9; 59 MB | 6; 50 MB |
| Live heap after a restart: node; coordinator | 10.5 MB; 24 MB | 10.5 MB; 16 MB |
| The coordinator's log and snapshots | 19 MB | 1 MB |
| `cluster start`, while the cores were busy | 10.8 s | 10.7 s |
