# Measuring where the time goes

## The problem

[The table of 0.5.0](where-the-time-goes-at-scale.md) needed a build that logged a line for each task, the logs of 205 machines, and a guess of each clock's offset.
It could not tell a blocked replica from a slow machine, and no user could repeat it for one slow query. A model designed and measured what follows.

## Decisions

**Each process reports durations on its own clock.** A report says how long ago its assignment arrived. The requester subtracts that from the time of receipt, and keeps the
earliest result, which is the arrival plus one transit. So no clocks are compared. The price is that a late request and a delayed only report look alike.

**Aggregators forward each attempt about once.**

| Option | For 2,000 nodes | Verdict |
|---|---|---|
| A fixed summary for each cell | 50 small records | Not built: the first 90% of all nodes, and the median that the last is compared with, do not follow from it |
| Every attempt in every report | 2,000 records every 100 ms, so 60,000 for a query of 3 s | Not built |
| Each attempt when it ends; open ones at doubling intervals, or if at most four are left | 2,000 records for a round within 100 ms, and up to 12,000 within 3 s | Chosen |

**Work is counted in chunks of rows.** The first idea was to count a worker's checkpoints, which needed no new code. That was wrong: a timer causes a checkpoint every 5 ms, and so does each poll
for memory, so a slow machine would have seemed to do more work. Only the check that operators make once for each chunk is counted. Chunks of different operators do not cost the same,
so the count compares nodes within one task, and not queries. Time inside one chunk, such as a costly regular expression, is not counted.

**Operators are measured from outside,** by a dynamic proxy that only `EXPLAIN ANALYZE` creates. It reads the thread's CPU time and allocated bytes at each call, and charges the innermost
operator. A handwritten wrapper would have missed each default method that an operator overrides, and counters inside the operators would have cost every query something.
Allocations stand in for memory, because operators share one account.

**A role gets a profile only if it can read all rows and keys.** Row counts describe hidden rows directly. The node that had more work, and the groups of an estimate, follow from the distribution key.

## Cost

| Part | Measured |
|---|--:|
| A node's timings: size; encoding and decoding | 26 bytes; 1 µs |
| An aggregator's, with 40 attempts: size; encoding; decoding | 2.6 kB; 40 µs; 15 to 28 µs |
| The summary of 2,000 nodes | 1.5 to 1.9 ms at first; 0.4 to 0.5 ms with medians from 100 nodes |
| Execution samples of the flight recorder in this code, without the codec | 1 of 1,834 on four nodes, and 8 of 365 on the coordinator: 0.4% |

The first three rows are loops on one warm thread. The last is the pricing mix on 2 million lines, with 86 ms of core time a query, where fixed costs weigh the most.
By arithmetic, a round on 2,000 nodes adds 130 kB and about 6 ms of CPU, of which 2 ms are on the coordinator, to a query that costs the nodes 50 s. It has not run on that many.

## Does it name the right cause?

`RoundProfileTest` injects one cause at a time into a simulation of 80 nodes, and compares the figures with the simulated costs.
On four real nodes that shared three cores, one was stopped for 14 of every 20 ms. It was last in 77% of the rounds. The cause was a slow machine in 61% of all rounds, and a delayed request in 30%.
Without that fault it was also a slow machine, in 74%: nodes that share cores wait for the operating system, which they cannot see.

In a burst, the first version of the table showed 1.4 s "on the coordinator" after the last round. Those were queries that had a first answer, and waited in vain for their last wave.
That row now counts only queries that have read all data.
