# Hedging and failure detection

## Problem

With 0.2% of 8,000 replicas slow, nearly every query meets one. Retrying late partitions fixes that, but a
busy cluster makes every partition late, and the retries then double its load. The target is 1.05 executions
per partition, and yet a paused node of a 2-node cluster needs half of all partitions hedged at once.

## Design

Lateness alone says little, so the aggregator separates four cases.

| Evidence | Meaning | Action |
|---|---|---|
| The node reports a partition as blocked, or executing without processing rows for 500 ms | stuck replica | hedge it, with reserved tokens |
| The node reports it running and progressing | large partition | nothing: the other replica would be no faster |
| It is still queued long after three quarters of the nodes finished | slow node | hedge, if tokens remain |
| The node's event loop does not answer a ping | paused or cut off | hedge after 30 ms, fail over after 140 ms |

The bucket gains 0.03 tokens per requested partition and holds two nodes' partitions. Failover needs no
tokens, since it replaces work that is not running. The ping timeouts add multiples of the 90th percentile of
all peers' recent delays, and time during which the observer itself was descheduled is not counted.

An injected delay blocks a partition before it reaches a worker, so the node knows after 10 ms that it is
blocked. A real hang inside the engine takes 500 ms to notice. The benchmark's latencies show the first case.

## Three policies

Commit fde1369 has all three behind a property; 7126832 removes the losers. All of them fail over from dead
nodes. "Retry" repeats whatever is unfinished after 300 ms, without a budget. The figures are for the queries
in which every partition had a healthy replica, one run each.

| Setting | Policy | Exact | p50 / p99, ms | Executions |
|---|---|---|---|---|
| 40 node processes, 800 partitions, 60 s | wait | 18.8% | 1,632 / 1,910 | 1.008 |
| | retry | 100% | 335 / 664 | 1.005 |
| | budget | 100% | 51 / 230 | 1.005 |
| Simulated, 2,000 nodes, 20 ms a partition | wait | 0% | 1,875 / 1,875 | 1.000 |
| | retry | 100% | 335 / 355 | 1.002 |
| | budget | 100% | 123 / 196 | 1.002 |
| Simulated, 200 nodes at 86% utilization | wait | 0% | 1,943 / 2,325 | 0.947 |
| | retry | 27.7% | 1,631 / 2,137 | 1.766 |
| | budget | 79.1% | 1,528 / 2,331 | 0.948 |

Ratios below 1 are per partition of the table, and come from admission sampling some queries. Retries cost
nothing while the cluster is idle, which is why they look harmless in a test. The simulated runs draw faults
and latencies from one random stream, so each policy met different faults.

## Mistakes

- **Finished results waited for the blocked partition.** The node reported the stall after 10 ms and the hedge
  returned soon after, but the node's next poll still named that partition and ran its full 100 ms. On real
  machines the median was 155 ms with slow replicas and 55 ms without, which looked like the hedge delay. A
  node now reports as soon as only blocked partitions remain. With the admission change of the same commit
  (3bcf557), the healthy median at 200 nodes fell from 221 to 92 ms; the machine was also quieter.
- **Adaptive timeouts do not cover sudden saturation.** The percentile needs samples, and the first query on 16
  cold nodes and 4 cores had none: it failed over to 6,750 executions of 4,000. Now, if more than a tenth of a
  cell (at least three nodes) is silent, failover waits until a third of the timeout. A real mass failure waits
  that long anyway. That query was not measured again.
- **Waiting until the deadline for one partition that is slow on both replicas** left large results too little
  time to finish. A best-effort round now ends at two thirds of its timeout if less than 1% is missing and all
  of it is blocked. It forgoes the exact answers that would have arrived in the last third.

## How long to wait for a partition that is blocked on every replica

In simulation (40 nodes, one down, delays of 1 to 10 s, 400 s), for the queries that met such a partition:

| The round ends at | Exact | Mean latency |
|---|---:|---:|
| two thirds of its timeout | 33 of 656 | 1,467 ms |
| one third | 17 of 781 | 752 ms |

Two thirds stays. Both are well inside the deadline, and an exact answer is always useful, which is the measured goal.
A replica that is slow to apply a commit is also reported as blocked, and at one third a healthy pair would more often be given up.

## Executions under machine faults

One fault run on real machines had 1.076 executions per partition. The faults themselves do not explain that. In
simulation (36 nodes, peak rate, a fault of 30 s in a run of 45 s):

| Fault | Reported | Executed |
|---|---:|---:|
| Both aggregators paused | 1.004 | 1.004 |
| Two other nodes paused | 0.999 | 0.999 |
| Four nodes cut off, aggregators among them | 0.998 | 0.994 |
| The aggregators' outgoing traffic lost | 1.004 | 1.000 |

Local runs exceed 1.05 only when the cores are saturated (1.10 to 1.34). The likely cause is that starved nodes look
silent, and failover, unlike hedging, has no budget. Three later fault runs on real machines had 0.980, 1.031 and 1.029.

Delay injection is off by default, because it lets any peer slow every query.
