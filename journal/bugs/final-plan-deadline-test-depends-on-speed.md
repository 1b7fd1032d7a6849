# `FinalPlanDeadlineTest` failed on busy cores

- **Found by** CI.
- **Symptom.** `largeBroadcastIsEstimatedFromTheSmallestSample` got an answer from 2 or 3 partitions whose detail lacked "197 not sampled". Once before, at a load average of 100, it got `53000`.
- **Cause.** The test's smallest sample joined 7.2 million rows in each partition, and a node reads two such partitions one after the other. That had to end within 5.8 s, half of the round, in a new JVM whose compilers and last wave competed for the cores.
  A first wave that lacks its minimum at that time [requests further partitions](../../docs/internals/dispatch.md#the-deadline), so the label says "195 not sampled". If no two partitions end by 9/10 of the deadline, the query is refused. Both are the documented behavior.
- **Reproduced.** With `-XX:ActiveProcessorCount=32` on one core, the case got `53000` in 5 of 5 runs. On two cores, its first wave was on the nodes for 2 to 9 s.
  The label with 3 included and 195 unsampled partitions was reproduced only in the simulator, with one slow node. CI did not keep its label.
- **Wrong guess.** That the failed assertion was the count of included partitions. It was the next one.
- **Fix.** The [test was replaced](../changed-fault-tests.md#the-first-wave-of-a-query-that-cannot-finish). All three cases passed in 3 of 3 runs on that one core.
- **Tests.** `FinalPlanDeadlineTest` and `FirstWaveSizeTest`.
- **Cost.** The refused case takes 10 s longer.
- **What remains.** A node's priorities do not reach other processes, so on shared cores a last wave still slows the first wave of its own query. `ZoneTest` and `MembershipTest` read system views under the default deadline; they have not failed for that.
