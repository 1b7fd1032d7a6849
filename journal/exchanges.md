# Hash and range exchanges

The manual is [docs/joins.md](../docs/joins.md#exchanges). [spilling.md](spilling.md) has the encoding, the consumers and large results.

## Problem

A join, window or sort off the hierarchy passed through one coordinator's heap. With 1 GiB heaps these failed with 54000 at 20 million lines, and on
2,000 nodes a join with 2 million prices missed its deadline. The [range merge](range-merge.md) redistributes only finished groups, from memory.

Redistributing rows is harder here than in a system that fails a query with its node. Producers are hedged, and some never finish. The set of
counted buckets is therefore known only after the rows have been sent, and every consumer must use exactly that set.

## Options for planning and execution

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who decides which writers count | A tracker of units beside the query tree | The tree itself. A receipt is a row of an ordinary result, so hedging and failover needed no change. |
| Estimates across an exchange | Rows carry their sampling unit. That needs a further exchange by unit and group for the moments, and a `lag` has no useful estimate anyway. | An exchange counts every bucket. The usual plan remains for samples and missing partitions. |
| Plan nodes | A repartitioning node, which the bounds, the types and the property deriver would all have to learn | None. The distributor gathers both inputs of a costly join, and a second pass moves the operators above large gathers to the nodes. Split keys, NULL keys and ties needed no new code. |
| When to plan | Once, from estimates, which have no distinct counts and assume uniform keys | Stage by stage. A pilot counts the inputs, and a sample gives range counts, boundaries and heavy keys. |
| A heavy join key | A salt from a hash of the row, which does not divide equal rows | Its probe rows stay in place and its matches are broadcast, at the cost of a second scan |
| A heavy or only window partition | Spill it on one node | A range exchange. Ranks and running aggregates add the totals of other ranges, and offsets and frames borrow their edge rows. |

## Options for the streams

Figures marked "computed" are for 2,000 nodes in 50 cells and 10 million rows. Those options were not built.

| Question | Option | Numbers | Outcome |
|---|---|---|---|
| Topology | All to all | Simulated on 400 nodes as one cell: 399 peers, 1,249 messages, 244 kB sent and 19.9 MB reserved per node | Rejected |
| | Two hops | The same nodes in 20 cells: 38 peers, 101 messages, 75 kB and 2.1 MB. Large inputs cross the network twice. | **Chosen** |
| Relay | Forwards a block per range unopened | Computed: 2.6 rows under about 200 bytes of column headers, so 800 kB per node | Rejected at first; [slices](spilling.md) later made it cheap |
| | Decodes, merges and encodes | 101 kB per node | Built, then replaced |
| Hedges | Hold the output until the commit | Every row is stored twice, and nothing moves during the scan | Rejected |
| | Send every consumer the committed set | Computed: 4,000 writers of 8 bytes to each of 2,000 nodes, 64 MB | Rejected |
| | Commit by cell, and forward only rejected tags | 8 kB to each node | **Chosen** |
| Recovery | Producers retain their output and replay it | Saves the scan, but writes every row to disk in every query, and the lost node's own output needs a rerun anyway | Rejected |
| | Rerun only the lost ranges | A lost node costs the 50 of 2,000 ranges that it relays, and a second scan of all counted units. Every stage must be deterministic, and a chained exchange needs all its input ranges anyway. | Built in `ac97fc8c` (`ExchangeTracker`), then removed |
| | Rerun all exchanges | The same second scan. A join of 4 to 5 s took 6.1 to 9.4 s with a node paused or killed in the middle. | **Chosen** |
| Flow control | Receivers long-poll | Computed: 88 streams with a 100 ms poll cost 1,760 messages a second per node, even without rows | Rejected |
| | Credit from the pool, on demand | Writers could fill the pool that their relay needs, which deadlocks | Rejected |
| | Fixed credit, reserved on opening | An idle stream sends nothing. Affordable only because two hops bound the streams. | **Chosen** |
| Spill cleanup | Named files, deleted at the next start | A node that stays down keeps the disk full | Only as a backstop |
| | Unlink on opening | `du` does not see the files, so `SpillStore.getUsedBytes` must become a metric | **Chosen** |

## Measurements

### Queries

20 million retail lines and 6 million prices in 64 partitions; four nodes and a coordinator with 1 GiB heaps, all on 4 cores of a shared machine (load average 40 to 50 on 32 cores).
Commit `b47f42d5`, three warm runs, CPU time of all processes. Every answer equals DuckDB's, whose CPU time is from one earlier, cold run on the same cores.

| Query | Seconds | CPU seconds | DuckDB CPU |
|---|---|---|--:|
| Sales joined to prices | 1.5, 1.7, 1.4 | 5.8, 6.4, 5.4 | 3.4 |
| Lines joined to lines | 2.5, 2.2, 1.8 | 9.6, 8.4, 6.8 | 4.9 |
| Anti-join of lines with lines | 3.0, 2.6, 2.7 | 12.0, 10.0, 10.8 | 9.1 |
| A join with a third of the rows on one key | 3.3, 2.6, 2.8 | 9.9, 6.7, 7.9 | 3.6 |
| `lag` by product | 2.6, 2.5, 4.2 | 10.2, 9.4, 16.8 | 7.2 |
| `lag` by brand | 5.9, 3.9, 7.4 | 23.0, 15.0, 29.5 | 9.3 |
| `lag` with a third of the rows on one key | 2.8, 2.5, 2.6 | 11.0, 9.1, 10.1 | 9.2 |
| `ntile` over all lines | 2.8, 1.5, 1.8 | 11.2, 5.7, 7.1 | 5.0 |
| Rank and running sum over all lines | 2.7, 2.0, 2.1 | 10.5, 7.4, 8.4 | 15.8 |
| A grouping with about a group per line | 1.9, 1.5, 1.8 | 7.7, 5.5, 7.1 | 3.3 |
| `EXCEPT` of lines and lines | 3.0, 2.5, 3.3 | 11.9, 9.4, 13.0 | 8.5 |

The join of lines costs about 200 ns per input row, including scans and the join, so it is far from a memory roofline. Broadcasting the prices took 4.4 to 7.9 s in earlier builds, and once failed for memory.

`lag` by product over 5 million lines ran alternately through `WindowShuffle` and through the exchange: 7.8, 5.5 and 6.1 CPU seconds against 5.8, 5.8 and 5.9. Commit `c68fafe0` therefore deleted that class.

### 100 million lines

Four nodes and a coordinator with 1 GiB heaps, 16 partitions and two split customers, on 4 cores of a shared machine. Each query ran once, and every answer equals DuckDB's, which had the same
cores and 6 GB. The joins equate `order_id + 1` and the line number. 200 million lines did not fit on the available disk. The queries of the table above were not kept, so the two are no scaling series.

| Query | Seconds | DuckDB 1.5.1 |
|---|--:|--:|
| Lines joined to lines | 7.5 | 5.5 |
| Anti-join of lines with lines | 7.1 | 27.4 |
| `lag` by product | 10.7 | 7.5 |
| `lag` by brand | 16.9 | 9.4 |
| `ntile` over all lines | 6.7 | 4.6 |

At the default deadline, all five returned bounds from their first waves. [tpc-ds.md](tpc-ds.md) has the TPC-DS queries.

### Plans of the pricing mix

`PricingPlanTest` scales the statistics of the retail tables, and lists the queries of the 59 that the estimates send to an exchange. A pilot may still cancel that.

| Statistics | `best_effort` before | `exact` before | Either mode now |
|---|--:|--:|--:|
| 4 nodes, a billion lines, two split customers | 4 | 12 | 2 |
| The same without split customers | 0 | 6 | 0 |
| 2,000 nodes, 10 million lines, two split customers | 3 | 5 | 2 |
| The same without split customers | 0 | 1 | 0 |

The suspected cause, a distinct count of the distribution key, was one of four:

| The estimate ignored that | Queries |
|---|---|
| A partition counts its own customers | `category_buyers`, `buyers_by_category`, `monthly_buyers`, `cohort_retention` |
| `customer_id IN (1, 2)` or `IS NULL` leaves three groups | `high_spenders`, `top_customers`, `promotion_share_bands`, `returning_share`, `cohort_retention` |
| The query tree packs 32 integers into a row | `products_by_store` |
| `row_number() = 1` leaves a row per group and bucket | `first_order_channel` |

`days_between_orders` and `repurchase_price_ratio` remain. Their `lag` needs every row of the split customers, and the exchange replaced `WindowShuffle` for that.

On the slice at peak load, `repurchase_price_ratio` is never useful. With 095798ba it was exact in none of 12 runs either. In exact mode it takes 2.0 to 3.4 s there, of which the split customers take
1.0 to 1.6 s. A sample does not help: with all their rows and 62 to 80% of the other buckets, the upper bound was 31 to 45% above the estimate, because an unseen customer may have any price ratio.
Giving the exchange three quarters of the time instead of half changed nothing on 100 million lines (three alternated rounds, deadlines of 1.1 to 2.5 s), where it usually needs less than half. That was not tried under load.

### Traffic

These figures precede [slices](spilling.md).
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

### Commands and connections on 2,000 nodes

On 2,000 real nodes, the join with 5.4 million prices took 4.7 s, of which its three stages took 2.6 s. Three changes followed.

- An aggregator forwards each command to its cell. The coordinator repeats it directly to a node that does not confirm it, so an aggregator that is cut off blames no other node.
- Consecutive ranges share relays, and successive shuffles have the same consumers, spread over the hosts.
- A light exchange does not wait for the first wave. If a broadcast would exceed 2 billion row copies, it does not wait for every partition to answer a pilot either.

| One simulated exchange into 200 ranges, with its scan | Peers of the coordinator | Pairs of processes | Messages |
|---|--:|--:|--:|
| Before | 2000 | 50375 | 199626 |
| With the first two changes | 200 | 12638 | 60400 |

The scans of a join's two inputs now run concurrently, and are committed together. On 60 nodes in two cells, all on 4 cores of a shared machine, the join of 2 million lines
with 1.1 million prices took a median of 2.17, 1.83 and 1.53 s with successive scans, and alternately 1.86, 1.58 and 1.07 s with concurrent ones. The nodes kept
compiling throughout, which explains much of each difference. Opening and committing took 20 to 100 ms each. The first run on cold nodes took 20 s, and lost three nodes for their silence.

With all four changes (1b811b1b), the join on 2,000 real nodes took 1.75, 0.84 and 0.91 s in exact mode, and then was exact in 0.89, 1.14 and 0.76 s with default settings. That is one
series on other machines, not alternated, and the changes were not timed separately there. The run of 1.14 s waited 105 ms for the key sample, 746 ms for opening and scanning, 123 ms for the commits and 83 ms for the ranges.
The first run meets the target of 2 s. Repeated ones miss the 0.5 s that assumes a cached broadcast.

### Faults

`ExchangeSimulationTest` covers the streams. `ShuffleSimulationTest` sends a row per bucket through the production query tree and two chained exchanges, on up to 90 nodes, with kills,
pauses, restarts, cuts, and lost, duplicate and late messages. It runs 60 seeds, and a run of 600 passed. `exchange_loses_node.py` does the same with SQL on processes.

## Failures and wrong guesses

- A restarted producer returned receipts although every relay refused its streams. The answer stayed right, but all ranges ran again. A writer now fails if most
  of its relays lack rows, so that the other replica is used.
- Seed 575 failed a query with XX000: a closing stream completed its futures before it emptied its queue, and a waiting commit ran in between.
- The messages above 176 per node looked like retries of blocks that overtake the opening request. Delaying such blocks by 2 ms changed 222.0 to 221.7, and was
  removed. The likely cause is that each of a node's two writers flushes the first hop.
- Array hashes started from the length, so `{}` and `{-1}` collided.
- A range request had no timeout, so one lost message stalled the query. The first seed with message loss found it.
- After two nodes with common partitions had restarted in turn, a query reran until its deadline, apparently at their old ports. A rerun now takes the current addresses. No test covers that.
- A shuffle omitted nodes by id, so a restarted node that the heartbeat summaries still listed kept the dead holder of its other replicas from being omitted.
  Nodes that are silent now come first, and addresses no longer wait for a heartbeat. In one rolling restart of four processes under two sessions, the reruns fell from 34 to 4; before, they twice continued for a second.
  A first measurement of 3 s was wrong: it killed the next node before the previous one had started.
- Exchanges that missed a deadline of 3 s starved the first wave, so three of five queries were refused that the usual plan answers with bounds. The first wave now runs first.
  That has a price: its two rounds take about a second here, after which the join with prices, once exact in 2.2 s, is approximate.
- The rounds after a shuffle had to be exact, which cost a large scan its estimate because of a small branch of split keys.
- The retry after a size error shared the revoked memory account of the first attempt. It also tried to exchange the 10 billion values of a cross join, until an estimate bounded it.
- A limit on the values of a broadcast ignored the width of text, and exhausted a coordinator.

## Remaining work, in order

1. **Make the first wave cheap for large joins.** For 100 million lines joined to lines it takes 1.3 s, and without a selective equality it misses the deadline (`one_partition_outlasts_deadline`). A light exchange assumes a tenth of a core per node, and should consider the load too.
2. **Estimates across an exchange,** for a join whose build input is complete. Today a late shuffle gives only the first wave's bounds.
3. Add an exchange to the warm-up of a node, and merge the counting pilot with the key sample. Start the scans that follow an exchange beside it.
4. **The scattered and cached broadcast, and filters on join keys.** Neither is started. A broadcast into ranges is also sent and indexed once per range.
5. **Delete the range merge.** It still runs `best_effort` groupings, because its group sample has no replacement, and exact ones of under 3.2 million groups. `SplitRowSampler` likewise remains as the estimate of a window over split keys.
6. Close an exchange after its last consumer, and do not hedge a producer that only waits for credit: a fifth of the producers were hedged on saturated cores.
7. Divide the remaining heavy keys: `FULL JOIN`, build inputs, percentiles, equal rows and the peers of a rank. `lag` by brand sorts by text, and takes twice as long as by product.
8. Calibrate the cost of 2.5 broadcast rows per exchanged row, which is a guess. Count every bucket before the choice if the pilot is near the threshold.
9. Run 200 million lines, TPC-DS at scale factor 10, and Trino on the same cores.
10. Store temporary tables on the nodes.
