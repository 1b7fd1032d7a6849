# Bursts, surges and saturation

## Problem
With [waves](waves.md), a burst of 1,000 queries on 2,000 nodes had 71% refused, and a surge was 40% useful ([the runs](waves-at-scale.md)). A refusal did not say what the query had waited for.

The first guess was the network, or new TLS connections. The query logs contradicted it: the five coordinators had answered 0, 26, 45, 95 and 121 of about 200 queries each, from the same nodes.
So the limit was in the coordinators, although their machines were mostly idle. The suspect was the one thread of the event loop. In the next run it was up to 89% busy and 0.6 s late.
The `timeline` of the query log now records each wave and that delay.

## Changes for many nodes
| Cause, from reading the code | Change |
|---|---|
| A first wave drew 20 to 30 random nodes, and so polled about 20 aggregators. | It draws blocks from four cells. One cell would be cheaper, but one slow aggregator would then refuse the query. |
| A late round over replicated tables pinged all 2,000 nodes. Only estimates run such rounds, so overload caused them. | It has 16 candidates, and all nodes only if those fail. With 16 alone, the test with one live node of 200 failed. |
| Waves that waited for the network held the 32 slots, and asked for exactly the minimum. | Only waves on the coordinator hold those slots, and over 400 nodes keep the margin. |
| Five windows of 12 were 2.4 s of work for the cluster. | On over 400 nodes the window starts at 4, and follows the latency. |
| An overloaded node preempted a task after one of its two partitions, and started old tasks just before their deadlines. | A short task is not interrupted, and an overdue one goes last. |
| A round waited 2/3 of its time for a few blocked partitions. | It waits 1/4. |

These were measured only together, at 1b811b1b, in one run on other machines than before. That build also reports [fewer partitions as cut off](../docs/internals/dispatch.md#the-deadline).

| 2,000 nodes | 06706072 | 1b811b1b |
|---|---|---|
| Peak: exact; p50 / p99 | 79%; 375 / 2,142 ms | 92%; 222 / 934 ms |
| Surge: useful; refused | 40%; 7 | 97.7%; 0 |
| Burst: refused | 706 of 993 | 5 of 966, 10 of 1,036 |

The timelines of those 15 refusals show first waves that waited for a slow cell: either in a first round that already had its minimum, or without asking another cell.
So a first wave now ends with the minimum after a quarter of its round, and otherwise asks further cells. With one such request, 2 of 300 simulated queries were still refused; it now repeats.
A limit on the pings to each peer was rejected, because it delayed a failover in seed 383 of `DispatchSimulationTest`. A saturated coordinator omits the pings to a whole cell instead.

## Slow nodes
In `TailLatencyTest`, 3 of 40 nodes cannot keep up with 28 queries a second, and the hedge budget covers too few of their partitions. An aggregator now prefers the other replicas while such a node has a backlog.

| The node is avoided for | Complete answers of 582 | Mean latency |
|---|--:|--:|
| No time | 442 | 1,329 ms |
| 50 ms after the backlog was last seen | 582 | 519 ms |
| 250 ms | 552 | 876 ms |
| 1 s | 436 | 1,275 ms |

A longer time moves the backlog to the other replicas. A later change left one incomplete answer, so of two backlogs the longer is now avoided. Executions per partition stayed at 1.01.

## Long scans
The guess that waves waste the slice's cores was wrong. On 2 nodes with 4 partitions of 18 million lines and 6 cores, the exact share at saturation equals that of 095798ba.
Both builds need about 90 s of load to finish compiling, and cost up to twice as much until then.

Past saturation there was a priority inversion. Scans that had their useful share waited on the nodes for spare cores, and filled the window. Queries that need all data never started.
The window now counts a long scan by its useful share. The table has the exact and the useful answers of one run each, with the same arrivals, on a shared machine. Useful is judged on the returned rows.

| Queries a second | Queries | 095798ba | fdd19ca1 | 66d470fa |
|--:|--:|--:|--:|--:|
| 9 | 231 | 186, 212 | 188, 219 | 202, 230 |
| 12 | 304 | 166, 252 | 133, 253 | 191, 292 |
| 30 | 448 | 30, 190 | 8, 210 | 46, 290 |

The last column also has engine changes; the CPU time per query differed by at most 10%.

## Shared cores
With 16 nodes, 3 coordinators, 4,000 partitions and 10 million lines on 8 cores, the capacity is about 10 exact answers a second. Above it, the cluster collapsed.
A node gives first waves precedence, but the kernel does not, so last waves that could not finish starved the aggregators. With heaps of 512 MiB, one node ran out of memory outside a query.
Lower thread priorities for workers were not tried, since other processes on the machine would then starve them.

The table has the refusals of single runs on a shared machine, with heaps of 1 GiB. A build shared the cores during part of the first row.

| Build | 30 a second | 80 a second | Burst of 300 |
|---|--:|--:|--:|
| 66d470fa | 218 of 421 | 843 of 931, with 512 MiB | 160 |
| Slow first waves halve the window, dc893dea | 0 of 421, 1 of 360 | 889 of 931 | 0 |
| Also at most 8 active first waves at the smallest window, and no aggregator for one node | 21 of 286, after a restart | 101 of 931 | 2 |
| The final policy, 0d0c7a72, while other work took about one of the cores | 32 of 333 | 28 of 931 | 110, 21 |

At 80 a second only first waves ran, and still collapsed: a wave stopped counting after 1 s, so hundreds were open, each with its polls, ticks and pings.
The limit of 8 left simulated nodes idle, and failed three cases of `OverloadTest`. The limit now follows the mean time of first waves.
The final run also had 18 late answers in those four phases, by up to about 0.1 s, and was exact again right after them. In its first 12 s after the load of the data, it refused 31 of 46 queries.
The runs were not alternated, so it is unknown whether the last two rows are worse than the second at 30 a second and in a burst, or only had less CPU.
Making all first waves due at once at the smallest window showed no gain above the noise, and was dropped.

## What is left, in order
1. Alternate dc893dea with 0d0c7a72 on idle cores. A query under overload costs about 90 ms of CPU on that cluster, so 80 a second is at its limit. Results with many groups repeat the first wave's round.
2. Cold processes need about 100 s of CPU in all before they are fast, and refuse queries meanwhile. These runs had no AOT cache.
3. A coordinator's event loop is one thread. A simulated burst shows no single hot method: passes, reports and drawing samples take 38%, 28% and 8%.
4. Bound the tasks that a node starts by its heap, since their first buffers are not charged.
5. In the peak scenario, three quarters of the partitions arrive within about 60 ms. The rest of the median is the wait for the slowest nodes.
6. Delete `BackupSample`, which only a requested sample uses now, and the other items of [waves.md](waves.md#what-is-left-in-order).
