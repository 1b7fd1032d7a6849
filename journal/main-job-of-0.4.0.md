# The peak scenario on one machine: 0.4.0 against older builds

Does 0.4.0 run the peak scenario better than [the baseline](baseline.md) and than 0.3.0, when 200 nodes share one
machine? It was useful more often than 0.3.0 with each seed, but met the target of 99.5% in only two of six runs of
the full mix. On the baseline's queries it is about as useful as the baseline, and uses 1.5 to 1.7 times the CPU.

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

The baseline, `4692d8d6`, has only 36 of today's 59 queries, so **the two builds ran different workloads**.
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

## Against 0.3.0

0.3.0 is `095798ba`, and the newer build is `5e1021f1`. Both have the same 59 queries. This comparison ran on another
virtual machine of the same size. Each run of 0.4.0 was followed by the run of the next section, and its host wait
covers both.

| Figure | 0.3.0, seed 1 | Seed 2 | Seed 3 | 0.4.0, seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|--:|--:|
| Queries | 315 | 361 | 335 | 315 | 361 | 335 |
| Useful, % | 9.52 | 97.78 | 94.93 | 86.35 | 99.72 | 98.81 |
| Exact, % | 5.71 | 82.55 | 85.97 | 68.89 | 80.06 | 92.54 |
| Refused or failed | 198 | 0 | 7 | 8 | 0 | 0 |
| Late | 23 | 0 | 1 | 0 | 0 | 0 |
| p50, ms | 2,949 | 252 | 361 | 727 | 526 | 354 |
| p99, ms | 3,077 | 2,707 | 2,962 | 2,952 | 2,351 | 2,710 |
| Healthy: exact, % | 7.09 | 100 | 92.28 | 77.82 | 98.91 | 99.66 |
| Healthy: p99, ms | 3,090 | 1,087 | 2,963 | 2,955 | 2,385 | 1,757 |
| Executions per partition | 1.323 | 1.045 | 1.034 | 1.078 | 1.040 | 1.025 |
| Coverage, % | 99.58 | 98.64 | 98.82 | 98.96 | 98.51 | 99.77 |
| CPU per query, ms | 5,778 | 2,927 | 3,450 | 4,384 | 3,633 | 3,508 |
| Of that, on coordinators | 481 | 205 | 233 | 197 | 136 | 135 |
| Slower of the two batches, ms | 22,279 | 4,111 | 3,532 | 14,463 | 5,217 | 2,784 |
| Broken promises | 0 | 0 | 0 | 0 | 0 | 0 |
| Host wait, s | 543 | 1 | 4 | 85 | 3 | 5 |

**Seed 1 is not a fair pair.** The host was busy, above all for 0.3.0, and its 9.52% is not evidence of a gain.

## 0.4.0 with the baseline's queries

This is `5e1021f1` with `demo/src/main/resources/dev/cohash/demo/retail/queries.sql` cut to its first 36 queries, which
are the baseline's, in the same order. These runs did not alternate with the baseline's, and ran on the second machine.

| Figure | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Queries | 309 | 378 | 328 |
| Useful, % | 99.35 | 100 | 100 |
| Exact, % | 91.91 | 79.89 | 93.60 |
| Refused, failed or late | 0 | 0 | 0 |
| p50, ms | 197 | 193 | 175 |
| p99, ms | 2,660 | 837 | 881 |
| Healthy: exact, % | 97.25 | 100 | 100 |
| Healthy: p99, ms | 2,672 | 503 | 802 |
| Executions per partition | 1.029 | 1.009 | 1.007 |
| Coverage, % | 98.83 | 99.15 | 98.82 |
| CPU per query, ms | 3,066 | 2,554 | 2,878 |
| Slower of the two batches, ms | 5,330 | 2,081 | 2,093 |
| Broken promises | 0 | 0 | 0 |

## What the runs show

- No run broke a promise, and 0.4.0 was never late.
- With the full mix, 0.4.0 was 86.35% to 100% useful. Its two worst runs had a host wait of about 85 s, and missed the
  limit of 1.05 executions per partition too. No run of the full mix, of either build, met the healthy p99 of 1 s.
- Against 0.3.0, with seeds 2 and 3, 0.4.0 was 2 and 4 points more useful, had a lower p99 and used 34% and 42% less
  coordinator CPU. It used 24% and 2% more CPU in all, and with seed 2 its p50 and its healthy p99 were twice as high.
- On the baseline's queries, its p50 equals the baseline's. With seeds 2 and 3 its p99 is a third of the baseline's,
  but its healthy p99 is higher with every seed. Most of the gap in latency in the first table therefore goes with
  the larger mix, and most of the gap in CPU does not.

## What they do not show

- A run has about 340 queries, so one query is 0.3 points and the p99 rests on four. Nearly the same code was 98.73%
  and 86.35% useful with seed 1. Differences of a few points are within that variation.
- The full mix keeps about 20 of the 32 cores busy on average, so bursts saturate the machine. The figures say little
  about nodes with their own cores, or about full-size partitions: these have 1,000 line items each.
- CPU per query includes loads, restarts of nodes and JIT compilation in 203 JVMs that are two minutes old.
- Later commits were not measured here. One of them, `d988c977`, can widen the intervals of an overloaded cluster.

## Remaining work

1. Profile the nodes to find where the additional CPU per query goes, compared with the baseline.
2. Repeat the comparisons with a warm-up and a duration of several minutes, to separate compilation from steady cost.
