# One queue, and each query in waves

**This design is built in the commits `86fed9bd^..2b3e7ee9`, which are in the history but not in the tree.** Cherry-pick them to continue. It still fails one regression script; see [What is left](#what-is-left-in-order). It builds on [stages](stages.md).

## Problem
P3 rested on three controllers that did not know of each other: `AdmissionController` shrank samples, `OverloadDetector` with `PlanThreads` added or shed executions, and `PilotRun` added another.
`PlanThreads` slept on real threads, so the simulation never ran the code that decided about the deadline. At three times the capacity, under 5% of the answers were exact, and in a burst busy nodes were reported as down.

## Design
`dispatch.wave.ScheduledQuery` is the state machine of a query, and `WaveScheduler` the coordinator's queue, both on the injected event loop. `execution.QueryWaves` runs what they start. The branch's docs/dispatch.md has the policy on one page.

- The *first wave* reads 1.5% of the partitions, drawn from few nodes, with capped groups. Nodes run it first, by deadline. It starts only when the query's age or the backlog requires it, so a query that is exact in time computes no estimate.
- The *last wave* reads everything, or the share that the first wave predicts to be useful. A window bounds the active ones, and the least useful share goes first.
- The best finished answer is kept, and returned before the deadline. Any size error is answered by the first wave, which closes `oversized_result_is_refused`.
- Past a guaranteed burst and rate, a query is refused at once if more queries wait than were recently answered.

| Choice | Reason |
|---|---|
| The waves are independent samples, not a growing prefix | The first wave decides the last one's size, so merging it needs an estimator that gives its units weight one. Its capped result could often not be merged anyway. In simulation at ten times the capacity this costs 1.12 to 1.14 executions per included partition (with a first wave of 1.25%), against a target of 1.1. |
| 1.5%, not several times the minimum | It tolerates one slow node of three or four. Larger first waves were not tried. |
| Admission counts answers | An [earlier design](admission.md) refused on an estimate of the capacity, which faults misled. |

## Measurements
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

## What is left, in order
1. **`burst_misses_deadline.py` regressed.** On 5 shared cores, 095798ba passed 3 runs of 3. Waves passed 0 of 2, and 2 of 4 once last waves could be stopped; the failures refused 91 to 274 of 300. The cause is not known.
   Log each start and end of a wave. Using the lowest cap from 12 open queries on, and also stopping the last waves of answered queries, did not help. Two suspects remain: first waves that count as inactive after 1 s, and the whole last wave that follows a failed first wave.
2. Run the whole suite, `checks local` with the options that docs/guarantees.md lists as failing, and an independent test. Have the changed tests reviewed, which the branch lists in changed-fault-tests.md. Repeat the table on idle cores.
3. Bound the first wave's cost: closed-form bounds for every plan, a cap for text keys and for rows, and nodes of one cell. Put parsing and planning in the queue, and admission before them; they still run on one thread per session, which probably causes the late answers.
4. Keep the answer encoded, and write it from the I/O thread. The session thread still encodes it. Return it early if the last wave has no chance to start.
5. Measure the full-depth slice. The first wave replaces the pilot run there, but its capped groups predict that a large grouping needs all data.
6. Delete `BackupSample`, and move the shares of `RoundBudget`, the waits of `GatherRunner` and the reruns of `ErrorTarget` into the state machine. The policy itself still has about 20 constants.
7. Model bandwidth and fixed costs in the simulation, and make it fast enough for 10,000 nodes; its deadline check visits every open query after each event.
8. The other open scripts in `regressions/deadlines`, cold nodes, partition pruning and fixed costs; then 2,000 real nodes.
