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
- **What remains.** A restart of only the nodes is not throttled, and a rate that saturates cold processes with first waves alone is still refused.
