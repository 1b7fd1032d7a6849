# A cluster refused queries in the first seconds after its start

- **Found by** fault runs; a model wrote the script.
- **Symptom.** After a restart of 11 processes on 6 cores, up to 14 of 60 queries at 6 a second got `53000`, mostly with "its first wave had failed".
- **Cause.** Cold processes need about four times the core time, and the compilers took 5.4 of the first 18 core seconds. Each coordinator started every last wave, and a first wave only after half of the deadline.
  A first wave has precedence within a node, but not over other processes. It then took 1.2 to 2.4 s, and no time was left.
- **Fix.** For a coordinator's first 32 queries, one slow last wave makes the first waves of its role due, with the lowest cap on their groups, and holds back its further last waves.
  The warm-up also runs the size estimates of a real query, and [large groupings](healthy-regression-has-no-value.md) first run without statistics.
- **Measured** over repeated restarts, without the ahead-of-time cache, on a busy machine:

  | Build | Refused |
  |---|---|
  | Before | 14 of 60 |
  | Large groupings first run without statistics | 8 of 180 |
  | And the throttle, with the lowest cap | 1 of 480 |
  | And the warm-up; the statistics wait for a running first wave | 0 of 480 |

- **Rejected.** A window that starts at 1 would sample the first burst of light queries. A longer warm-up delays every start.
- **Tests.** `WaveSchedulerTest.slowLastWaveOnColdProcessesDelaysOnlyTheLastWavesOfItsRole`, and the script `cold_cluster_refuses_queries.py`.
- **Cost.** Among those first queries, some that would have been exact near their deadline are approximate.

## Second fix: queries on the stored data

CI still saw 13 of 60 refused. With 14 busy loops beside the cluster on its 6 cores, 16 were.

- **Cause.** In the first 3 s, the compilers took a third of the CPU time, the event loops a fifth, and the nodes' collections 0.8 s while their heaps grew from 16 MiB. Even first waves then did not end in 2 s. The warm-up of each process has too few rows to compile a loop, and opens no connection to another process.
- **Fix.** If `cluster start` has started every node, and the cluster has 100,000 rows or more, it groups the largest table with its foreign keys through each coordinator before it returns: twice on all data, and twice on 5% (`ClusterWarmUp`).
- **Measured** with those busy loops, one restart for each figure:

  | Before the 60 queries, on each coordinator | Refused |
  |---|---|
  | Nothing | 16 |
  | One filtered count | 4 |
  | The warm-up | 3, 1, 0, 3 |

- **Tests.** `ClusterWarmUpTest`, which checks that the queries run, and the script.
- **Cost.** That restart took about 21 s instead of 16. The scans add at most 12 s, and appear in `cohash.queries`.
- **What remains.** On cores that other programs saturate, last waves in one process still starve first waves in another, so the script stays an expected failure. Processes that are started without `cluster start`, or only some of them, get no such warm-up.
