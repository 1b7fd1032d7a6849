# A join with a large broadcast had no answer by the deadline

- **Found by** the benchmarks; a model, testing independently, wrote the script.
- **Symptom.** A join that broadcasts 5 million rows failed 6 or 7 of 8 times at a deadline of 1 s, with "0 of 24 partitions responded".
- **Cause.** Every node decodes and indexes the whole broadcast before its first partition, so the second round had no partial result.
- **Fix.** A query whose broadcast rounds still run at 1/8 of its timeout also runs on [its smallest sample](../../docs/internals/dispatch.md#waves), whose broadcast is smaller by the same factor.
  A broadcast that cannot arrive before the last round ends is not sent.
- **Tests.** `FinalPlanDeadlineTest.largeBroadcastIsEstimatedFromTheSmallestSample`, `PlanThreadsTest`, `DispatchScenarioTest.sendsNoFragmentThatCannotArriveInTime` and `sendsNoBroadcastThatCannotArriveBeforeTheLastRoundEnds`, and the script `broadcast_join_misses_deadline.py`.
- **What failed.** Starting at 1/3 left 2 of 8 refused: the large broadcast reached the nodes first, and took their cores. Starting at 1/8 left 1 or 2, since nodes still decoded the previous query's broadcast.
  Sending every broadcast that could arrive by the deadline itself left 1 of 8. In a trace, each such round ended without a partition, and one delayed the start of the next query by 0.3 s.
- **Cost.** Each such query runs 1.25% of the partitions twice. The answer has the wide intervals of an [incomplete broadcast](../../docs/joins.md).
  A broadcast that would arrive in the last quarter of the timeout is no longer tried.
- **Measured.** The script passed in 3 of 3 runs on 6 cores, on a machine with a load average of 50. The slowest of the 24 answers took 0.51 s.
