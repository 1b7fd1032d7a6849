# Admission: overload becomes sampling

This design was replaced by [the bucket scheduler](bucket-scheduler.md).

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

## Refusals on real machines

In a fault run on real machines, 21 of 3,354 queries were refused although partitions were available. The log shows
samples of exactly 50 partitions around each refusal, so the estimate had collapsed. `AdmissionFaultTest` reproduces
three causes on the released code (36 nodes, capacity 20 queries a second):

| Scenario | Released code | Cause |
|---|---|---|
| A coordinator resumes after 30 s to 55 queries | 3 queries' worth of partitions in all, of 27 possible | The pause counted as 30 s of busy nodes. |
| A total outage ends | A sample of 50 on an idle cluster | A small sample counted as 100% utilization, so its fixed latency read as a tiny capacity, which kept the samples small. |
| Nodes become 80 times slower | 18 of 55 queries under 1% | Refusal by estimate, and chunks that return all or nothing. |
| One slow node, `sample_percent = 1` | 4 of 40 under 1% | Only blocked partitions were replaced, not slow ones. |

Losing 50%, 95% or 99.45% of 2,000 nodes silently was already handled: the first queries include every available
partition within 1.0 s, or 0.63 s with the timeout of a first round. That is now a test.

A better estimator cannot be the fix, because some fault will always mislead it. The changes make an error cheap in
both directions:

- Nothing is refused on an estimate.
- Throughput is measured per node that has work, and multiplied by the nodes that are up. Pauses and silent nodes are not load.
- **A sample that returns early grows**, by extrapolating its own time, at most eightfold per step. This is the third
  option of the first table, but paid only when the estimate was wrong. The stopping time depends on the included
  partitions, as in online aggregation; each increment is still chosen before it runs. The first version grew only
  when the queue was empty, and left 3 of a burst of 8 at 50 partitions, because they finished before the queue drained.
- A sample that is short of 1% at half time gets partitions of other nodes.
- A round that is short of 1% at its own deadline continues, since a refusal needs no time for a final plan. An
  independent history check found refusals after 1.1 s of 3 s.

## The first fix collapsed under overload

Commit 8c61314 passed every simulation, and `bench overload` then failed almost every query. 16 nodes and 3
coordinators on 4 shared cores, one run each, clients that retry twice:

| Version | 300 in 2 s: failed | 10 times capacity: failed | Other users beside a heavy one: failed | Cores busy after the load |
|---|---:|---:|---:|---:|
| 8c61314 | 308 of 317 | 1,403 of 1,412 | 13 of 40 | 3.7 |
| With the three changes below, and time slices | 2 of 317 | 129 of 1,764 | 0 of 53 | 0.2 |

The old refusal had been the only bound on concurrency. Three feedback loops were then free, and they were fixed
together, so their gains are not separate:

1. Under overload every small sample is late at half time, and each was extended uniformly over all nodes, which
   costs the fixed part of a whole query. The extension now uses two to four nodes, and none while the queue is congested.
2. Block sizes came from wall time per partition. Starved nodes looked expensive, so blocks shrank, samples touched
   more nodes and the fixed cost rose. Nodes now report CPU time, and a block may be a node's whole share.
3. Polls queued in the aggregators' sockets for over 10 s. Timeouts are relative, so each was executed on arrival
   as if it were new. The number of running queries is now limited to those that finished in the last 0.6 s. This is a
   count of real completions, and its floor of 16 is above anything that the peak rate can reach.

On those 4 cores the second row is still late for most queries. The floor of one query is about 10 ms in the
coordinator's session (a flat profile: bounds 28%, planning 17%, parsing 8%, fragment optimization 8%, much of it
waiting for C2) plus 10 ms on nodes and event loops. At 145 a second that is 3 of the 4 cores before the clients and the JIT.

## Sampling below capacity

On 250 real nodes at half of their capacity, 4.5% of the queries were sampled, behind the three queries with 100,000
groups. Partitions that an aggregator was merging counted as work on the nodes. In simulation, with one query in
twelve being heavy:

| Light queries that were inexact, of 1,584 | Heavy in merging | Heavy in execution, 60% load |
|---|---:|---:|
| Before | 17 | 40 |
| Reports name finished partitions | 0 | 36 |
| Also no sampling below 90% utilization with at most 8 waiting | 0 | 28 |
| The same at 95%, without remembering a long queue | 0 | 8 |

The last row admitted the tail of a real overload whole, and failed two overload tests; a rule of 85% and 4 waiting failed one.
The remaining 28 arrive while three heavy queries overlap, which is a real overload of a few seconds. Most of the gain is from the first change.

## A burst on cold nodes

A coordinator that resumed on real machines still refused 6 queries. With 16 cold nodes on 4 cores and 45 queries
waiting in its sockets, 19 were refused; on warm nodes none. The pause was not the cause. The first three queries
suggested a capacity of about 17 a second, because partly idle nodes that share cores look faster than they are. Sixteen
queries were then admitted at 42% each, took twice as long as planned, and left no time for the smallest samples behind them.

The capacity is now at most 1.5 times the rate of recent completions, as in TCP's slow start. And a round that has 1% ends at
three quarters of its timeout while others wait for the running limit. (Ending at the planned 60% cut 15 planned samples short in an
ordinary simulated overload.) With both, the same scenario refused none.

## A query that is too heavy for its deadline

Its cost is unknown, so it was started whole and cut off. With small partitions a node's only chunk then returned
nothing, and the query was refused. Options:

| Option | Objection |
|---|---|
| Run a small pilot first | Every query pays a round trip. |
| At half time, start a second small sample as insurance | It competes with the first for the same cores. |
| **Stop starting partitions in time** | Chosen. |

Whether a partition starts depends only on the partitions before it, so the started ones are a fair sample, provided
that they all finish. A chunk returns its finished prefix after 250 ms, and the rest is split in two for two workers.
No partition starts unless the fastest time per partition so far fits before the deadline, less a sixteenth of the
timeout for delivery. A tenth was tried first, and included 992 of 1,120 possible partitions where a sixteenth includes over 1,000.
On 16 real nodes, a join of each line with 5,000 products went from 0 partitions (3,000 cut off) to 556 with none cut off.

A first rule scaled an earlier chunk's time up by its partition count. A one-partition hedge is mostly fixed cost, so
that would have kept a later failover of 250 partitions from ever starting.

## At 200 nodes

`bench overload`, one run of each commit on an otherwise idle machine with 32 cores. The released servers were driven by the new
benchmark, with `--cluster`. Their run also waited longer for the host's CPUs (130 s against 6 s, of over 4,000), and the commits differ in much besides admission.

| | Released (7d1c222) | 6bbe442 |
|---|---:|---:|
| Saturated throughput, queries a second | 21.6 | 24.4 |
| Burst of 317: late; failed after two retries | 214; 7 | 0; 0 |
| 10 times the throughput: late; failed | 2,439; 599 of 3,272 | 1; 0 of 3,682 |
| Its mean sample; executions per partition | 1.7%; 1.069 | 7.8%; 1.008 |
| Last inexact arrival after it | 8.0 s, the end of the measurement | 0.2 s |
| Beside a heavy user, the others: mean sample; late | 83.1%; 0 of 89 | 66.3%; 3 of 96 |
| The heavy user: mean sample; late | 9.9%; 6 of 307 | 14.1%; 15 of 337 |

A mean sample of 7.8% at ten times the throughput is 78% of the ideal 10%; the rest is each query's fixed cost.

Fairness became worse; the next section has the cause.

## One heavy user looked like no overload

75 nodes with 1,500 partitions on 12 busy cores reproduced it: the others got 52.8%, with 12 of 69 late. A temporary
log of every admission decision in that run showed:

| Observation | Count |
|---|---:|
| Heavy attempts that ran whole because the nodes counted as unsaturated | 57 of 351 |
| Of those, overdue and admitted while over 95% of the nodes had work | 38 |
| The largest backlog at such an admission, at the estimated capacity | 15.7 s |
| Attempts that ended with under 1% of the partitions, heavy; light (the clients retried 48; 8) | 47; 7 |
| Light attempts that waited until they were overdue | 28 of 77 |
| Light attempts that met the running limit | 1 of 77 |

The cause was the rule of "Sampling below capacity". One user at 8 queries a second per coordinator, each waiting at most
0.75 s, keeps about 6 in the queue, under the threshold of 8. Mean utilization has a time constant of 8 s, so it is under
90% long after the load starts. Overdue queries bypass the window, and the rule ran each of them whole: nothing
bounded the backlog. The existing test sends 10 a second to one coordinator for 40 s, and passed.

Options, in simulation (3, 5 and 7 heavy queries a second for 15 s, each 20 times the cost of a light one; capacity 20):

| Change | Others' mean sample | Their mean latency, ms | Heavy answers that lost a planned partition, of 218 |
|---|---|---|---:|
| None | 87%, 94%, 99% | 901, 788, 703 | 64 |
| A: an overdue query marks the nodes as saturated | 100%, 94%, 100% | 507, 608, 528 | 36 |
| B: run whole only while fewer than 3 queries occupy the nodes | 99%, 100%, 99% | 652, 558, 665 | 46 |
| C: another user's work counts for at most half of the window | 100%, 100%, 100% | 569, 454, 444 | 99 |
| **A and C** (68b12d4) | 100%, 100%, 100% | 301, 271, 367 | 37 |

B adds nothing to A and C. The test is `heavyUserWithShortQueueNeitherSamplesNorDelaysOthers`. With 200 nodes on an idle
machine, two alternating runs of each commit (`--scenarios BURST,SUSTAINED,FAIRNESS`):

| | 908204c | 68b12d4 |
|---|---|---|
| The others: mean sample | 60.3%, 70.4% | 85.6%, 85.2% |
| The others: late | 3 of 91, 2 of 92 | 0 of 93, 0 of 95 |
| The heavy user: mean sample | 12.6%, 17.2% | 23.0%, 24.8% |
| The heavy user: retries | 44, 30 | 0, 0 |
| 10 times the throughput: late | 27 of 3,286, 2 of 3,329 | 2 of 3,408, 26 of 3,637 |
| Burst: executions per partition | 1.049, 1.042 | 1.027, 1.068 |

The heavy user gains too, since less of its work is cut off. The last two rows vary between runs of either commit, and
their late queries are not diagnosed.

**C has shown its gain only in simulation.** Later runs on the 75 nodes, then warm, did not reproduce the failure. The
others got 93.4%, 100% and 99.5% without a change, 100% twice with A, and 94.0%, 96.2% and 99.7% with A and C, which also had the only
late query, a heavy one. Other work moved the throughput between 22 and 40 a second, so these runs cannot rank the versions.
A alone was not run on 200 nodes.

The others still get 85% and wait 1.5 to 1.9 s at the median, against 0.08 s without the heavy user. A likely reason, not
tested: where 200 nodes share 32 cores, the operating system divides the CPU among threads, so a node's own priorities
do not protect the light queries.

## Limits

- Two large partitions of one node start together. If the node can finish only one in time, both are cut off.
- Fairness is per coordinator.
- Nodes run queries at the priority of their event loop. On an oversubscribed machine, heavy queries can make an
  aggregator look silent. A lower priority for the workers was not tried.
