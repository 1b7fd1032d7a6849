# Slices, spilling and spooled results

All timings are from a shared machine. Those on real processes are one to three runs on new JVMs, at a load average above 100.

## Problem

An [exchange](exchanges.md) cost over 200 ns of CPU a row, against a roofline of 14. A consumer kept its range and its operators in memory, and a result had to fit the
coordinator's heap.

## The encoding

| Option | CPU per row of two bigints, three alternating runs | Outcome |
|---|---|---|
| Batches with three tag columns, which the relay decodes, scatters and packs again (203a2170) | 266, 255 and 235 ns | Replaced |
| Slices (`engine.slice`), which the relay copies unopened (22cd90d0) | 80, 71 and 74 ns | **Chosen** |

`LoopbackExchangeTest` moved 34 million rows through two hops, sockets and spill files, on four cores. With 67 million rows it took 55 ns, so compilation still counts.
A slice carries its tag once, stores whole bytes instead of bits, and omits the types, so its header is small enough for one row. A writer collects at least 512 KiB before
it scatters, and a block to the node itself bypasses the transport. These changes were made together, and **their separate gains were not measured**.

That is still four to five times the roofline. The profile is flat: gathering, finding the bounds, storing and decoding take about 7% each, and hashing 5%.

## Spilling operators

| Option | Outcome |
|---|---|
| Each operator spills its own state, as a hybrid hash join or merged runs do | Not built. It needs a format for every accumulator and table, and branches in tuned kernels. |
| Divide by the size of the input | Rejected. A grouping of a large join into ten groups would write all of its input. |
| Run in a spillable account; on an overflow, discard the attempt and divide the input | **Chosen.** One mechanism, and no kernel changed. It wastes the work of filling at most a quarter of the pool, and of the operators below. |

Within one key, a join becomes a block nested loop of inner and anti joins, and a `DISTINCT` call a grouping of its own. A sort gives each boundary value its own range, which needs no
sorting. A window partition is sorted to disk and read through cursors.

On 100 million lines, four nodes with 512 MiB heaps, and four cores in all:

| Query | Time | CPU | Most spill space |
|---|---|---|---|
| `lag` by product | 44 and 52 s | 167 and 175 s | 778 MiB |
| Lines joined to lines on two columns | 41 to 51 s | 143 to 169 s | 947 MiB |
| Full join, with 25 million build rows of one key | 19 s | 60 s | 589 MiB |
| `max` from the current row to the end of one partition of 20 million rows | 16 s | 26 s | 350 MiB |

The full join equals a colocated query for the same totals, and the window equals NumPy's result. The first two were not compared with a reference at this size.
A cancellation during the window left no spill bytes after 1 s. With a node killed by `kill -9`, it returned the same answer and left no file.

| Change | Gain by itself |
|---|---|
| An exchange hash that differs from that of `HashIndex` | The full join: over 838 s of CPU before, and 60 s after |
| Compare integer keys with range boundaries in their arrays | Three skewed keys into 200 ranges, alternating: 81, 78 and 82 ns a row before, and 62, 63 and 66 after |

## Large results

| Option | Outcome |
|---|---|
| Read from the nodes as the client fetches | Not built. An idle cursor would hold leases and files on every node, and a lost node would fail a result that is already labelled exact. |
| Spool to a file on the coordinator | **Chosen.** A lost node costs a rerun, and cursors can scroll. The first row waits for the last, and the result must fit the coordinator's disk. |

`COPY` of 20 million sorted rows, 328 MB as CSV, took 28 s through a coordinator with a 1 GiB heap.

## Failures and wrong guesses

- **The full join first ran for over 838 s of CPU, and missed a deadline of four minutes.** With seed 0, `HashPartitioner` computed the same hash as `HashIndex`, and both use its high
  bits. The keys of one range therefore filled one part of the table. Unit tests had one range, and joins on two columns pack their key first, so neither showed it.
- Four fault tests depended on the speed and the block size of the old encoding; see [changed-fault-tests.md](changed-fault-tests.md).

## Remaining work, in order

1. Run 200 million lines with 1 GiB heaps, many exchanges at once, and a disk that is really full. Only the quota and a simulated volume are tested.
2. The join of lines spends 36% of its Java samples in `HashIndex.findBucket`, probably on cache misses. Try ranges that fit the cache. Compilation took 30% of the CPU of these runs.
3. Build the hash table of a broadcast or a replicated table once per node, not once per range, and reuse buffers between ranges: growing arrays are two thirds of all allocation.
4. Send the requests that open, renew and commit an exchange through the cell aggregators. The coordinator sends them to every node.
5. Spool a result that is large for its long values, and an unordered one without an exchange.
6. Spill the values of one group for percentiles, and make the quota a setting of the role. A coordinator has no spill metrics.
7. Remove the partial generations, which only the simulation uses, unless reruns of single ranges return.
