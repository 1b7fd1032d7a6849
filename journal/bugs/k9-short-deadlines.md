# Queries with deadlines under 1 s are refused on saturated cores

- **Found by** the independent check, whose "P3 answered" exempted deadlines under 1 s.
- **Symptom.** `python3 checks local --seed 1 --duration 300` runs 9 servers on 8 virtual CPUs. It passed, but 40 of 133 queries at 200 ms and 55 of 170 at 400 ms were refused while their partitions were healthy.
- **Causes.**
  1. The smallest sample started at 13/16 of the timeout, which left it 37 ms of 200. Its cost is mostly fixed, and does not shrink with the deadline.
  2. A round over replicated tables ended at its share of the time, although it has no partial result. 19 queries were refused with up to a fifth of their time left.
  3. The queries at 400 ms make up to 216,000 comparisons for each row, and saturate the cores. Beside them, and in the first minute of a process, planning, one step on a node, or the final plan alone can outlast the deadline.
- **Fix.** The smallest sample gets at least 750 ms, or starts at 1/8 of a shorter timeout. Up to a timeout of 1 s it has its cheapest form. A round without partitions lasts until 9/10.
- **Tests.** `QueryBudgetTest.smallestSampleGetsAMinimumTimeOrItsShare`, `RoundSchedulerTest.roundWithoutPartitionsMayUseTheTimeOfLaterRounds`, and "P3 short" of `checks`, which replaces the exemption.
  That line rejects the history above, for its 19 early refusals.
- **Cost.** A query with a timeout under 4 s runs its smallest sample sooner, so more often in vain. That includes a pilot run, which has a sixth of the timeout.

- **What failed.** With 500 ms, seed 1 refused 2 of 1,451 queries that "P3 answered" judges, both with a deadline of 1 s. They came 6 and 9 s after all nine servers had restarted, on a host with a load average of 80 on 32 CPUs.
  One had a slow final plan, and its smallest sample was late too. For the other no node started a partition: for about 6 s the new processes, which were also compiling and working off a backlog of loads, answered almost nothing, not even samples of 4 partitions.
  Their event loops have the priority of their workers and compilers, and admission shrinks samples only beyond 12 queries for each coordinator. With 750 ms, at a load average of 20, seed 1 refused 3 at the same point, one of them at 3 s.
  Asking only the smallest sample while two queries have no first sample after a quarter of the timeout left 4, all at 1 s, and was not kept. Thread priorities were not tried.
  Seed 2701 had one refusal 0.27 s late, during planning, 8 s after such a restart; its cause was not isolated.

**That collapse is open, and seed 1 fails on it.** The passing run above had it too: 27 queries of 1 s or more were refused after the restart, against 42, 29 and 17 in the later runs, but its servers counted as starting for 33 s instead of 17.

## What no system can meet
An answer needs, one after another, a plan, a message to a node, a step on 1% of the partitions, a message back, and a final plan. No sample shortens that chain,
so a deadline under its duration has no answer, however healthy the nodes are. `cohash.deadline` accepts 1 ms, and SQL can make a step as long as it likes.
On saturated cores, each link also waits for a core. A judge outside the servers sees that the nodes were healthy, but not how long the chain took, so "P3 short" cannot forbid
every refusal. It requires that the query used its time, that the error does not itself count 1% of the partitions, and that three quarters are answered.

**Cause 3 is open**, as far as the chain is longer than it needs to be: on warm, idle servers the 18 light templates take 20 to 160 ms for all 400 partitions, but up to several times that in new processes.

## The late HTTP response
One earlier run had an HTTP response 0.26 s late, of which 0.27 s passed before the server's receipt. That run shared its 6 virtual CPUs with other work, at a load average of 30 to 100, and its history was not kept.
The receipt is the time at which the event loop has read the request, so authentication and the wait for a worker already count. Only the client's thread, the accept and the read precede it, and none of them blocks:
they wait for a core, or for a pause of the JVM. On cores of their own, the query logs put that interval at 1 ms in the median and 37 ms at most (341 requests; 11 ms at most through the PostgreSQL protocol, whose connections are already open).
The wait for a core is therefore the likely cause; it was not reproduced. Three longer runs had up to 91 ms.
