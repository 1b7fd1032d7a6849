# The fixed cost of a node, and the slowest requests

## Problem

[fixed-costs.md](fixed-costs.md) left a flat profile. The target is 2 ms of CPU per node and query on nearly empty partitions.

All figures are from 16 nodes and one coordinator on 3 cores of a shared machine, with 40,000 lines. Four aggregates with up to two joins
ran in turn with varying literals, in `best_effort` mode. CPU is the scheduler's time of all threads but the JIT's, per node and query.
The mix is lighter than the pricing mix, so only figures on this page compare.

## Roofline

A node must wake, read a poll and write a report: three system calls. Its worker thread adds about five. The kernel has 5.4% of a
node's profile, or 0.17 ms, so messages and system calls allow about 0.2 ms. The rest is Java code that runs once per query:

| Share of a node that is no aggregator, 2 partitions, 6394cc81 | |
|---|---:|
| Event loop: TLS, codec, state machines | 36% |
| Compiling operators | 19% |
| Executing | 13% |
| Decoding the fragment | 8% |

## Two partitions per node

| Change | Gain | Evidence |
|---|---|---|
| Ask only a cover of the nodes (`NodeCovers`) | About 40% | The total below, less the other rows |
| C2 for `DirectMethodHandle.allocateInstance`, which C1 calls natively for each capturing lambda | 3.7% | Profiles of two nodes in one run: 6.2% and 2.5% |
| No morsel analysis for an aggregate without DISTINCT | Under 4% | Its share of the profile |
| No weak cache for a small fragment | 1.8% | The same |
| Cancel the scheduler's tick when it has no job | Under 1.5% | The same |

Alternating runs of 300 queries, after 1,200: 3.02, 2.98 and 3.04 ms before; 1.65, 1.59 and 1.67 ms after. With the JIT, 3.02 to 3.17 and 1.68 to 1.79 ms.

The cover gains what mirrored pairs would, without their placement. It doubles the scan of the nodes that it asks, so it applies only up to 100,000
rows per node, and does nothing for full-size partitions. Eight covers rotate, so that every node stays compiled and shares the load.

## 250 partitions per node

No cover omits more than one node here. Half of the time is per partition, mostly for the moments that only an estimate needs.
The variants ran as pairs of nodes in one cluster. The figures are for queries 700 to 1,050.

| JVM options | CPU, ms | All CPU since start, s |
|---|---|---|
| As before | 8.6, 9.4 | 17.1, 17.9 |
| C1 without counters, and so without C2 for row loops | 8.6, 8.0 | 16.0, 15.3 |
| Twice C1's inlining limits | 8.1, 7.5 | 18.3, 17.3 |
| C2 after 40,000 calls | 6.9, 7.3 | 17.8, 18.2 |
| That, with full profiles | 6.4, 6.1 | 21.6, 22.1 |

C2 after 100,000 calls was chosen. At 40,000, it added 4.5 ms of compilation to each of the first 350 queries, when a cluster is slowest.

Alternating runs of 150 queries, after only 600 and on a saturated machine: 12.1, 13.4 and 13.7 ms before; 10.8, 11.0 and 9.8 ms with all changes.
With the JIT, 12.6 to 14.1 and 10.8 to 12.8 ms.

## The slowest requests

| Cause | Change |
|---|---|
| With over a tenth of a cell silent, failover waited a third of the round, to spare saturated nodes | It starts once the responsive nodes have finished, since they are then not saturated. |
| The down timeout was a third of the round, however short that was | It is at least 600 ms, plus twice the node's slowest recent pong. |
| A restarted node got its whole load after 10 tasks | It offers 1% more of its replicas with each task. |
| Rounds over replicated tables went to a cell's first node, and were never hedged while it responded | A random node, and one hedge after an eighth of the round |

Four of the 16 nodes were paused at 10 queries a second, in three alternating trials. Every answer was exact. The slowest took 539, 482 and 761 ms before,
and 326, 500 and 317 ms after. The other three changes were checked only in simulation (`TailLatencyTest`).

The first ramp applied until a node had run 100 tasks. In a new cluster under overload, the first node to reach 100 then took load from all others, and
`OverloadTest` had 4 refusals. The ramp now ends at 50 tasks, and applies only if some member has 100.

## Remaining work, in order

1. 250 partitions per node miss the target by far. A round that is expected to be complete could skip the moments, and aggregate all its partitions as one unit.
2. An execution allocates about a megabyte of chunk buffers, whatever its row count.
3. An aggregator assigns replicas through boxed maps: 8% of its time with 4,000 partitions in a cell.
4. A silent node is first pinged after 100 ms. A round that usually takes 20 ms could do that sooner.
5. The AOT cache still needs `bin/create-aot-cache`, whose 49 s of CPU would slow a first start.
6. None of this has run on 2,000 nodes.
