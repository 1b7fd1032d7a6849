# Hash and range exchanges

**State.** The data plane exists: `storage.spill`, `engine.partition` and `dispatch.exchange`. No query uses it yet, and it has not run in
separate processes. The [remaining steps](#remaining-steps) connect it.

## Problem

A join, window or sort off the hierarchy passes through one coordinator's heap. With 1 GiB heaps these fail with 54000 at 20 million lines, and on
2,000 nodes a join with 2 million prices misses its deadline. The [range merge](range-merge.md) redistributes only finished groups, from memory, and
discards all ranges when one holder is lost.

Redistributing rows is harder here than in a system that fails a query with its node. Producers are hedged, and some never finish. The set of
counted buckets is therefore known only after the rows have been sent, and every consumer must use exactly that set.

## Design

A *generation* delivers some ranges on a fixed set of nodes.

| Step | Call | What happens |
|---|---|---|
| Start | `ExchangeTracker.startGeneration` | Assigns the ranges without a result to live nodes. |
| Open | `ExchangeService.openGeneration` | Each node reserves the memory of all its streams, under a lease. |
| Write | `Partitioner.findRanges`, `ExchangeWriter.writeRows` | Rows get a unit id and a writer tag. They go to the *relay*, the node of the writer's cell with the consumer's index, which merges the cell's rows and forwards them. Consumers keep blocks encoded, in memory or in a spill file. |
| Finish | `ExchangeWriter.finishWriter`, `ExchangeTracker.acceptReceipt` | Once the relays have its rows, a writer returns a *receipt*: its buckets, and a row count per relay. |
| Commit | `ExchangeTracker.commitGeneration`, `NodeExchange.commitWriters` | Each relay compares its cell's accepted receipts with what it received. If they agree, it ends its streams with the tags of all other writers. |
| Consume | `NodeExchange.getRanges`, `RangeRows.readBatches`, `ExchangeTracker.acceptResult` | A range is readable once the stream of every cell has ended. Reading skips the rejected tags. |

Nothing is repaired inside a generation. A fault leaves ranges without a result, and the next generation produces the same units for only those.
If it commits other units, because a partition has lost all replicas, the tracker discards the earlier results. It does so on every rerun of an
exchange that is not deterministic.

Each stream has the credit for one block, which the response returns. A node reserves `3 * cellSize + 2 * relayedRanges + cellCount * consumedRanges`
blocks when it opens a generation: 270 blocks on 2,000 nodes, or 5.1 MB with 16 KiB blocks and object overhead. Only a row that exceeds a block needs more.

## Options

Figures marked "computed" are for 2,000 nodes in 50 cells and 10 million rows. Those options were not built.

| Question | Option | Numbers | Outcome |
|---|---|---|---|
| Topology | All to all | Simulated on 400 nodes as one cell: 399 peers, 1,249 messages, 244 kB sent and 19.9 MB reserved per node | Rejected |
| | Two hops | The same nodes in 20 cells: 38 peers, 101 messages, 75 kB and 2.1 MB. Large inputs cross the network twice. | **Chosen** |
| Relay | Forwards a block per range unopened | Computed: 2.6 rows under about 200 bytes of column headers, so 800 kB per node | Rejected; better for large inputs on few nodes (step B4) |
| | Decodes, merges and encodes | 101 kB per node | **Chosen** |
| Hedges | Hold the output until the commit | Every row is stored twice, and nothing moves during the scan | Rejected |
| | Send every consumer the committed set | Computed: 4,000 writers of 8 bytes to each of 2,000 nodes, 64 MB | Rejected |
| | Commit by cell, and forward only rejected tags | 8 kB to each node | **Chosen** |
| Recovery | Producers retain their output and replay it | Saves the scan, but writes every row to disk in every query, and the lost node's own output needs a rerun anyway | Rejected |
| | A new generation | A lost node costs the 50 of 2,000 ranges that it relays, **and a second scan of all counted units** | **Chosen** |
| Flow control | Receivers long-poll | Computed: 88 streams with a 100 ms poll cost 1,760 messages a second per node, even without rows | Rejected |
| | Credit from the pool, on demand | Writers could fill the pool that their relay needs, which deadlocks | Rejected |
| | Fixed credit, reserved on opening | An idle stream sends nothing. Affordable only because two hops bound the streams. | **Chosen** |
| Spill cleanup | Named files, deleted at the next start | A node that stays down keeps the disk full | Only as a backstop |
| | Unlink on opening | `du` does not see the files, so `SpillStore.getUsedBytes` must become a metric | **Chosen** |

## Measurements

### Traffic

From `ExchangeSimulationTest.trafficOfALargeClusterIsNearTheRoofline`, whose `cohash.exchange.*` properties select the size. Figures are means per node
of what it sends, frame headers and responses included. The roofline is one message per peer, and the 38 bits of a row on each hop that leaves the node.

| Nodes | Ranges | Rows per node | Block | Peers | Messages (roofline) | Bytes (roofline) | Most reserved |
|---|---|---|---|---|---|---|---|
| 2,000 | 2,000 | 1,024 | 16 KiB | 88 | 222 (88) | 51 kB (9.5) | 5.1 MB |
| 2,000 | 2,000 | 5,120 | 16 KiB | 88 | 223 (88) | 101 kB (48) | 5.1 MB |
| 2,000 | 200 | 5,120 | 16 KiB | up to 88 | 162 (44) | 88 kB (48) | 3.5 MB |
| 100 | 100 | 256,000 | 64 KiB | 18 | 709 (18) | 2,466 kB (2,189) | 5.0 MB |

Large inputs reach 89% of the roofline in bytes. Small ones pay about 300 bytes per block for headers. Opening and committing are not included: each is 8 kB
to every node of 2,000. The simulated network has latency but no bandwidth, so it says nothing about elapsed time.

| Change, on the second row | Messages | Bytes |
|---|---|---|
| First version | 323 | 435 kB |
| Pack blocks from 4 rows; `toPackedBytes` starts at 256 | 321 | 116 kB |
| Concatenate small slices, whose object overhead filled the blocks | 223 | 101 kB |

### CPU

CPU time of three warm runs, on three cores of a machine with a load average near 100. Treat them as rough.

| Step, in ns per row | bigint | Text of 16 bytes | Alternative |
|---|---|---|---|
| `HashPartitioner` | 1.0 to 1.3 | 10.5 to 11.0 | `RowHash`: 2.2 to 3.3, and 73 to 82 |
| `RangePartitioner`, 2,000 ranges | 14 to 20 | 20 to 36 | `Arrays.binarySearch` per bigint: 73 to 74 |
| `RowPartitioner`, one column into 40 | 2.8 to 3.5 | 16 to 26 | |

A spill file takes 2.0 GB per CPU second in 64 KiB blocks, and returns 4.0 to 4.5, through the page cache.

**The whole path is far from its roofline.** `LoopbackExchangeTest` moved 17 million rows of two bigints through two hops, sockets and spill files, in 1 MiB blocks.
It took 175 to 205 ns of CPU per row, and 304 to 305 with an added column of empty text. Hashing once and scattering two columns twice would take about 14 ns.
A profile is flat: bit packing 16%, selector wake-ups 9%, text interning about 10%, array growth 6%. Three of the five columns on the first hop are tags, which
are scattered, concatenated and packed like data. Step B4 addresses this.

### Faults

The random scenario runs up to 20 nodes in unequal cells. It kills, restarts, pauses and cuts off nodes, loses, duplicates and delays messages, and hedges and
abandons writers. Every completed range is compared with the rows and unit ids of the committed writers. Buffered bytes must stay within the reservation and the
writers' chunks, and memory and disk must be free at the end. The test runs 150 seeds. A run of 10,000 passed, of which 5,687 reran ranges and 9,667 spilled.
On 2,000 nodes, one killed, one paused and one restarted node cost a rerun of exactly 150 ranges.

Seven mechanisms were removed one at a time, and each removal fails a test: duplicate detection, the sequence gap check, both incarnation checks, the row counts, the
rejected tags and the relay's back pressure. The 150 seeds miss the gap check, so `IncompleteRangeTest` forces such orders.

## Failures and wrong guesses

- A restarted producer returned receipts although every relay refused its streams. The answer stayed right, but all ranges ran again. A writer now fails if most
  of its relays lack rows, so that the other replica is used.
- Seed 575 failed a query with XX000: a closing stream completed its futures before it emptied its queue, and a waiting commit ran in between.
- The messages above 176 per node looked like retries of blocks that overtake the opening request. Delaying such blocks by 2 ms changed 222.0 to 221.7, and was
  removed. The likely cause is that each of a node's two writers flushes the first hop.
- Array hashes started from the length, so `{}` and `{-1}` collided.

## Remaining steps

A and B can proceed side by side. A owns `planner`, `execution`, `estimation` and `dispatch.coordinator`. B owns `engine`, `node`, `dispatch.node` and `dispatch.exchange`.

**First, together:** commit the shared records. These are a plan node that repartitions its input, by hash keys or by sort keys and boundaries; a leaf that reads a range; and
the additions to `Task` and `PartialResult` for the four requests that `SimulatedNode` has. `SimulatedExchange.runGeneration` is the reference for their order.

| Step | Work | Done when |
|---|---|---|
| A1. Planner | `HashExchange` and `RangeExchange` in `common.stage`, found by `StagePlanner.findExchanges`. A hash distribution in `PropertyDeriver`, so that operators on one key share an exchange. Groupings and `DISTINCT` first, then windows, joins, set operations and sorts. | Plan tests |
| A2. `ExchangeRunner` | After the waves are merged. Opening travels with the producer's fragment, receipts are its partial result, and the commit travels with the consumer's fragment, all through the cell aggregators. Choose the range count and block size from the estimated bytes. | `DispatchSimulationTest` covers an exchange, and `lag` by product runs on real processes |
| A3. Estimates | Group by the unit id for moments if the other input is complete; otherwise only bounds. A first wave lists only its own nodes in `Generation.cells`. | Coverage across an exchange |
| A4. Skew | Partial aggregation below the exchange. For a join, spread a heavy key's probe rows by a hash of the whole row, and copy its build rows to those ranges. For sorts and `ntile`, append a tie-breaking key, and add the row counts of earlier ranges. One sample gives both the heavy keys and the boundaries. `writeRows` takes any range per row, so the streams do not change. | A key with a third of the rows loads no node twice the mean |
| A5. Deletion | `WindowShuffle` and `SplitRowSampler`; then `RangeDispatch`, `RangeClient`, `RangeResponder`, `RangeRequest`, `MergeLayout`, `RangePushdown`, `RangePlan`, `RangeKeys`, `HeldGroupSource`, `SplitBatches` and `HashRange`. `GroupSampler` and the group sample need a replacement first. Removing messages needs a new protocol version. | Their queries are as fast, and the scenarios of `RangeMergeSimulationTest` have moved |
| B1. Node | Start `ExchangeService` and a `SpillStore`; add the role's quota, the disk reserve and metrics. Run `workExecutor` as steps of `CoreScheduler`, and let a writer that waits for credit release its core. | Spill files go after a cancel and a `kill -9` |
| B2. Operators | A sink over `ExchangeWriter`, a source over `RangeRows`, and a scan of exactly the buckets of an `ExchangeUnit`. | A two-stage plan in one process equals the one-stage plan |
| B3. Spilling operators | Joins, groupings and windows subdivide a range with another hash seed; sorts merge runs. Add the pool's [flag for spillable accounts](memory-accounts.md). | 200 million lines with 1 GiB heaps |
| B4. Speed | In the expected order of gain: store a block unopened where the relay is the consumer, as in every cluster of one cell; carry tags as runs outside the columns; scatter straight into the open block; allow two blocks in flight; flush once per task. | Timed beside Trino, on an idle machine |

The scattered and cached broadcast, temporary tables on the nodes and streamed results follow these.

### Constraints on those steps

- **Determinism is the planner's promise.** Pass `isDeterministic = false` for a volatile function, a `LIMIT` without a total order, or a floating-point aggregate that decides a
  key or a filter. Boundaries, heavy keys and broadcast inputs must be equal in all generations. Otherwise a rerun loses or repeats rows, and nothing detects it.
- **Both inputs of a join need the same routes.** `ExchangeTracker` handles one input, and derives the rotation from its id. It needs a set of units per input, and one
  `Generation` layout for all of them.
- **Chained exchanges are not designed.** A producer that reads a range has no buckets, and its rows have many unit ids, while `writeRows` takes one.
- **A writer counts whole.** One that stops inside a bucket is abandoned with all its earlier buckets, so finish writers before the round ends.
- **Only the runner detects a dead relay.** A consumer has no timer. Rerun the ranges of a node that is down, and those that `commitWriters` returns.
- **A paused node stalls writers** for `streamTimeoutMillis`, once their blocks are full. Derive that from the deadline. If most of a cell is lost, its remaining writers fail
  with 08006; start another generation instead of committing, if time remains.
- **A cell that lacks a node** has one relay with twice the ranges and about 50 more peers.
- **Opening fails with 54000** if the pool lacks the reservation at that moment. It should wait in admission instead.
- **Charged bytes are estimates.** They omit a builder's spare capacity and the encoded copy of a block, and have not been compared with the heap.
- **`InboundBudget` counts a block until its response.** Past its limit it pauses a connection that both hops share, which could time out streams. Test many concurrent exchanges.
- The two tests on 2,000 nodes took 28 and 30 s on the loaded machine. Check them against the time limit of CI.
