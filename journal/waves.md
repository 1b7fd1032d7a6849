# One queue, and each query in waves

The first attempt is the commits `86fed9bd^..2b3e7ee9`; 473adf38 replaced it. It builds on [stages](stages.md).

## Problem
P3 rested on three controllers that did not know of each other: `AdmissionController` shrank samples, `OverloadDetector` with `PlanThreads` added or shed executions, and `PilotRun` added another.
`PlanThreads` slept on real threads, so the simulation never ran the code that decided about the deadline. At three times the capacity, under 5% of the answers were exact, and in a burst busy nodes were reported as down.

## Design
`dispatch.wave.ScheduledQuery` is the state machine of a query, and `WaveScheduler` the coordinator's queue, both on the injected event loop. `execution.QueryWaves` runs what they start. [dispatch.md](../docs/internals/dispatch.md#waves) has the policy on one page.

- The *first wave* reads 1.5% of the partitions, drawn from few nodes, with capped groups. Nodes run it first, by deadline. It starts only when the query's age or the backlog requires it, so a query that is exact in time computes no estimate.
- The *last wave* reads everything, or the share that the first wave predicts to be useful. A window bounds the active ones, and the least useful share goes first.
- The best finished answer is kept, and returned before the deadline. Any size error is answered by the first wave, which closes `oversized_result_is_refused`.
- Past a guaranteed burst and rate, a query is refused at once if more queries wait than were recently answered.

| Choice | Reason |
|---|---|
| The last wave extends the first wave's sample (`SamplePrefix`), unless that wave's intervals chose its size | Independent samples cost 1.12 to 1.14 executions per included partition at ten times the capacity. Reuse alone left up to 1.16, since first waves started beside sampled last waves. Running the first wave before those meets the test's limit of 1.05. A wave that decides the size gets weight zero, because the estimator cannot give it weight one; it then costs 1.5% of the data. |
| 1.5%, not several times the minimum | It tolerates one slow node of three or four. Larger first waves were not tried. |
| Admission counts answers | An [earlier design](admission.md) refused on an estimate of the capacity, which faults misled. |

## Measurements of the first attempt
6 nodes, 3 coordinators, 400 partitions and 2 million retail lines, on 5 cores **that other work shared** (load average 50 to 115 on 32 cores). Open loop, three alternating runs of each version, before last waves could be stopped.
The noise is as large as most differences, and the changes were not measured separately.

| Load | | 095798ba | Waves |
|---|---|---|---|
| 20 a second, near saturation; 300 queries | Exact | 300, 232, 290 | 205, 213, 300 |
| 60 a second; 600 queries, none refused or late | Exact | 22, 13, 28 | 69, 101, 94 |
| | Median latency | 0.7 s | 2.25 s |
| Burst of 300 | Refused | 29, 125, 43 | 75, 0, 151 |
| | Late | 0, 0, 0 | 0, 0, 13 |
| Burst of 1,000 | Refused | 972, 967, 855 | 768, 718, 839 |
| | Late | 840, 748, 634 | 209, 143, 374 |
| | Slowest | 6.0, 6.4, 5.1 s | 3.2, 3.2, 3.5 s |
| Bursts with a refusal that names `down` partitions | | 5 of 6 | 0 of 6 |

So a lasting overload has four times the exact answers, but the others wait longer, for a last wave that never starts. Near saturation waves may be worse.
Bursts gain little: a first wave with its planning still costs about 43 ms of CPU (24 on coordinators, 19 on nodes), as the smallest sample did. A burst of 1,000 on 8 cores allows 20.

Answers under overload were compared with exact ones: five query shapes on 2 million skewed orders, at 120 a second and in two bursts of 300, once with 400 small partitions and once with 16 bucketed ones.
No exact answer was wrong, no absent group was unflagged, and no answer was late. The lowest coverage of a shape and wave was 95.4%. At 120 a second, 27% and 38% were useful.
A count above a broadcast average always had bounds and no estimate. Both last waves and first waves were among the answers; partitions of over 16 million rows were not run.

In `WaveSimulationTest`, with 200 nodes and 12 seeds, P1 and the deadline hold, a burst of 1,000 is answered, and past the guaranteed burst each query is answered or refused at once.
At three times the capacity, two of those seeds complete 87 and 88% of it, where the test requires 90% of its two default seeds. The burst also passes with 2,000 nodes. With 10,000 it did not finish in 150 s.

## What failed
| Attempt | Result |
|---|---|
| Start every query without a first wave on all data | Under overload these filled the window, and many measured queries got no last wave. The mean useful share of the current overload now stands in. |
| A first wave at 1/4 of the timeout, even beside a running last wave | Its merges cut heavy queries to 95% of the partitions, below capacity. It now starts at 1/2. |
| Twice as many first waves on the nodes | Worse: 342 answers instead of over 600 in `smallestSamplesBeyondCapacityStillCompleteAtCapacity`. |
| Start the last wave if the first is slow, and replace late partitions | Under load both add work. In a burst of 180, about 30 were refused. Both now wait until the nodes are not saturated. |
| A plain token bucket | 120 answered queries a second emptied it, and up to 184 of a following burst of 300 were refused. A query that fits the backlog now takes no stored token; only a unit test has checked that. |
| Never stop a started wave | The first 12 queries of a burst keep their cores. They now stop, which has not sufficed. |

## Why a burst of 300 was refused
`burst_misses_deadline.py` passed 2 runs of 4. A trace of each wave's start, rounds and end, and a profile, showed the cause: optional last waves ran while hundreds of queries had no answer.
They were stopped only if their query had no answer, was under a quarter of its timeout old, and a fixed cost model predicted a backlog of half the timeout. A burst that took a second to arrive often missed one of these.
Their intervals over 30,000 groups then took 301 of the coordinator's profile samples, against 204 for all first waves, and one first wave waited 1.6 s on the nodes. JIT compilers took another 40% of the cores.

Now any active optional last wave stops while 36 first waves wait. The script has passed 3 runs of 3 since. The earlier guesses, a too high cap and first waves that stop counting as active, needed no change.

## Further changes
10 nodes, 1 coordinator, 2,500 partitions, 2.5 million retail lines and the pricing mix with varied literals, open loop. The client shared the 5 cores, and other work shared the machine (load average 25 to 180 on 32 cores).
The runs were not alternated, so only large differences count.

| Change | Result |
|---|---|
| Behind a backlog, a first wave reads 1% from one node; planning takes turns | Refusals in a warm burst of 300: 127 to 202 before, at load 25 to 50; 80 and 143 after, at load 150 and with the next two experiments; 0, 10 and 0 at load 30 to 50. Neither change was measured alone, and the nodes' fixed cost fell meanwhile. |
| The nodes' C1-only options on the coordinator (rejected) | C2 fell from 12 to 2 ms a query, but the waves rose from 22 to 33 ms. |
| Intervals instead of hard bounds for capped groups (rejected) | Hardly fewer answers without an estimate: 30%, against 25 to 28%. |
| The same single node for a requested sample of 1.25% (rejected) | `OverloadTest` had refusals in a burst of 180. |
| All last waves start with the newest query (rejected) | `WaveSimulationTest` reached its 90 useful answers, from 86 and 89, but old small samples starved. The cutoff now moves with the useful share, which passes both. |
| First waves start at once while three last waves are slow | In the first 9 s after a restart, at 6 a second: 45 of 47 refused before, 23 of 51 and 35 of 48 after. The load differed, so this gain is uncertain. |

Against 6394cc81 on that cluster, with one run of it and two of 09f07e32, which also has other changes:

| Load | 6394cc81 | 09f07e32 |
|---|---|---|
| 5 a second: exact | 48 of 48 | 57 of 57, 39 of 39 |
| 15 a second: exact or useful; median latency | 46 of 133; 1.5 s | 79 of 158, 48 of 130; 2.3 s |
| 50 a second, two phases: refused | 36 of 1,076 | 2 of 978, 2 of 1,022 |
| The same: exact or useful; without an estimate | 2%; 20% | 9%, 5%; 28%, 30% |
| Burst of 300: refused; late | 198; 66 | 0, 10, 0; none |
| 500 a second for 8 s, one run | Not run | Of 3,928: 2,263 refused at once (median 35 ms), 935 near the deadline, 75 late by up to 0.09 s. All exact 2 s later. |

Useful is judged on the returned rows here. The intervals of 354 and 92 overload answers covered 97% and 99% of the true values. In the first set, `cohort_retention` had 51%, but that comparison omitted one of its two group keys.

**Cold clusters have probably regressed.** Right after the data was loaded, 6394cc81 refused 4 of 47 queries at 6 a second, and then 0 of 171 at 20. Waves refused 23 of 47 and 15 of 48 at 5 a second, before the last change above.
After a restart, which was not run on 6394cc81, 09f07e32 refused 111 of 154 at 20 a second. The old design started its smallest sample earlier, and stopped plans when that was slow.

## The minimum deadline
Parsing and planning take time that grows with the statement, and a deadline can be a millisecond. So for any system, some query is not planned by its deadline, and an answer needs at least its column types.
P3 therefore [requires](../docs/guarantees.md#gaps) a deadline above the planning time. This does not show that 180 tables cannot be planned in 50 ms.

A catalog query on a cold, starved coordinator was once refused in CI, because its planning outlasted 3 s. c10b12a9 then let planning continue until it had used 2 s of CPU time.
That broke P3: with 40% of a core, `constant_folding_hangs` got its error after 5.0 s. It was reverted, and CI [no longer starves its tests](continuous-integration.md#failures-under-load).

## What is left, in order
1. Cold processes. In the first 10 s after all of them start on shared cores, most queries are refused even at 6 a second. The coordinator's event loop then runs up to a second late, and starved nodes look silent, which frees their slots in the window. The window should start small and grow with finished waves.
2. The first wave's cost, about 45 ms for the mix against a target of 20. `TotalBounds.sumLargestContributions` is about a fifth of the coordinator's part. A `GroupFilter` that leaves too few groups repeats its round, up to twice. Drawing the sample visits every partition.
3. About 30% of the first answers have bounds but no estimate. Aggregates over groups, distinct counts and selective filters lack support in 1% of this data.
4. Useful answers fall under overload, since first waves take the cores. A last wave that aggregates estimated groups also spends 300 to 500 ms on replicates, which the window does not count.
5. Admission accepts a burst of 1,200 on any machine, so on a small one the excess is refused at the deadline and not at once. Parsing and binding precede it.
6. Keep the answer encoded, and write it by a timer; the session thread still encodes it. Return it early if the last wave has no chance to start.
7. Delete `BackupSample`, and move the shares of `RoundBudget`, the waits of `GatherRunner` and the reruns of `ErrorTarget` into the state machine. Reuse the buckets of a first wave on bucketed partitions, and measure the full-depth slice.
8. `sampled_self_join_outlasts_deadline`: each exchange of its large plan traverses the whole plan again, in `CombinedEstimates` (a third of the time), `BroadcastLimit`, `RangeKeys`, `WindowShuffle` and `SmoothFunction`. Compute those once per query. Then the other open scripts.
9. `checks local` with the options that docs/guarantees.md lists as failing; the whole simulation at 10,000 nodes; 2,000 real nodes.
