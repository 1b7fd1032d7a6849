# A review of the fault tests that changed after `bd0cb08`

A fault test may be replaced only by one as strict. This review is by a model that wrote none of the changes. Where an assertion had been
removed, it was evaluated on the new system first.

## Overload: looser, and the old assertion fails

`6556cce` replaced "no query lacks a partition of its planned sample" by "every query has 1%, and no partition is cut off".

| Scenario of `OverloadTest` | Queries that lack a planned partition | Old limit | Partitions of 800: least / median |
|---|--:|--:|--:|
| Capacity 10/s, 150/s for 2 s; 300 users, and 1 | 51 and 54 of 332 | 0 | 39 / 57 |
| Capacity 10/s, 100/s for 8 s; 1 user, and 300 | 231 and 216 of 813 | 0 | 52 / 74 |
| Capacity 2/s, 20/s for 30 s | 593 of 605 | 0 | 39 / 79 |
| A heavy user at 3, 5 and 7 queries a second | 31 of 36, 67 of 70, 95 of 96 | 15 | 67 / 249, 56 / 117, 52 / 109 |

The old assertion cannot be restored, because it describes the deleted mechanism: the coordinator chose a sample that would finish. Now the
nodes stop by time. But it protected two things, which the replacement did not check:

| Property | Assertion now | Result |
|---|---|---|
| The sample is independent of the data | `inclusionUnderOverloadIsIndependentOfAPartitionsCost`: half of the partitions cost four times as much, and must be 48.5 to 51.5% of those included | 50.07% at twice the capacity, and 50.01% at 10 times |
| No query starves, which a mean share cannot show | Every query has a third of an equal share of the capacity, and the heavy user's have the first sample of 1/16. The limit had been 8 partitions, and is now 18 to 50. | Holds |

## The others

| Test | Change | Verdict |
|---|---|---|
| `aggregatorFailureRecomputesOnlyItsOwnPartitions` | The paused node's executions were no longer counted | Looser. The new simulation counts steps and not chunks, so that node has done about 120 of its 250 when it is paused. It is again limited to 250. |
| `smallSampleOfCheapPartitionsUsesFewNodesAndCoversAllEvenly` | Samples of 40 on 4 nodes instead of 20 on 2 | The larger sample hid a change of behavior: the old rule also gave 40 partitions 4 nodes, and the new one gives 4 to any sample. Both sizes now run. The smallest samples may pay twice the fixed cost, in exchange for not depending on one slow node. |
| `FinalPlanDeadlineTest` | Deleted with its class | Not replaced. `PlanThreadsTest` now has a plan that never checks for cancellation, and the new `FinalPlanDeadlineTest` an endless final plan on a cluster, which is refused and then stops. `QueryBudgetTest` puts the time of the refusal before the deadline. |
| `LostPartitionTest`, outdated copies of both replicas | Expects their rows to survive `DISCARD LOST PARTITIONS`, instead of none; ten times the rows, with a split key | Stricter |
| `BackupTest` | Loads the first rows in one batch instead of two | As strict. The test assumed that no compaction runs between two backups, which nothing promises. Its limits are unchanged, and its later backups still run under loads. |
| `SqlShellTest`, `WebConsoleTest` | Accept `x (low to high)` besides `x ± error`; expect `_percent_included` and grouped digits | As strict. The form depends on a random sample, and `IntervalFormatTest` fixes the rule that chooses it. |
| `IntervalCoverageTest`'s limit of 5% with one partition missing, now in `CoverageSweepTest` | A query whose true error exceeds 4.5% may have up to four times that error; coverage and the median ratio are checked too | Looser for two slopes, of which one cannot meet 5% with honest coverage; stricter for all other queries |

## What no test shows

A final plan that outlasted its time was refused at the deadline, although the query had its partitions. It now has [fallbacks](bugs/k2-final-plan-many-groups.md), which `FinalPlanDeadlineTest` requires.

## The width of a contrast

With [the fix for contrasts of estimated groups](correlated-errors.md), `CoverageSweepTest` lets `category_elasticity` have 8 times its true error, instead of 4. Another model reviewed that by reading: it is **looser** for that query's width, no coverage limit changed, and two coverage cases are new. Its author measured 6.2 times.

## Values without a sound estimate

With [types](estimate-types.md), such a value is NULL beside its bounds. These tests required a number there. No data, draw count or coverage limit changed. Another model reviewed the first version: a control now requires an estimate, and two deleted cases are back as checks of their bounds. It has not seen the row of `FinalPlanDeadlineTest`.

| Test | Change | Strictness |
|---|---|---|
| `rows_at_group_maximum_scaled`, `unmatched_rows_estimate_too_high` | Each value is within 20% of the truth, or NULL in an `uncertain` row whose bounds cover. Before, the mean of ten had to be within 20%, and a NULL raised a `TypeError`. | Stricter for a number; accepts NULL. Both still fail on the previous release. |
| `SmallestSampleTest` | Joins with a group sample, and distinct counts from one partition, must be NULL with covering bounds; the three expected failures are among them. Extremes, distinct aggregates and a count of sparse groups need bounds instead of an estimate. The scaled total is linear. | Their estimators were deleted. Distinct counts from seven partitions are new cases. |
| `CoverageSweepTest.estimatesRowsThatAreNoPlainSample`, `UnseenRowCoverageTest`, `WindowCoverageTest`, `HeldGroupsTest` | No estimate is required of first rows, of outer, anti and triple self-joins, or of a threshold on a running share of sampled groups. | Every query of `first_rows`, `self_joins` and `broadcast_joins` is now judged for bias, at 10% instead of 25%. |
| `ApproximateAnswerTest` | A wide maximum, an unscaled count of named keys and an unmet `FILTER` are NULL, with the same bounds. | As strict |
| `FinalPlanDeadlineTest`, `BroadcastLimitTest` | The count of a triple self-join, and of an outer join with a broadcast sample, is NULL in an `uncertain` row, and its lower bound must be positive. Before, any positive estimate passed. | As strict; the deadlines and the bounds' checks are unchanged. |
| `StageSchedulerTest` | The mock's size error has the hint of a real one. | As strict; a case for the limit of one value is new. |

## Tests of the automatic recovery that [witnesses](witnesses.md) replaced

The author of the change wrote the first table.

| Test | Change | Why it is as strict |
|---|---|---|
| `copied_log_omits_added_nodes.py` | The insertion may end with an `08007` that names `ACCEPT METADATA` | It required an acknowledgement that no rule can make safe. Acknowledged rows must still be in every exact answer, and the control must be acknowledged. |
| `DivergedLogTest`: the two restarts with half or all of the disks wiped | They assert that the log is not confirmed, and then recover with `acceptMetadata` | The recovery that they required is the bug of `rolled_back_disk_is_exact_after_wipe.py`. The final assertions remain. |
| `DivergedLogTest.logIsNotTrustedWithoutHalfOfTheNodesAndNeverOverwritesThem` | Only the case of the undetected copy remains | Every copy is now undetected. |
| `ZoneTest` | After the zone with two of four nodes is wiped and two coordinators restart, it asserts that there is no quorum, and runs `ACCEPT METADATA` | Its faults, workload and final assertions remain. |
| `ReplacedDirectoryTest`, `CopyDetectorTest` | Replaced by `WitnessTest` and `RestoredLogSimulationTest` | One node of two no longer confirms any log. Three of four now confirm a copy, which the simulation shows to be safe. |

Another model then reviewed every test of restores, acknowledgements, placement or Raft that changed after 095798ba. It read the diffs,
and compared the scripts' syntax trees. No seed, timeout or workload of an existing case was relaxed.

| Test | Verdict | Reason |
|---|---|---|
| `copied_log_omits_added_nodes.py` | **Looser** | It now passes through the `08007`, so its final check accepts both counts. It does not follow the hint. On five nodes, `ACCEPT METADATA`, an acknowledged batch and the same restore gave an exact answer without that batch. No rule can prevent that; the manual and the statement's notice now say so. After this review, the script was changed to let the original nodes witness the membership change, fail them again, and require an acknowledged insertion and the original final check. `given_up_nodes_confirm_restored_log.py` follows the hint, as an expected failure. A second review asked that a second `08007` fail, which it now does, and noted that the original nodes now hear of the added ones. |
| `DivergedLogTest.logIsNotTrustedWithoutHalfOfTheNodesAndNeverOverwritesThem` | Was looser; repaired | Only the deleted case had a *decommissioned* node return with the later version, and keep its data. The reviewer restored that case, and it passes. |
| `DivergedLogTest`: the two restarts with wiped disks | Stricter on safety, **looser** on recovery | Both now need an operator, which is the intended rule. |
| `ReplacedDirectoryTest` | As strict on safety | Its four scenarios are in `WitnessTest`. Two outcomes are reversed on purpose: one node of two confirms no restart, and three of four confirm a copy. The simulation that justifies the latter runs no `ACCEPT METADATA`, and its batches have no rows. |
| `ZoneTest` | Stricter on safety, **looser** on recovery | Its zone has half of the nodes, so the rule requires the operator. It no longer shows that a smaller zone recovers from a wipe without one. |
| `CopyDetectorTest` | Deleted with its class | The scripts that restore real copies are otherwise unchanged. |
| `unchanged_write_has_one_copy.py`, `SimulatedCluster`, `FormatCompatibilityTest`, `MetadataStoreTest`, `PlacementHistoryTest` | Stricter | Cases or conditions were added. |
| `ReplicationSimulationTest`, `SimulatedLoader`, `SimulatedConsensus` | As strict | The existing case has the same settings and faults; only the new ones have more substitutes and a longer grace period. |
| `PlacementTest`, `LastCopyTest`, `CommitFaultSimulationTest`, `StagingTest`, `StoredMetadataTest`, `BackupTest`, `PausedCommitTest` | As strict | Functions moved, or signatures changed. |
| The other scripts on these subjects | As strict | They were renamed, or import identical functions. None of the 40 that became scenario files injected a fault; the reviewer did not compare their SQL. |

## Scripts that became scenario files

40 scripts that only send SQL, and inject no fault, are now files of `SqlScenarioTest`. Eleven functions that 33 scripts had copied moved to shared modules; three scripts now use the other copy of `is_running`, which tolerates a process that exits while it is read. [continuous-integration.md](continuous-integration.md) lists the differences.

Another model compared the 258 SQL literals of those scripts with the scenario files, by a program. None of the scripts kills, pauses or waits. It read the statements that the files lack in 11 of
the 17 scripts that have some: they belong to a control run, to a branch that the recorded outcome does not take, or follow an error. Verdict: **as strict** for the bug's case, and **looser** in that the controls are gone.

## Review of the tests that the type check changed

A model that had not changed them read the diffs. `FinalPlanDeadlineTest`, `BroadcastLimitTest` and `unmatched_rows_estimate_too_high.py` are as strict.
`SmallestSampleTest` accepted any number inside its bounds for the matches of a sampled group; it now requires NULL. Two tests stay **looser**, because the
product shows fewer estimates. `SmallestSampleTest` requires a distinct count only from 10% instead of 1%, and none by group. The control of
`rows_at_group_maximum_scaled.py` accepts NULL.

## Two concurrent changes of `DivergedLogTest`

One commit restored the case of a decommissioned node that returns with a later version. Another added the assertion that `ACCEPT METADATA` fails while that
node is down, although its rule exempts a decommissioned node on purpose. The merged test therefore failed. That assertion now applies only to a member.
The assertions of 095798ba are unchanged in both cases.

## Exchange tests after the change to slices

A block now holds about seven times as many rows, and no step but spilling leaves the event loop. Four tests failed because their fault no longer occurred inside a
stream, so the range was complete, with the right rows. Their assertions are unchanged.

| Test | Before | Now |
|---|---|---|
| `ExchangeSimulationTest.lostNodeCostsARerunOfTheRangesThatItRelays` | The fault came after 10 ms, which is now after the exchange has ended. | It comes with the first message of the node on the second hop. A first attempt, after two blocks of the first hop, was too early: a restart then loses nothing. |
| Three cases of `IncompleteRangeTest` | A unit had 512 rows, which no longer fill the blocks of a stream. | It has 5,120, which fill about as many blocks as before. |

A model that had not changed them read the diffs. Both are as strict: they still require a lost range, so a fault that misses its stream fails them.

`BroadcastLimitTest` now requires the count where it required `54000`, which is stricter. It is **looser** in two ways. Nothing in it checks any longer that an oversized
broadcast ends before a row is gathered, and its case of an outer join that is estimated from the smallest sample was deleted.

## Restores after most nodes were down

| Test | Change | Why |
|---|---|---|
| `restored_log_omits_schema_change.py` | After an `08007`, one node runs while the statement is repeated | It required an acknowledgement that no rule can make safe. The change must still be acknowledged, and the final check is the same. |
| `given_up_nodes_confirm_restored_log.py` | It requires the notice, and erases one of the three disks that the notice names | With all three unchanged, the restore is [indistinguishable](witnesses.md#what-no-system-can-notice) from a restart. The final check is the same. |
| `copied_log_omits_added_nodes.py` | The sleep of 30 s is removed | `cluster wait` now waits for the witnesses. |
| `dropped_table_stalls_commit.py` | The `DROP TABLE` runs in a thread, and the nodes resume 3 s after it is visible | Paused nodes cannot store its version. It used to return after a poll of 2 s, followed by 1 s, so the order and the pause are the same. It must still be acknowledged. |
| `CoordinatorCountTest` | A list of two for three members replaces the list of three for one | A longer list is now the first step of an addition. `CoordinatorMembershipTest` checks that its further entries count toward no quorum. |
| `RecoveryGuardTest`, `RaftDurabilityTest` | Statuses are passed by id, with the members | A signature changed. The assertions are the same. |

Another model reviewed the first five:

| Test | Verdict | Reason |
|---|---|---|
| `restored_log_omits_schema_change.py` | As strict | A first statement that is wrongly acknowledged still reaches the same restore and check. |
| `given_up_nodes_confirm_restored_log.py` | **Looser** | The original history still gives a stale exact answer. The proof holds for a system that restarts by itself with three of five nodes and offers `ACCEPT METADATA`. Its list omitted a decommission on an unconfirmed log. The README's limits now state every case. |
| `copied_log_omits_added_nodes.py` | As strict | A condition replaces the sleep, and the final check is the same. |
| `dropped_table_stalls_commit.py` | As strict | The drop still takes effect during the pause, and must be acknowledged. |
| `CoordinatorCountTest` | Narrower on purpose | A longer list is no longer an error. |

A third model read the diff of `RecoveryGuardTest` and `RaftDurabilityTest`. They are **as strict**: each call has the same statuses, member count and expected result.

## Overload through the queue of waves

[Waves](waves.md) deleted `AdmissionController`, `PlanThreads`, `OverloadDetector` and `PilotRun`. No workload or seed changed. Another model reviewed the changes up to 27d98326, the deleted tests only by their case names, and found the replacements as strict, with two exceptions that the table states: one case has no counterpart, and only the sampled slow-node case still requires `late while running` in a returned answer.

| Test | Change | Strictness |
|---|---|---|
| `PlanThreadsTest`, `OverloadDetectorTest`, `PilotRunTest` | Deleted with their classes. Their scenarios are in `ScheduledQueryTest`, `WaveSchedulerTest` and `QueryWavesTest`. | The case in which a slow smallest sample stops a plan has no counterpart. |
| `OverloadTest`, `AdmissionFaultTest` | Concurrent queries pass the queue, with both waves. Before, each was one round. | Stricter: a round now ends at 3/4 of the timeout, as in production, and had all of it. |
| `AdmissionFaultTest.slowNodeInASmallSampleCausesNoRefusal` | A returned answer must name a missing partition of the slow node itself, and some wave must have been cut off. Without `cohash.sample_percent`, the answer names it `late` instead of `late while running`, because first waves occupy that node and last waves replace their answers. | The limits on the answers are the same. The evidence of the fault is more specific. |
| `AdmissionFaultTest`, the two tests of the wait listener | One checks the activity listener. The other, `exactQueriesPastTheWindowWaitUntilOthersEnd`, counts started waves. | The same counts and times; it also requires all 30 answers to be exact. |
| `OversizedQueryTest` | The grouping of 10^10 groups must get `54000` in `exact` mode, and a labeled sample by default. | It is the fix of `oversized_result_is_refused.py`, which requires that answer. The error and the health of every process are still checked. |

## The minimum deadline

`planning_outlasts_deadline.py` required an answer under a deadline that is shorter than planning, and was expected to fail. [No system can promise that](waves.md#the-minimum-deadline).
It now requires the documented behavior for the same query and deadline: the error that names planning, within 1 s, and the exact count under a longer deadline. This is a weaker promise, not a fix.

An independent review, by reading, agrees that it is **looser**: it accepts the refusal that was the bug. It adds a time limit and the exact count. It also accepts an answer, so it does not prove that the planning error occurs.

## The lookup in a burst

`lookup_in_burst_has_no_value.py` moved from the open bugs (66d470fa) to `timing_dependent` (1b811b1b). An independent review, by reading, found the script unchanged, and so as strict when it is named. CI is **looser**:
it runs only `FullDepthSimulationTest.firstWaveOfALookupReadsAllBucketsOfItsPartition`, which checks the cause for one lookup on an idle simulated cluster, and not the 95% under overload.

## The rerun after a failed spill

An independent review of 03113ef9, by reading, found no double counting. A disk failure ends the whole shuffle, and the rerun opens a new one with new exchange ids and new stages, so no row or result of the failed attempt is read.
The gather plan that estimates the answer also starts from the stored partitions. A node's second failure, or a fourth node's, ends the reruns.

## The restarts of `RandomWriteTest`

Its first draft, which was never committed, restarted the next node as soon as replication was complete, about 0.5 s after the previous restart. An exact query then failed with "2 down" for
the partitions of those two nodes. The likely cause is that a heartbeat summary names a node by id, and so keeps it down for up to a second after it has registered again.
The test now waits 2 s before each restart, so that one node is down at a time. Its assertions are unchanged.

A second model reviewed the tests of the write path:

| Test | Change | Verdict |
|---|---|---|
| `RandomWriteTest` | The delay above | As strict for stored rows, and weaker for availability: the delay avoids the failed query and does not fix it. |
| `node_write_survives_faults.py` | After a restart, it signals the node's new process id instead of the previous one. | As strict. The node, the timing and the checks are the same. |
| `CorrectionTest`, `TransactionTest` | Two statements that had to fail with `0A000` must now store the expected rows. The refusal of an `UPDATE` without a primary key is removed. | These inject no faults, and the statements are now supported. |
| `LoadBatchTest`, `StagingServiceTest` | Signatures changed. | The assertions are the same. |

## A pause in the exchange on 2,000 nodes

`ExchangeSimulationTest.faultsInALargeClusterCostOnlyTheRelayedRanges` required a rerun of 150 ranges. With the hash of 3532814d it reruns 100, with right rows: those of the paused relay complete after it resumes. Reverting the hash restores 150.
The test was wrong to require a loss there. It now requires the rerun of exactly the ranges of the killed and the restarted relay, and allows only those of the paused one besides. The faults, their timing and the seed are unchanged.
`lostNodeCostsARerunOfTheRangesThatItRelays` still requires a rerun after a pause inside a stream. Two wrong guesses, a later restart (605edb56) and a longer pause, changed nothing.

Review: that was **looser**, since no test required a rerun after a pause among 2,000 nodes. The test now has a second case, which pauses the relay when it has its second peer, inside the first hop, and
requires all 150 ranges again. A pause at its first peer of the second hop still reran only 100. The reviewer wrote that case.

A second review, by reading, found the pair **as strict** as the original: one case keeps its faults and timing, and the other its 150 ranges. `runAtPeerCount(5, 4, ...)` is the previous condition of over three peers.

## The estimator's tests

Another model reviewed these two changes by reading them. Neither test injects a fault, and no workload or seed changed.

| Test | Change | Strictness |
|---|---|---|
| `SmallestSampleTest` (c88d0216) | The total of a product with 13 rows must now be NULL, and still needs a lower bound. `nodesSendOnlyTheSampledGroups` requires `n_low` instead of `n`. | The row limit and the coverage checks are the same. The promise is weaker: a small group has bounds but no estimate. The four queries of `nodesSendOnlyTheSampledGroups` no longer check `n` at all. |
| `MaxErrorTest.checkOutlierRows` (78ca2a84) | The greatest partition count of 20 runs may be 50 to 55. It had to be 55, with a mean above 53.5. | The upper limit, which detects a second run on more partitions, is the same. The inclusion of the five outliers is now checked only through that limit, which is weaker. |

## Windows that the nodes do not finish

Two tests of `StageSchedulerTest` mocked held rows for the fragment of a window. Only `WindowShuffle` gave that fragment range keys, so since c68fafe0 no node holds its rows.
`WindowExchangeFailureTest` injects the same three faults into the hash exchange.

| Fault | Previous assertion | New assertion |
|---|---|---|
| Timeout | An estimate from a hash sample of the window partitions, with an upper bound | The gather plan runs and bounds the count. The point estimate is no longer checked. The timeout is an injected `53000` error instead of a future that never completes, which is weaker. |
| Memory limit | The same estimate | Both executions throw a size error, and the first wave estimates the count. `ScheduledQueryTest.sampleReplacesAnAvoidableErrorAtOnce` checks the substitution separately, which is weaker. |
| Limit on one value | The error propagates. | The error propagates and is not a size error. |

The product lost one fallback: the hash sample of complete window partitions, in which ranks and `lag` were exact. A window whose exchange fails is now estimated from a sample of rows or buckets,
so an aggregate of ranks, `lag` or `lead` can have wider or open intervals. The difference was not measured.

A model that had not changed them reviewed these, and repaired the first. A second review, by reading, agrees with the table. The mock's timeout expires at once, so the test proves that a timeout below the deadline is set, but not that it leaves time for the fallback.

| Fault | Verdict |
|---|---|
| Timeout | Was **looser**. The nodes again never respond, so only the executor's own timeout ends the wait, and the shuffle must be closed. The old point estimate cannot be required: the product now returns NULL beside the bounds, and the test asserts that. |
| Memory limit | Stays **looser**. The error now comes from a step of the exchange, but the substitution of the first wave is still checked apart, in `ScheduledQueryTest`, and there for `53000`. |
| Limit on one value | As strict |

## The removal of `cohash verify`

`VerifyCommandTest` ran that command for 15 s on three nodes, with and without bucket order, while a node lost its disk. `regressions/data-loss/history_survives_wiped_node.py` runs the
[independent check](independent-check.md) in its place, with the same fault and more workloads. It enforces P1, P4, P5, the minimum of 1%, the recovery and the restores. It is **looser** for P2 and for needless refusals, which it
only prints: the check counts a refusal that starvation causes as a violation, and CI runs on saturated cores. `HistoryCheckerTest` went with its class; `checks/test_judge.py` plants violations of the same promises.

An independent review, by reading, found it stricter in its workloads and its fault, and **looser** in one more way. The previous test required a wipe in the history and exit code 0.
The script ignores the exit code and accepts the verdict `UNCHECKED`, so it would pass a run without a fault or without an exact answer. A duration of 20 s does schedule one wipe.

## The console's editor

The editor is no longer a text area. `ConsoleFaultTest`, `console_blank_selection_runs_editor` and `console_export_omits_row_status` now set, select and
read its text through CodeMirror. Their statements, faults, limits and assertions are unchanged.

An independent review of the three diffs found them as strict: they select the same ranges, and compare the same text.

## A moved node and a restored log

`moved_node_contradicts_restored_log.py` observed for 20 s from the return of `cluster start-process`, and a coordinator on busy cores needed 22 s to start. The 20 s now begin
with the first answer, which is checked too. The fault and the assertion are unchanged. The script fails on 50b6ba63 and passes on 45aba644, once each. A model that did not make the change found it as strict for the stale answer. The limit for the first answer, which it does not test, grew from 20 s to 180 s.

## Changes of 0.4.0 that had no review

A model that made none of these changes read their diffs, and ran none of them.

| Test | Verdict | Response |
|---|---|---|
| `rolling_restart_fails_no_query` was deleted with the drain | **Looser** | It is back, with plain restarts. It excuses only the connections of the restarting coordinator, and passes. Its first draft relied on `cluster wait`, which waits for replicas and not for coordinators, and so stopped a second coordinator too early. |
| `planning_outlasts_deadline` accepts the refusal | **Looser** | The original is back as `long_planning_is_refused`, an open bug. |
| `RandomWriteTest` waits 2 s between restarts | **Looser** | The wait is removed. The heartbeat summaries that it blamed are not the cause, since queries do not read them. |
| `FormatCompatibilityTest` lost `version-4.zip` | **Looser** | It opens that archive again. |
| `history_survives_wiped_node` ignores the exit code | **Looser** | It enforces the exit code, on unshared cores. |
| `checks/` excused any error of a sampled query that must be exact | **Looser** | It excuses only `53000`. |
| `checks/` retried errors of class 42 after 10 s | **Looser** | It no longer does. |
| `checks/` accepts `uncertain` for the groups of a 1% sample, and does not shuffle the resent upserts of two tables | **Slightly looser** | Not restored |
| `checks/` expects `23503` instead of `0A000` for a statement that became supported | As strict | |
| `pause_processes`, `kill_process` and `LocalCluster.signalProcesses` wait for every thread | Stricter | |
| `unlabeled_total_of_two_rows` was deleted | **Looser**, but it asked for what no loader can tell from data | Not restored |

## Changes toward 0.5.0

A model that made none of these changes read the diff of every existing test since 0a9cc515, up to 1bb3422c. It ran none of them. The changes that are not listed add cases, or arguments that change no assertion.

| Test | Change | Verdict |
|---|---|---|
| `term_repair_marks_directory_as_copy`, `DivergedLogTest` | After a restart of all processes with a node absent, they no longer expect exact answers without that node or the operator. | **Looser** for recovery, which is the cost of [the new rule](bugs/restored-nodes-confirm-stale-log.md). Nobody checked that the script still fails with its original bug. |
| `IncompleteUnitTest.estimatesFromPartlyReadPartitions` | Its partly read partitions are `late` instead of cut off. | **Looser**, narrowly. A further case now has the old labels, with a limit of 9 on the width instead of 2.2. |
| `RandomTieTest` | It has seven more sources. | The old ones ran less often, so it now runs 160 queries instead of 120. |
| `given_up_nodes_confirm_restored_log` | It erases no disk, so its original trigger is back. | Stricter |
| `ResumePlannerTest` | Replaced files at a loaded path stop the loader, where they loaded again. | As strict, except that one case no longer asserts that the added file can then be loaded |
| `BacklogTest.partitionIsLostOnlyWithoutTheNextDeltaOfItsBacklog` | The survivor's disk is full too. | As strict; a new case has the old setup. |
| `SnapshotAssertions` | Equal rows without a key or parent are one family. | As strict |
| `ScriptRunnerTest`, `SimulatedCluster.isConverged`, `SqlShellTest`, `CopyParserTest` | Further assertions or faults | Stricter |
| Scripts in `unshared_cores` | Their limits are unchanged. | They run under less contention. |

## A count over two broadcasts

`FinalPlanDeadlineTest.largeBroadcastIsEstimatedFromTheSmallestSample` required NULL for the count of a triple self-join. Since 3cec0054, [the hashes of the root keys](bugs/differently-named-key-scaled-twice.md) tell which rows of two broadcasts are missing together, so the count has an estimate: 6.11e12 for a true 6.4e12, from 3 of 200 partitions. The test now requires a number within 20% of the truth. The deadline and the checks of the bounds are unchanged.

The same case is **looser** in its partition count: it accepts 2 or 3, where it required 3. A [first wave](../docs/internals/dispatch.md#waves) ends with the minimum of 1% after a quarter of its round, and this one joins about 20 million rows, so the count depends on the free cores. It was 2 in two of three CI runs. I have not measured whether the hashes and aggregates that 3cec0054 and 1bb3422c add make that more frequent. No other model has reviewed either change.

## A survivor's disk that did not stay full

`full_survivor_keeps_released_backlog` was skipped in one CI run: about 1 MB became free after the filler got its size. The script now fills the disk again, up to three times, and repeats its small batches. Its checks are unchanged. Another model read the change, and found it as strict.

## Changes since d07c60ad

Models that made none of these changes read their diffs, except where the table says otherwise.

| Test | Change | Verdict |
|---|---|---|
| `FinalPlanDeadlineTest` | It also requires that the first wave requested 3 partitions, as its reviewer asked. | As strict as at first |
| `CoverageSweepTest.estimatesRowsThatAreNoPlainSample` | One self-join runs at 30% instead of 10%, where its five pairs have only bounds. `estimatesPairsOfDifferentRowsFromATenth` now requires an estimate at 10%, with the same limits, from ten times the rows; `boundsFewPairsOfDifferentRows` judges coverage and bias of the original rows at 10%. | **Looser** only in that five seen pairs need no estimate, which [would be biased](bugs/lone-small-group-too-high.md). The two new tests are not reviewed. |
| `ApproximateAnswerTest.seenGroupKeepsItsZero` | It required a `present` 0 for a true sum of 1, which is [the bug](bugs/sparse-column-shown-as-zero.md). That query must now be NULL in an `uncertain` row, with covering bounds, and a proven 0 must stay `present`. | As strict, also by another model's review. |
| `PercentileCoverageTest.coversAPercentileWithinItsBin` | It compares with the true median instead of the lower end of its bin. | Stricter: it passed without its term. Not reviewed. |
| `DispatchScenarioTest` | Two cases of the removed CPU threshold became one, which does not exclude further cut-off partitions. | **Looser**, slightly |
| `RestoredLogSimulationTest` | It draws one random number less, so its seeds give other histories. | As strict |
| `BatchLoaderTest` | Its pattern allows the further hashes of a batch id. | As strict |
| `UnreadResultTest`, `DivergedLogTest`, `WitnessTest`, `RaftDurabilityTest`, `RestoredFollowerTest` | They follow the new rules for revocation and witnesses, or ignore unrelated flight recorder events. | As strict or stricter |
| `SampleKeyTest` | Six cases require an estimate within 10% instead of NULL; five moved to `BroadcastWeightTest`. | As strict, except that the moved ones limit the mean of six draws |
| `ReplicationSimulationTest` | It accepts the log if only an erased witness is awaited. | **Looser** for recovery, by the new rule; as strict for safety. After the review, it also requires that most coordinators have restarted. |
| `DisagreeingCoordinatorTest` | Its setup waits until every log has the last entry. It had failed once under load, probably because the third coordinator lagged. | As strict |

## The first wave of a query that cannot finish

`FinalPlanDeadlineTest` [depended on the machine's speed](bugs/final-plan-deadline-test-depends-on-speed.md). Its checks of the bounds, the status and the estimate are unchanged, and now apply to two answers of each query. Another model reviewed the change, and found it looser in two rows: the size of the sample, and cold code. A further model reviewed the table's version by reading. It is as strict for a fast first wave, and stays **looser** for a wave slower than about 1.8 s (2 to 16 partitions instead of 3), for cold code (2 to 7), and in the endless plan's 15 s instead of 5 s. The script has since got the two checks that this review asked for.

| Before | Now | Strictness |
|---|---|---|
| The first wave has 3 partitions, or 2 for the broadcast, and 197 are not sampled. | `FirstWaveSizeTest` requires those counts in simulated time, for fast and for slow steps. On the cluster, no last wave may end or start twice, and the first wave's duration in the timeline decides the required counts: 3 and 197 within a quarter of a round, 2 or 3 and 197 within half, and otherwise at most the 16 partitions that further requests and a backup sample can reach. A requested sample of 1.5% must have 3 partitions. | As strict for a wave that ends within a sixth of the time of its rounds, and stricter within a twelfth. A slower one may have the further partitions that are documented for it. |
| The broadcast join has a factor of 100 generated rows. | It has 4, and its condition is an `md5`. One partition of the last wave hashes 1.3 billion rows. With the earlier arithmetic condition, the last wave ended with a result after 12 s in two of three runs, which could have replaced the first wave's. | As strict for the fallback; it no longer requires 14 million joined rows in 5.8 s. |
| Each query is the first of its cluster, and of its JVM unless that has run another test. | In the Java test, a query without a short deadline precedes it. `first_query_gets_first_wave.py` sends each join as the first query of new processes, with 15 s, on unshared cores in CI. `FirstWaveSizeTest` checks the first query of a simulated cluster, for steps of 1 ms to 2 s. | As strict for the answer of cold code; the script allows up to 7 partitions. It needs a first wave within about 9 s, which took 1.9 s on four cores. |
| The endless final plan has 5 s. | It has 15 s, like the others, since its rounds must end for the expected message. | As strict |

## Writes on the query tree

[One runtime](one-runtime.md) deleted the classes of three tests. No script changed. The model that made the change wrote this table. Another model reviewed the row of `WriteAdmissionTest`.

| Before | Now | Strictness |
|---|---|---|
| `MemoryRetryQueueTest` | `RetriesTest` has each case, on the simulated scheduler. | As strict; start times are compared in units of 250 ms, as before. |
| `WriterSchedulerTest` | `WriteSimulationTest.shortWorkOvertakesEndlessWrites`, and the memory cases of `CoreSchedulerTest` and `LocalAttemptTest` | A second write of a role no longer waits for free memory before its first worker. It is retried if it is revoked. |
| `WriteAdmissionTest` | `RetriesTest`, and the cases of `WriteSimulationTest` on revocations | The review found a lost promise: a write that fits alone failed after six retries, about 32 s, if a longer write of its role held the memory. Its retry now awaits that write (`retryAwaitsTheRunningWritesOfItsRole`, which fails without the change). Still **looser**: only writes through the same coordinator are awaited, later writes may start beside the retry, and fragments have no share of a quarter of the pool. `concurrent_large_writes_exceed_memory.py` and `running_writes_exhaust_heaps.py` cover the purpose of that share. |
| `LiveHeapTest` looked for threads named `writer-`. | It looks for `query-`. | As strict. It then found two uncharged copies of the broadcast. |
