# 200 JVMs on one machine, and the first query

## Problem

The first peak run with 200 node processes on 32 cores gave 3% useful answers. Per-thread CPU times showed why:
C2 used 9.5 of the 16.8 cores that the cluster got, and query execution 2.6. Every JVM compiles the same code,
and with 20,000 lines per node it never earns that back. The machine ran other work during all runs here, so
CPU times are more reliable than rates.

| Change (cumulative; 200 nodes, 4 million lines) | Useful | CPU per query |
|---|---|---|
| Default tiered compilation, Vector API | 3.2% | 3.39 s, with 14% of the partitions included |
| C1 only, scalar kernels, warm-up before registration | 66.4% | 2.34 s |
| The three options below, and a quieter machine | 99.9% | 1.94 s |
| Lookups released at once, earlier reports; a longer run | 100% | 1.64 s |

C1 is used only where nodes outnumber cores. A node with a machine of its own keeps C2.

## Options, each by itself

Four 40-node clusters ran at the same time, once.

| Options | Cores in steady state | GC | CPU per query |
|---|---|---|---|
| `-Xms32m` | 3.08 | 0.14 | 703 ms |
| 32 MiB young generation, `SurvivorRatio=4` | 2.94 | 0.06 | 699 ms |
| That and transparent huge pages | 2.46 | 0.08 | 585 ms |
| That and `CompileThresholdScaling=0.2`, without huge pages | 2.24 | 0.06 | 544 ms |

With 1 MiB survivor spaces each query's state was promoted, and the serial collector expanded the old
generation instead of collecting it: 13 MiB of live data occupied 315 MiB. Much of the query path runs once per
query, so the default threshold of 200 calls left it interpreted for minutes.

The larger young generation raises an idle node from 99 to 133 MiB resident, which misses the goal of 100.
Trimming the native heap, a 24 MiB young generation or omitting huge pages each recovered 3 to 5 MiB.

The remaining profile is flat. The largest item is decoding the fragment with Jackson, at 21% of the query
thread.

## AOT cache: measured, not adopted

A cache from a training run cut start-up CPU per node from 3.9 to 2.9 s, and did not lower memory (113 against
110 MiB proportional). It needs a training cluster after each build. With `jdk.incubator.vector` in the module
graph, JDK 25 also disables the cache's class linking, so nodes with C2 would gain less.

## The first query

On 16 cold nodes, `count(*)` of a million lines reached 500 of 4,000 partitions by its deadline.

A node has no planner, and plans written by hand would drift from real ones. So it fetches the fragments and rows
of the coordinator's own warm-up, runs them on a private store through real sockets, and only then registers.
After that it receives one duplicate partition per query until it has run ten tasks, and is then preferred.

That loads the classes, but the first join query still failed. The cause was the Vector API, which allocates
every vector until C2 has compiled the loop:

| 16 nodes, 1 million lines | Queries 1 to 4, ms |
|---|---|
| 32 cores, C2, Vector API from the start | over 3,000, 663, 770, 596 |
| 32 cores, C2, scalar | 1,144, 458, 309, 345 |
| 4 cores, C1, scalar | 834, 341, 252, 225 |

Kernels now start scalar and switch later (`SimdTiering`).
