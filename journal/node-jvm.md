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

C1 was used only where nodes outnumber cores; [a later change](#which-code-gets-c2) gives their row loops to C2.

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

It was [adopted later](continuous-integration.md), for the coordinator's gain.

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

## Ten nodes to a small machine

The 2,000-node run puts ten nodes on 2 vCPUs, each with 500,000 lines. `bin/cohash node` started with the JVM's
defaults there, so it now asks `JvmOptions`, as the local cluster does. That costs a 0.1 s JVM per start, and keeps
the options in one class.

Every comparison below ran its variants as different nodes of one cluster, under the same queries at the same time.
The machine was saturated by other work, so only figures in one table compare. CPU is per node and query of the
pricing mix.

### Which code gets C2

With 20,000 lines a node, C2 never pays. With 500,000 it does, but only for the loops over rows.

| Compiler, 500,000 lines | Execution, ms | Start-up CPU, s | Compilation under load, s |
|---|---:|---:|---:|
| C1 only | 12.5 | 3.9 | 0.4 |
| Default tiers | 7.8 | 6.9 | 9.5 in 1,440 queries, and not finished |
| Default tiers and the Vector API | 5.7 | 6.5 | 15.8 |
| A directives file that allows C2 only in `engine` and `storage` | 8.4 | 4.7 | 7.8 |
| Ten times higher C2 thresholds | 8.1 | 6.1 | 4.8 |

The first guess, a directives file, saved little. An excluded method still waits in profiled C1 code until it is hot
enough to be refused, and the engine's own set-up code is as costly to compile as its loops. What worked was to
make waiting free. HotSpot can turn C1's profiling off while keeping its counters, and can trigger C2 by loop
iterations alone. A second cluster, on a later build with 100,000 products, after 650 queries:

| Compiler, 500,000 lines | Execution, ms | All CPU since start, s |
|---|---:|---:|
| C1 only | 16.6 | 16.6 |
| Directives file with low thresholds, so that excluded methods leave profiled code early | 9.6 | 27.0 |
| C2 by loop iterations only | 12.4 | 18.8 |
| That, without call and type profiles | 12.7 | 16.5 |
| **That, without branch profiles too** | 11.6 | 15.7 |
| That, with the Vector API | 48.8 | 36.1 |

The Vector API fails, probably because its callees never reach C2. Thresholds five times lower gave 10.5 against 11.5 ms, and
cost 1 s more. With 20,000 lines the chosen options execute as fast as C1 alone (4.1 ms), and compile for 1.7 s longer
over 860 queries: that is their price in the 200-node scenario. The shipped thresholds are twice those measured here,
to lower that price. Without gain: larger C1 inlining limits (2%, for 10 MiB), smaller C2 inlining limits, a smaller
code alignment, and turning off compressed pointers, compact headers or Netty's buffer checks (all within 3%).

### A young generation that grows

An idle node touches its whole young generation during start-up, and a busy one wants a large one.

| Young generation, 500,000 lines | Idle, MiB resident / proportional | GC per query, ms |
|---|---:|---:|
| 8 MiB | 113 / 91 | 5.0, until a full collection happens to enlarge it |
| 32 MiB, as before | 133 / 111 | 0.56 |
| 32 MiB, tenuring threshold 1 | 133 / 111 | 0.51 |
| 128 MiB | 191 / 168 | 0.14 |
| Parallel collector with one thread, adaptive | 139 / 116 | 0.19 |
| **8 MiB, enlarged by the first full collection** | 113 / 91 | 0.14 |

The serial collector resizes the young generation only in a full collection, to a share of the old one. A high
`MinHeapFreeRatio` makes that share about 70 MiB. Left alone, the first full collection comes when the old generation is full,
so `YoungGenerationResizer` requests it when the heap first grows. G1 can do all this by itself, but its idle
node took 133 MiB, and a busy one 4% more CPU.

Smaller gains on the idle node: returning free native memory every 30 s, 3 MiB; not reflecting on the other
subcommands, 1 MiB and 0.4 s. Not adopted: one malloc arena (2 MiB; an environment variable), no huge pages (4 MiB, for 6%
more CPU), and a fixed address for the JDK's class archive (3 MiB; it gives up address randomization).

### The AOT cache, again

The earlier trial saw no memory gain because the JVM relocates the archive, which dirties every page. With
`-XX:ArchiveRelocationMode=0` it is shared:

| Idle node, 32 MiB young generation | Start-up CPU, s | MiB resident / proportional |
|---|---:|---:|
| No cache | 3.4 | 138 / 116 |
| Cache | 3.0 | 141 / 116 |
| Cache at a fixed address | 2.8 | 141 / 102 |

It still is not adopted. Half of start-up is C1 compiling, which JDK 25's cache does not hold, and its 20 MiB of
writable metadata is dirtied anyway. The gain of 0.6 s and 14 MiB needs a training cluster after every build.
