# The peak scenario on one machine: 0.4.0 against older builds

Does 0.4.0 run the peak scenario better than [the baseline](baseline.md), when 200 nodes share one machine?
With each build's own query mix, it does not.

## Method

```sh
bin/cohash bench --nodes 200 --lines 4000000 --warm-up 60 --duration 60 --fault-seed SEED --query-log queries.csv
```

The machine was a 32-core AMD EPYC virtual machine with 128 GiB that ran nothing else. Each commit was built with
JDK 25 and ran its own `bench`, without an ahead-of-time cache. The older and the newer build ran alternately, with
the seeds 1, 2 and 3. Every run is listed, and none was repeated.

"Healthy" means the queries with a healthy replica of every partition. "Host wait" is how long the virtual CPUs waited
for the host's, summed over all cores and the whole run, of about 6,100 core-seconds. The host had other tenants.

## Against the baseline

The baseline, `4692d8d6`, has only 36 of today's 59 queries, so **the two columns of a seed are different workloads**.
The newer build is `e6fc7ac6`.

| Figure | Baseline, seed 1 | Seed 2 | Seed 3 | 0.4.0, seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|--:|--:|
| Queries | 309 | 378 | 328 | 315 | 361 | 335 |
| Useful, % | 99.68 | 100 | 100 | 98.73 | 100 | 94.93 |
| Exact, % | 92.56 | 80.16 | 81.71 | 89.52 | 80.89 | 85.07 |
| Refused or failed | 0 | 0 | 0 | 0 | 0 | 1 |
| Late | 0 | 0 | 0 | 0 | 0 | 0 |
| p50, ms | 190 | 196 | 184 | 364 | 414 | 602 |
| p99, ms | 2,582 | 2,539 | 2,585 | 2,832 | 1,720 | 2,905 |
| Healthy: exact, % | 99.65 | 100 | 100 | 98.89 | 99.64 | 95.58 |
| Healthy: p99, ms | 1,256 | 412 | 362 | 2,261 | 1,699 | 2,858 |
| Executions per partition | 1.012 | 1.002 | 1.007 | 1.047 | 1.024 | 1.061 |
| Coverage, % | 98.58 | 99.01 | 98.62 | 98.69 | 98.51 | 97.86 |
| CPU per query, ms | 1,839 | 1,743 | 1,738 | 3,606 | 3,387 | 3,900 |
| Slower of the two batches, ms | 3,795 | 3,683 | 2,958 | 5,118 | 4,551 | 3,208 |
| Broken promises | 0 | 0 | 0 | 0 | 0 | 0 |
| Host wait, s | 172 | 15 | 2 | 11 | 12 | 87 |

The refusal was `53000` for `best_day_by_category`: none of the 4,000 partitions responded before the deadline.

The 36 common queries have the same text in both builds. From the query logs of the same runs:

| Common queries | Baseline, seed 1 | Seed 2 | Seed 3 | 0.4.0, seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|--:|--:|
| Queries | 309 | 378 | 328 | 182 | 223 | 203 |
| Useful, % | 99.68 | 100 | 100 | 100 | 100 | 96.55 |
| Exact, % | 92.56 | 80.16 | 81.71 | 91.76 | 82.06 | 85.71 |
| p50, ms | 190 | 196 | 184 | 254 | 301 | 490 |
| p99, ms | 2,582 | 2,538 | 2,584 | 1,930 | 1,236 | 2,910 |

In 0.4.0 these queries shared the cores with the other 23, so this table does not compare equal loads either.
