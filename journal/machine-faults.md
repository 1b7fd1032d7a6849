# The peak scenario on real machines, under machine faults

## Why

On one machine a kill keeps the page cache, a peer's death resets its connections at once, and every clock
agrees. Unsynced writes, silent peers and one-way partitions need separate machines.

## Method

36 nodes on 18 machines, 3 coordinators, 10 million lines, and the same schedule of eleven faults in each of four
runs of 600 s, with a new data seed and fault seed each time. docs/performance.md has the commands and the last
run by fault. From the second run on, the coordinators had 4 vCPUs instead of 2, and a second cluster on eleven
of the machines ran `cohash verify`.

| Run | Commit | Useful | Exact | p50, ms | Executions | Wrong answers | `verify` |
|---|---|---:|---:|---:|---:|---:|---|
| 1 | `67738f2` | 89.7% | 58.0% | 622 | 1.011 | 0 | not run |
| 2 | `3bcf557` | 89.6% | 56.7% | 424 | 1.084 | 0 | 4 samples larger than requested |
| 3 | `5d3a029` | 89.3% | 52.1% | 905 | 1.145 | 0 | passed |
| 4 | `6201e29` | 92.5% | 54.2% | 513 | 1.076 | 0 | passed |

The runs differ in seeds and in several commits, so the table does not give the gain of any one change. Most
useless answers are in two windows that no server change can repair: the total power loss, and the third of
the clients that wait on a paused coordinator.

## What the runs found

- **Admission shrank the sample because of a few cold nodes** (run 1). In the 15 s after one machine
  restarted, queries included 3,502 partitions on average although every partition had a warm replica.
- **The hedge delay set the median** (run 1): 155 ms with slow replicas, against 50 to 60 ms without. In the
  window with only wrong clocks, the median fell from 142 ms to 62 to 89 ms in the later runs.
- **A machine that resumed after 30 s made the cluster refuse** (run 2). For 4 s, seven queries got no partition
  and others about 50. In simulation, a resumed node became aggregator at once and took its closed connections for
  dead peers; `a744dd5` fixes that. Run 4 had no refusal at the resumption.
- **A planned sample could grow past its size** (run 2), fixed in `8ff7de3`.

## Open after run 4

- In run 4, admission refused 13 queries outside the total outage and 8 in the minute after it, most with "the
  cluster is overloaded" and ten of them on a coordinator that was paused or just resumed. [admission.md](admission.md) has the
  causes and the fix.
- After power loss on one machine, only 2.4% of run 4's answers were exact for 45 s. Most lacked 223 partitions,
  the share of one pair, as when the scenario has also paused a partner of that machine; that was not confirmed.
- Executions exceed 1.05 per partition once whole machines fail.
- A batch of 100,000 lines takes 2.3 to 3.0 s at the median, against a target of 2 s at p99. Not profiled.

## Six more runs

40 nodes on 20 machines, 4 million lines, and a twelfth fault that leaves two data machines. The second cluster ran the
[independent check](independent-check.md) instead of `verify`. Clients now time out after 5 s instead of 30; pgjdbc then takes
about as long again to give the connection up.

| Runs | Commit | Useful | Executions | Refusals outside the total outage and the 18 s after it | Independent check |
|---|---|---|---|---|---|
| 5 to 7 | `9ab2e07` | 92.4%, 92.4%, 92.9% | 0.98, 1.03, 1.03 | 6, on a coordinator that had just resumed | 3 answers under 1%; 16 needless `22023` |
| 8 to 10 | `50b8942` to `86af035` | 92.2% together | 0.96, 1.05, 1.00 | 3, 19 s after the restart | No violation |

Refusals by a capacity estimate are gone ([admission.md](admission.md)). The useful-answer rate did not move, because four windows set it: the paused
coordinator, the total outage, and the two in which a tenth or nine tenths of a small data set are missing. A client that sent a slow query to a second
coordinator would repair the first; no PostgreSQL driver does.

## The peak scenario on one machine, by commit

| Commit | Duration | Useful | Healthy p50 / p99, ms | CPU per query | Note |
|---|---:|---:|---|---:|---|
| `4692d8d` | 180 s | 99.90% | 221 / 1,318 | 1.94 s | The baseline |
| `8ff7de3` | 300 s | 100% | 92 / 544 | 1.64 s | |
| `5ea75c1` | 180 s | 100% | 130 / 965 | 2.17 s | With heavy-key splitting and wider intervals for rare groups |
| `5983b45` | 180 s | 100% | 92 / 381 | 1.76 s | With the positional codec and the new JVM options |

The third row is slower than the second. The default data has split keys, which add a fragment to per-customer
queries, and a shorter run gives JIT warm-up more weight; the two effects were not separated.
