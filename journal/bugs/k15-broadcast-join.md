# A join with a large broadcast had no answer by the deadline

- **Found by** the benchmarks; a model, testing independently, wrote the script.
- **Symptom.** A join that broadcasts 5 million rows failed 6 or 7 of 8 times at a deadline of 1 s, with "0 of 24 partitions responded".
- **Cause.** Every node decodes and indexes the whole broadcast before its first partition, so the second round had no partial result.
- **Fix.** A query whose broadcast rounds still run at 1/8 of its timeout also runs on [its smallest sample](../../docs/dispatch.md#the-fallback-answer), whose broadcast is smaller by the same factor.
  A broadcast that cannot arrive in time is not sent.
- **Tests.** `FinalPlanDeadlineTest.largeBroadcastIsEstimatedFromTheSmallestSample`, `PlanThreadsTest`, `DispatchScenarioTest.sendsNoFragmentThatCannotArriveInTime`, and the script `k15_broadcast_join.py`.
- **What failed.** Starting at 1/3 left 2 of 8 refused: the large broadcast reached the nodes first, and took their cores. Starting at 1/8 left 1 or 2, since nodes still decoded the previous query's broadcast.
- **Cost.** Each such query runs 1.25% of the partitions twice. The answer has the wide intervals of an [incomplete broadcast](../../docs/joins.md).
- **Still open.** On a machine with a load average of 75 to 100, the script failed in both runs: each refused 1 of 8 queries, and one answer took 1.28 s. It was not run on an idle machine.
  Garbage collection of the gathered rows on the coordinator is suspected, but was not measured. Ending the first round at the size that can still be broadcast was not tried.
