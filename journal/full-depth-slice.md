# The full-depth slice

Four nodes (8 vCPUs, 32 GiB, default options) hold 8 partitions of 125 million lines with two split customers. One more such machine
runs the coordinator and the benchmark. The machines are virtual and share their hosts: eight busy vCPUs do the work of five to seven,
and the same query's CPU differs by a third between machines. Current figures are in [docs/performance.md](../docs/performance.md#at-scale).

## Method of the trials
Checking 744 answers against exact reruns took over 6 minutes, which made it useless for iteration. So the trials below recorded the
answers (`--record`, `--reference none`) and judged each approximate one by its own half-widths, relative to its estimates. That ignores absent rows
and says nothing about coverage. Each trial is **one run** of the same 502 queries (90 s, fault seed 11, a node paused for the second half), 50 to 90 s
after a restart. Engine and estimator changes landed between the trials, so a step's gain is isolated only where the text says so.

| Trial | What was new | Useful | Exact | Errors |
|---|---|--:|--:|--:|
| 1 | Range merge, generated loops; stale family bounds | 38.7% | 28.9% | 23 |
| 2 | Corrected family bounds, histogram percentiles, pilot run | 90.4% | 25.7% | 8 |
| 3 | Pilots of medium results are evaluated; faster windows and numerics | 90.6% | 24.9% | 6 |
| 4 | Fewer workers for a large state | 91.8% | 27.3% | 7 |
| 5 | Estimates over many groups stay on the range owners | 92.8% | 32.1% | 8 |
| 6 | The whole pilot has a first sample's precedence; split keys' windows on the nodes | 93.2% | 25.9% | 9 |
| 7 | Time kept for estimating many groups; **after an upsert of 5% of the customers** | 91.0% | 12.9% | 10 |
| 8 | Data reloaded; cheaper splitting, percentiles and distinct counts; narrower per-customer intervals | 97.6% | 40.2% | 2 |

Directly after the reload only 84% were useful, with intervals of ±100 to 800%, and ten minutes later that was gone. The likely cause is that family bounds
were measured again with a duty cycle of a tenth. That pause is now shorter after a bulk load, unmeasured. The executions per partition that the
benchmark reports here (0.75 to 0.83) are wrong: its denominator counts a partly read partition both as included and as late, and pilots are not counted.

## What small tests had hidden
- **The intervals were useless.** `price_bands` had ±38% from 53% of a billion lines. The manifest counted each split customer as one
  unseen family of millions of rows. With 4,000 small partitions that family is small. This, not scheduling, was most of the step from trial 1 to 2.
- **The serial collector paused 10 to 17% of the wall time**, on one of eight cores. It had been chosen for hundreds of nodes on a machine.
  In one run with two nodes each, the pauses of 60 s were 2.2 and 2.4 s with the parallel collector (longest 147 ms), and 0.8 and 0.9 s
  with G1 (42 ms). G1 is now the default above two cores a node. My first version dropped `MaxHeapFreeRatio`: the heap then shrank between queries,
  and collection took about 77 s of CPU in a run instead of 15.
- **Workers duplicate a large grouping.** `category_elasticity` cost 6.4 core-seconds a node, about 60% of it for building, splitting and merging
  a copy of a million groups in each of 8 workers. A further worker must now save 20 ns per byte of a worker's state. Its idle latency did not change (1.2 to 1.1 s).
- **Deleted rows cost a third.** After the upsert, 27% of a simple scan turned the deletion bitmap into row flags.

## Which queries to finish
The mix needs about 2 core-seconds a node, so at the peak rate these machines are overloaded even when healthy, and by half as much again with a node down.
Useful answers then depend on shedding the right queries. About 14 of the 59 are useless from a sample, and they are the dearest, so
shortest-first shed exactly those.

| Option | Verdict |
|---|---|
| The plan's shape: a listing needs everything, an aggregate does not | The first design. It cannot tell a total by category from a slope near zero. |
| Rows per group from the planner's estimates | Not built. The manifest has no distinct counts of text, and a filter between two columns gets a default selectivity; on paper it missed three of the queries. |
| Remember the width of each query text without its literals | Not built. It would flatter a benchmark of 59 templates and do nothing for ad hoc queries. |
| Early partial results, and a new priority in the next poll | Not built. No scan is repeated, but the estimator would have to run on snapshots of unfinished rounds. |
| **A pilot run on 1/32 of the buckets** | Chosen. It measures the real interval of the real query, in about 100 lines. It costs 3% of the scans and a second fixed cost, only while other queries run. |

The pilot took 300 to 400 ms at first, because after one bucket it queued behind older queries; with a first sample's precedence it takes 40 to 120 ms for a simple query.
Its prediction is conservative, since the allowance for unseen customers shrinks faster than the square root: it asks for 69% for `realized_price`.
The answer comes from a second, independent sample, so stopping cannot select narrow intervals.

## Failed attempts
- Waiting for a first unit, to choose the unit count from its cost, made 100,000-group queries slower (0.58 to 0.9 s) and was reverted (dc22d2c, 1ef041f).
- Ending all workers but one after 500,000 unit rows never triggered on an idle node, where no unit ends early.
- In a burst of 300, queries that waited for the round's end left too little time for their final plans: 54 of 289 failed. Past 24 competitors
  a query now ends after 1/32 of the buckets. At 5 times the peak rate the median fell from 2.2 s to 0.4 s.

## The price on small partitions
With 40 nodes and 800 small partitions on 8 vCPUs, and the 36 queries of bd0cb08, CPU per query rose from 381, 483 and 446 ms (three machines) to 607, 665 and 592.
A worker's first step includes its setup, which made every task start a second worker and a merge. Discounting the setup cut the merge threads from 8 to 2.5 s
of 40, but with the range merge added meanwhile the total stayed at 516 to 672 ms (bd0cb08 then measured 493 and 502). The rest is spread
over the event loop, the scheduler and more moments, with no single peak in the profile.

## The range merge on 250 real nodes
Ten nodes shared each machine of 4 vCPUs, with 100 million lines. Each row is one run of the peak scenario, judged as above.

| Results are held from | Queries | Useful | Failed | p50, ms | 6 million groups, idle |
|---|--:|--:|--:|--:|--:|
| 256 KiB | 529; then 259, warmer | 86.4%; 92.7% | 57; 17 | 1,434; 727 | 0.5 s |
| 4 MiB | 335 | 97.9% | 6 | 351 | |
| 4 MiB, and held bytes end the round early | 816 | 98.9% | 7 | 234 | 1.3 to 1.8 s |

With the low threshold, a sixth of the mix made all 250 nodes holders. Each range then cost every one a request, and one slow holder failed the
query. With the higher one, aggregators fold medium results and only they hold any. The price is that one thread folds a cell's results
of 1 to 4 MiB, which tripled the time for 6 million groups. Holding by the expected reduction, not by size, might get both.
The round's early end had counted only the bytes that reached the coordinator, so held results got no time for their merge.
