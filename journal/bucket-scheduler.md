# Scheduling buckets on each node

This entry was written afterwards, from the code, javadoc and tests of commit 6556cce, and not by its author. The author's own
attempts and measurements were not recorded, so it cannot say which alternatives were built, how the constants were chosen, or what
each part gained alone. No test was run for it: the simulation figures are asserted limits, not results. The results on real
machines are in [full-depth-slice.md](full-depth-slice.md), and the manual is [docs/internals/dispatch.md](../docs/internals/dispatch.md).

## Problem
Commit bd0cb08 had been tuned on small partitions. There it worked: on 2,000 nodes, none of 1,715 queries in the peak scenario was late,
refused or wrong. On 4 nodes with 8 partitions of 126 million lines (8 vCPUs and 32 GiB a node, default options, 44 pricing queries
on a schema that it had not been tuned to, one run each) it did not:

| Load | Queries | Exact | Approximate | Failed or late |
|---|--:|--:|--:|--:|
| One at a time, 30 s deadline | 44 | 38 | 0 | 6 (54000) |
| 2,000 an hour | 117 | 109 | 1 | 7 |
| 20,000 an hour | 432 | 174 | 215 | 43 |
| 2,000 an hour, nodes pinned to 2 vCPUs | 89 | 55 | 22 | 12 |

A partition was the unit of scheduling and of sampling. One query held a core for seconds, a partition that was 90% scanned counted
for nothing, and a query that finished none was refused. Time and memory had no owner either: 15 fractions of the deadline were spread
over ten files, nothing added up the heap fractions, and a node's limit of heap / (cores + 4) gave a query less on more cores.

## Design
| Decision | Reason given in the code |
|---|---|
| A step is one bucket, in a random order per query. Only finished steps predict whether another starts. | A step's own data never decides whether it starts, so the unread ones are missing at random. |
| Every query reads 1/16 of the data before any is completed, for at most 250 ms of all cores. | Each gets an answer; the cap bounds the claim of a runaway query. |
| Completion goes by remaining time, times 8 for aggregates, with a bonus for age. | A sample answers an aggregate but not a listing. Similar queries complete in order of arrival, which is the same on every node. |
| Fair shares act only past 1 s of all cores. | Within that limit a query can use every core for long enough to finish. |
| Workers yield inside a step. | A bucket that never ends must not hold a core. |
| One worker is ended at a third of the round. | Only a result shows how long results take. |
| The scheduler neither blocks nor starts threads. | The simulation runs the production code. |
| Admission only counts queries, in a window of 12. | The work on the nodes is then constant, so by Little's law the samples shrink to what they complete. |
| Silence timeouts are capped by the query's timeout. | Late answers of resumed nodes looked like saturation, and the timeouts could then outlast a deadline. |

| Deleted | Replaced by |
|---|---|
| `TaskScheduler` | `CoreScheduler`, `TaskRegistry` |
| `ThroughputEstimator`, `UserCosts`, `ServingNodes`, and the growth of a sample that returns early ([admission.md](admission.md)) | Query counts in `AdmissionController`; fair shares on each node |
| Sample blocks sized from the estimated cost of a partition | Blocks of a quarter of the sample |
| `FinalPlanDeadline`, which let a final plan overrun by up to half of its timeout | The plan runs on its own thread, and the session returns at the deadline |
| Deadline fractions in each class; heap fractions for executions and partial results | `QueryBudget`, `RoundBudget`; `MemoryPool` |

The commit adds 3,462 lines and removes 1,602, tests included.

One later change was tried and reverted. Each sampling unit repeats the groups, and the moments of a large grouping exceeded the message
limit, so dc22d2c used few units for it. That made groupings of 100,000 rows slower, and did not bring those of a million inside the deadline (1ef041f).

## What the simulations assert
`FullDepthSimulationTest` has 4 nodes with 8 cores and two bucketed partitions each, and a 3 s deadline. Costs are core-seconds per node.

| Scenario | Assertion |
|---|---|
| One query of cost 8 | Exact within 1.15 s, in 32 to 56 units |
| Cost 5 per core, on 2 and 8 cores, where 45% is possible | 37 to 45% of the buckets, over 30% of each partition, none cut off |
| Cost 40, with results of 2 MiB | 15 to 35%, within 1.8 s |
| One bucket never ends | Only its partition is cut off, with 64 to 127 buckets; all work stops within 30 ms |
| Cost 14, one node down | Every partition, and 70 to 99% of the buckets |
| One blocked replica, 5 queries a second for 40 s | All exact |
| 110% load, or 165% on the survivors of a failure; 1 and 300 users | Over 97% of the listings exact; over 80% of the aggregates, or 60% with the failure; every aggregate has 1/16 and none is cut off |
| 300 queries at once | Each has 1%, and the next is exact |
| Ten times the capacity | Each has 1/16 |
| 20 runaway queries of another user, or of the same user from 6 s earlier | All other queries exact |
| Cost 40 and a 60 s deadline, beside an overload of short queries | Exact within 14 s |
| The store drops the version between two rounds | The second round is complete |

`CoreSchedulerTest` has one node with 4 cores. Each bucket is read once, in an order that depends on the query, and no started bucket is
wasted at a round's end. A listing completes while a competing aggregate is sampled. Beside 8 runaway jobs, a light one finishes within
150 ms. A user with one job gets 1.8 to 2.2 cores beside a user with ten. An exact job runs until it is canceled, and a merge occupies
a core. With half of the pool reserved a job has one worker, and a job that fills the pool returns its sample while its neighbor completes.

`OverloadTest` has 16 nodes and 800 small partitions. At 10 to 15 times the capacity, queries include over 80% of what the capacity allows,
with at most 5% wasted executions. At 70% of the capacity nothing is sampled. Exact queries and smallest samples keep completing beyond
the capacity, and beside 3 to 7 heavy queries a second, other users stay exact with a mean latency under 450 ms.

The commit also adds `QueryBudgetTest`, `LocalAttemptTest`, `DisjointResultsTest` and `AdmissionFaultTest.repeatedMassPausesCauseNoRefusal`
(60 pauses of 3 to 296 of 300 nodes).

## Changes to existing tests
**Three assertions were loosened, and a fourth allows a small sample twice as many nodes.** The commit gives no reason for any of them. The explanations below are inferred.

| Test | Before | After | Effect |
|---|---|---|---|
| `OverloadTest.overloadShrinksPlannedSamples`, now `overloadShrinksSamples` | No query lacks a partition of its planned sample | Every query has 1% of the partitions, and none is cut off | **Looser:** any number may be `late`. The 1% is new. The limits on included share and wasted executions are unchanged. |
| `OverloadTest.heavyUserWithShortQueueNeitherSamplesNorDelaysOthers` | At most 15 heavy queries lack a planned partition | As above | **Looser** for `late`; stricter for cut-off partitions and the 1%. The limits for light users are unchanged. |
| `DispatchScenarioTest.aggregatorFailureRecomputesOnlyItsOwnPartitions` | All nodes together execute the partition count plus 250 | The other nodes execute exactly the partition count | **Looser:** the paused node's own count is no longer checked. The 300 ms limit is unchanged. |
| `OverloadTest.smallSampleOfCheapPartitionsUsesFewNodesAndCoversAllEvenly` | 8,000 samples of 20 partitions, each on 2 nodes | 4,000 samples of 40, each on 4 nodes | Follows the new block rule, by which a sample of 20 also takes 4 nodes. The mean and limits of the selection counts are unchanged. |
| `FinalPlanDeadlineTest`, 2 tests | The overrun of a final plan is limited | Deleted with its class | No overrun is allowed now. The commit adds no test of the session's return at the deadline. |
| `SimulatedQuery.checkExactlyOnce` | Each included partition occurs once | Each bucket occurs at most once, and the counts equal the units | The same check, by bucket |
| `DispatchSimulationTest`, recovery | The next query has every partition | It has every bucket | As strict |
| `DispatchSimulationTest`, lost partitions | No partition with a healthy replica is lost | Unchanged for the existing seeds. Half as many are added with buckets. | In the added seeds only, a fault over 1 s into a query, or damage up to 1 s earlier, reduces the check to one included partition. |

The first two follow from the design: nodes now shed steps that they have not started, which are reported as `late`, and only a cut-off
step can bias an answer. [changed-fault-tests.md](changed-fault-tests.md) reviews these changes, and has the assertions that were added for them.

`SimulatedBackend` was rewritten to run steps under the production scheduler, where it had divided the cores equally among executions.
The changes to `AdmissionFaultTest`'s existing tests, `LargeResultTest` and `PeakSimulationTest` only rename a field.
