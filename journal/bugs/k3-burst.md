# A burst of queries was refused on a healthy cluster

- **Found by** the benchmarks; a model, testing independently, wrote the script.
- **Symptom.** Of 300 simultaneous groupings of 30,000 groups, which each take 0.1 s alone, 295 to 300 failed with 53000. Bursts of 30 to 50 lost up to all of theirs in new processes.
- **Cause.** Admission bounded the nodes' work, but not the coordinator's. The smallest admitted sample had 8 partitions, and cost the coordinator 300 ms of CPU to merge and
  estimate, where 6 cores have 60 ms for each query. On the nodes, a backlog of merges counted as occupying every core, so no first sample started.
- **Fix.** `OverloadDetector` compares the open queries with the cores, the timeout and the completion rate. `PlanThreads` then adds the smallest sample, or runs only that
  ([dispatch.md](../../docs/internals/dispatch.md#waves)). `CoreScheduler` leaves one core to first samples.
- **Tests.** `OverloadDetectorTest`, `PlanThreadsTest`, `OverloadTest.answersEverySmallestSampleWithinCapacity`, `CoreSchedulerTest.backlogOfMergesLeavesOneCoreToFirstSamples`, and the script `burst_misses_deadline.py`.
- **What failed.**
  - One threshold left bursts just under it refused, so the smallest sample now also runs beside the full query.
  - That alone did not help while the full queries kept the nodes in garbage collection, so a slow sample now stops them.
  - Starting every query up to the limit cost the nodes the first second, for work that was then canceled.
  - The [backup sample](k8-sample-on-slow-node.md) added work to every late query of a burst.
  - Counting shed queries in the completion rate ended the shedding too early.
  - Without a limit on concurrent samples, the event loop starved and took nodes for down.
  - Responses of 5 to 12 s were suspected in the server, which was idle: the script's client spent 13 to 21 s of CPU on answers of 30 rows, 20 of them possibly missing.
- **P1 and P2.** The smallest sample is an ordinary execution on a fresh random sample, and no estimate decides whether it is returned. `RandomApproximationTest` checks such samples, with and without a group sample.
- **Cost.** A burst of expensive queries over the limit gets answers from 1.25% of the partitions and some dozens of groups, which keep P3 but are rarely useful.
  In a burst of over a quarter of the limit, a query may wait 1/32 of its timeout.
- **The second fix.** On 6 cores of its own, that version still refused 178 of 300. Its smallest sample was not small: a node aggregated and sent 20,000 groups, of which the coordinator kept 30
  and bounded those in three or four passes.
  - `GroupFilter` selects the groups, or the values of a distinct count, by a hash before the nodes aggregate. The manifest predicts their count; if too few remain, the round is repeated with a weaker filter or none.
    That alone left 44 to 141 refusals.
  - An urgent answer from such a sample has only worst-case bounds, from one pass. The warm-up of a coordinator now runs that path. With both, none was refused.
  - A smallest sample has 8 to 32 times fewer bins for a percentile. A burst of 300 medians went from 279 refusals to 0.
  - A query that waits only for silent nodes, or for its admission as an exact query, is no competitor and holds no permit.
  - Tests: `SmallestSampleTest`, `RandomApproximationTest` ("when shed"), `OverloadDetectorTest`, `AdmissionFaultTest`.
  - Cost: a key with few values in a wide range takes up to two further rounds of its smallest sample.
- **Limit.** No system answers more queries than its cores can parse, plan and run on 1% of the partitions by the deadline. `OverloadTest.smallestSamplesBeyondCapacityStillCompleteAtCapacity`
  offers 200 a second to nodes that can execute 100, and so must allow refusals.
