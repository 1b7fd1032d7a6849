# Admission: overload becomes sampling

## Problem

Under overload the partitions that finish before the deadline are a biased sample. The sample must be chosen
before execution, but the cost of an ad hoc query is unknown, and so is the capacity of an idle cluster.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Size the sample on arrival from measured throughput | Throughput below saturation is only a lower bound, so a few concurrent clients would be sampled needlessly. |
| React to queueing delay on the nodes | At 150 arrivals a second and a capacity of 20, almost 4 s of work is admitted before the delay reaches 0.5 s. |
| Send the permutation in slices until time runs out | Needs no cost model, but each slice pays the whole fan-out. |
| **Hold queries briefly, and size each sample when it leaves the queue** | Chosen: by then the backlog is known and the nodes are saturated, so the throughput is real. |

About 0.4 s of work is kept on the nodes. The work that fits until 60% of a query's timeout is divided among
the waiting users with max-min fairness, weighted by each user's recent worker time per partition. Coordinators
do not communicate: each measures the throughput that it gets.

## In simulation (`OverloadTest`, 16 nodes, before samples were drawn by node)

| Load | Mean sample | Answers that lost a planned partition | Slowest |
|---|---|---|---|
| 339 queries in 2 s from 300 users, capacity 10/s | 11.1% | 0 | 1.84 s |
| 100/s for 20 s, capacity 10/s | 10.7% | 0 of 2,026 | 1.76 s |
| 20/s for 30 s, capacity 2/s | 10.5% | 0 of 602 | 2.27 s |
| One user at 10 times capacity; three light users | 8.8%; 100% | 4 of 403; 0 | |
| 70% of capacity | 100% | 0 | |

## What the simulation missed

**A slow node looked like saturation.** Throughput was completed work over the time with any work outstanding.
On real machines one restarting machine kept every query slightly outstanding, so the estimate fell to the
arrival rate, and samples shrank to 50 partitions on an almost idle cluster. Time is now weighted by the
largest unfinished share of any query (`oneSlowNodeDoesNotShrinkSamples`).

**Sampling saved almost nothing.** The simulated cost was proportional to the partitions. On real nodes with
small partitions most of it is fixed: decoding and compiling the fragment, building lookups, two messages. A
uniform sample of 50 partitions still reaches 15 of 16 nodes. At 150 queries a second on 8 cores:

| Version | Refused | Executions per partition | GC, cores |
|---|---|---|---|
| Uniform samples; lookups kept 200 to 700 ms for hedges | 95.9% | 1.195 | 0.64 |
| Samples drawn in blocks by node; lookups released at once; earlier refusal | 0.7% | 1.005 | 0.13 |

The three changes were measured only together, and the first run shared its cores with other work. Placement
is independent of the data, so a block of one node's partitions is as valid a sample as the survivors of a
node failure. Coverage was 99.6%. `cohash.sample_percent` still draws uniformly.

Blocks of a fifth of a node made 9 of 602 simulated heavy queries miss planned partitions, because 200 ms blocks
collide on nodes. A block is now limited to 60 ms of measured worker time.

In the second run the coordinators' sessions, which plan and estimate, used 2.4 cores and the nodes 1.6. Admission
does not control that cost, so it is the next limit.

**A sample could exceed its size.** A stalled partition was replaced but still awaited, and both could arrive.
The sample now always has exactly its planned size.

## Limits

A single query that is too heavy for its deadline is not sampled, because its cost is unknown; it is cut off.
Fairness is per coordinator.
