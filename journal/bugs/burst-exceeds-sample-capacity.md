# A burst whose smallest samples exceed the cores is partly refused

**This bug is open.**

- **Found by** a model, while fixing [the refusals of a burst](k3-burst.md).
- **Symptom.** On 6 cores, 20 of 300 simultaneous self-joins through a broadcast failed with 53000 at the default deadline. The script sends 400 with a deadline of 500 ms.
- **Cause.** Each query is parsed and planned, runs its rounds on at least one whole partition, and bounds the result. Those 300 took 80 ms of CPU each, a third of it in the JIT compilers.
- **What could still shrink.** A partition under 2^20 rows has no buckets, so it is read whole. Reading a part of it would move the limit, but not remove it: P3 requires an answer for any number of queries, and each has a fixed cost.
- **Measured for the script.** Its 6 cores have 3 core seconds before the deadline. Sent one at a time to a new cluster, its 400 queries took 6.5 core seconds as `EXPLAIN` alone, and 33 at a sample of 1%, the compilers included.
  No order of the queue can answer them all. All 400 were refused, so a better order could still answer some.
- **Failed attempt.** The first wave read 1/32 of its partition, by [computed buckets](one-partition-outlasts-deadline.md). On 4 cores, beside a running test, all 400 were still refused. It does not shorten planning, which alone needs twice the available core time.
- **Why no fix exists for any burst.** A query must at least be parsed and bound, even for a row of bounds. For any cores and any deadline, a burst of enough distinct statements exceeds that time. This does not show that 400 such queries could never be planned in 3 core seconds; that would need less than half of today's cost for planning alone.
