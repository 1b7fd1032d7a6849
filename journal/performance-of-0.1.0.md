# Performance of release 0.1.0

The published figures of commit bd0cb08, for 36 queries. "Tag `baseline`" is commit 4692d8d.

## 2,000 nodes

```sh
bin/cohash generate --url URL0 ... --url URL4 --lines 1000000000 --seed 8 --batches 200 --jobs 10 --slices 2 --slice I
bin/cohash bench --url URL0 ... --url URL4 --credentials DIRECTORY --lines 1000000000 --seed 8 \
  --reference cluster --warm-up 5 --duration 183 --fault-seed 1 --query-log queries.csv
```

2,000 node processes with `--fault-injection` ran on 200 virtual machines (4 AMD EPYC vCPUs and 16 GiB each), with 5 coordinators
(8 vCPUs, 24 GiB heap), 4,000 partitions, a billion lines and mutual TLS. The nodes used the serial collector with
`-Xmx1g -Xmn192m`, default C2 thresholds and no Vector API, and had run about 1,400 queries. The network is tunneled: a
round trip takes at least 2 ms, a connection carries under 90 MB/s, and the machines' speeds vary.

In the peak scenario 20,000 queries an hour arrive over 300 connections, 0.2% of the replicas are slow, 1% of the nodes are
down, and a batch of 100,000 lines loads every 30 s. With `--url`, a node that is down is paused. With `--reference cluster`, each
answer is checked against an exact query at its version after the run, not against DuckDB.

| Figure | Target | Seed 1 | Seed 2 | Seed 3 | Seed 7 |
|---|---|---:|---:|---:|---:|
| Queries | | 1,020 | 1,027 | 1,042 | 887 |
| Useful-answer rate | 99.5% | 99.90% | 99.51% | 99.81% | 99.89% |
| Late answers; refusals | 0 | 0; 1 | 5; 0 | 0; 2 | 1; 0 |
| Exact | | 89.5% | 89.6% | 91.4% | 91.2% |
| Latency p50, ms | | 225 | 225 | 262 | 252 |
| Latency p99, ms | | 2,344 | 2,609 | 2,226 | 1,837 |
| Executions per partition | 1.05 | 1.010 | 1.012 | 1.014 | 1.010 |
| With a healthy replica of every partition: exact | 99% | 99.5% | 99.1% | 99.6% | 100% |
| The same queries: p99, ms | 1,000 | 2,069 | 2,706 | 2,062 | 1,703 |
| Coverage of approximate answers | 93% | 98.2% | 97.2% | 98.4% | 98.4% |
| Batch acknowledgement, p50 and slowest, s | 2 | 1.8, 6.6 | 1.7, 2.6 | 4.4, 5.4 | 1.9, 3.1 |
| Wrong or mislabeled answers | 0 | 0 | 0 | 0 | 0 |

The healthy p99 and the batch latency miss their targets, and nine queries missed the deadline although their partitions had responded.
All nine were `product_revenue` (94,000 groups) or `median_line` (several hundred thousand distinct values). Without those two and
`top_products`, the p99 of exact answers was 756 ms. Only seed 7 had both of the coordinator's [merge changes](large-results.md#the-coordinators-merge).

Capacity lies between 20,000 and 30,000 queries an hour: at the higher rate, 98.99% of 497 answers were useful. Tag `baseline` has
only run [on one machine](#peak-scenario-on-one-machine).

### Lost machines

Machines were cut off without warning, at the peak rate and without other faults, for about 20 s. Each of the first three
levels had two different sets of survivors. The rows include the first queries after the loss.

| Partitions left | Queries | Late | Refused | Coverage, mean per answer | Useful | p50 / slowest, ms |
|---|---:|---:|---:|---:|---:|---|
| 46 and 49% | 220 | 1 | 0 | 99.1% | 85.9% | 2,264 / 3,137 |
| 5% | 246 | 0 | 0 | 99.1% | 74.4% | 674 / 2,633 |
| 1.1% | 252 | 0 | 2 | 99.2% | 47.2% | 260 / 2,916 |
| 0.9% | 43 | 0 | 43, as promised | | | 129 / 954 |

At 1.1%, one machine does nearly all the work, and two queries lacked the 40 partitions by their deadline. Exact answers returned 0.5 to 6.1 s
after the machines did, and the last approximate one came within 13 s; five of the 550 queries in those periods were late. The outages were
shorter than the repair grace period, so nothing was rebuilt.

| During the peak scenario, with a batch every 10 s | Queries | Useful | Slowest, ms | Batches |
|---|---:|---:|---:|---|
| The coordinators' leader cut off for 35 s | 193 | 76.2% | 12,253 | None failed; one that was sent to it took 23 s |
| 5% of the machines cut off | 219 | 100% | 2,896 | None failed; one waited 43 s |

The slow queries of the first row are clients that wait for their socket timeout. With 5% of the machines gone, a paused node
often leaves a partition without a replica, and a batch then waits for it.

### What grows with the node count

Each size has 500,000 lines and two partitions per node. The coordinator's figures are the range over the five, at the peak rate.

| | 250 nodes | 1,000 nodes, 3 vCPUs per machine | 2,000 nodes |
|---|---:|---:|---:|
| Latency p50, ms | 104 | 501 | 239 |
| `product_revenue` on the idle cluster, ms | 1,046 | 1,200 | 1,154 |
| Coordinator CPU, cores | 0.06 to 0.09 | 0.16 to 0.30 | 0.16 to 0.30 |
| Received by a coordinator, MB/s | 0.5 to 0.7 | 2.1 to 3.9 | 3.2 to 6.6 |
| TCP connections of a coordinator | 900 | 2,850 | 5,300 |
| Raft log per batch of 100,000 lines, in entries of 256 KiB | | | about 2.5 MB |
| Loading the history | 58 s | 133 s | 226 s |

The median at 2,000 nodes is 2.3 times that at 250, and the target is 1.5. [journal/scale.md](scale.md) has the bottlenecks and each miss.

## Projection to 60 TB

**This is arithmetic, not a measurement.** It takes 60 TB as 600 billion lines of 100 bytes: 150 million per partition, so that a node
scans 300 million and stores 600 million.

| A node needs | Projection | From |
|---|---|---|
| CPU per query | 1.5 core-seconds on average; 9 for the worst query | 5 ns per line over the [mix](#depth); [full-size partitions](#full-size-partitions) |
| Cores at the average rate, 2,000 queries an hour | 8 | The worst query then takes 1.4 s, and 2.7 s on the survivor of a pair |
| Cores at the peak rate | 32 | 8 are busy, or 16 on a survivor; the run above met its useful-answer rate at a quarter busy |
| Disk | 60 GB | 9 GB at the measured 15 bytes a line, twice that for rows twice as wide, and room for compaction and rebuilds |
| Memory | 32 GiB | A 12 GiB heap for 32 workers, and the page cache for its data |

The first load takes about **28 hours**. Five coordinators with 8 vCPUs sustained 6 million lines a second from 20 parallel
batches, and 5.3 million from 15; [one connection](#loading) loads 1.2 million. Rows of twice the retail data's width need about
twice the coordinator cores for that rate. Key checks and compaction at that depth have not been measured.

The design stops scaling where one coordinator does the work of the whole cluster:

- A result costs it groups times cells. 100,000 groups in 50 cells already take a third of the deadline.
- All loaded bytes pass through at most five coordinators, and replicated tables go from one of them to every node (46 s for 100,000 rows).
- Each commit carries statistics for every partition that it touches, and a coordinator holds nearly three connections per node.

## Peak scenario on one machine

```sh
bin/cohash bench --nodes 200 --lines 4000000 --duration 180
```

200 node processes in 5 cells, 3 coordinators and 4,000 partitions share one otherwise idle virtual machine
(32 AMD EPYC vCPUs, 125 GiB), with mutual TLS. Half of the nodes that are down are killed, and half paused. Every
answer is checked against DuckDB. Each column is one run of the same 1,006 queries.

| Figure | Target | Current | Tag `baseline` |
|---|---|---|---|
| Useful-answer rate | 99.5% | 100% | 99.90% |
| Exact | | 85.0% | 84.8% |
| Latency p50 / p99 | | 103 / 1,619 ms | 243 / 2,659 ms |
| Executions per partition | 1.05 | 1.002 | 1.010 |
| With a healthy replica of every partition: exact | 99% | 100% | 99.76% |
| The same queries: p50 / p99 | p99 1 s | 92 / 381 ms | 221 / 1,318 ms |
| Coverage of approximate answers, all queries | 93% | 99.2% | 98.6% |
| Coverage, lowest single query | 93% | 90.0% | 89.3% |
| Batch acknowledgement p50 / slowest | 2 s | 1.4 / 2.2 s | 2.6 / 4.5 s |
| CPU of all processes per query | | 1.76 s | 1.94 s |
| Broken promises | 0 | 0 | 0 |

The lowest single coverage is from four answers; that query covers 98.6% or more in 500 draws. TLS costs about 4% of the CPU
per query, by one run with `--plaintext` and one without.

## Machine faults

```sh
bin/cohash generate --url URL0 --lines 4000000 --batches 4 --seed 5
bin/cohash bench --url URL0 --url URL1 --url URL2 --credentials DIRECTORY --lines 4000000 --seed 5 \
  --warm-up 20 --duration 600 --fault-seed 4 --query-log queries.csv
```

The peak scenario ran three times for 600 s on 40 nodes, two on each of 20 virtual machines with 2 vCPUs, and 3 coordinators with
4 vCPUs, while the faults below were added one after another, to other machines each time. Each row covers a fault of 20 to 60 s and the
recovery after it. The destroyed machine's partner was paused for the 14 s before. The same machines ran a second cluster under the
[independent check](../docs/guarantees.md), which found no violation.

| Fault | Queries | Useful | Exact | p50, ms | Slowest, ms |
|---|---:|---:|---:|---:|---:|
| Power loss on a data machine | 734 | 100.0% | 54.9% | 806 | 2,253 |
| A data machine paused | 688 | 100.0% | 83.1% | 132 | 1,857 |
| A coordinator paused | 661 | 78.7% | 95.0% | 104 | 11,819 |
| Both machines of a pair cut off | 658 | 91.6% | 36.3% | 127 | 1,620 |
| One-way partition of a data machine | 674 | 100.0% | 74.6% | 124 | 1,784 |
| A coordinator cut off from its quorum | 695 | 99.9% | 59.3% | 183 | 2,350 |
| Slow disks on a coordinator and a data machine | 683 | 100.0% | 80.8% | 97 | 2,342 |
| Clocks wrong by 3 hours and 2 days | 637 | 100.0% | 84.5% | 95 | 1,778 |
| A data machine destroyed and replaced | 1,608 | 99.7% | 40.9% | 1,518 | 2,602 |
| Power loss on a coordinator | 775 | 100.0% | 93.5% | 94 | 1,655 |
| All but two data machines cut off | 765 | 75.0% | 54.2% | 472 | 2,300 |
| Power loss on every machine | 1,535 | 74.0% | 60.8% | 165 | 5,238 |
| All | 10,119 | 92.2% | 65.1% | 150 | 11,819 |

No answer was wrong or mislabeled, no acknowledged batch was lost, and coverage was 98.5 to 98.8%. There were at most 1.046
executions per partition. A batch took about 2 s at the median and 22 s at most; 3 of 60 could not connect, and were sent again.

- Every late answer is a client of a paused coordinator, which waits twice its socket timeout of 5 s, or follows the total power loss.
- Every refusal was during the total power loss, or within 20 s of the restart.
- With a machine down, one of its partner's replicas is often slow too. The query then waits about 1.5 s and
  answers without that partition.

## Fan-out

Many nodes with small partitions measure the fixed costs of a query. All figures in this section are from one otherwise
idle virtual machine (32 AMD EPYC vCPUs, 125 GiB), with 3 coordinators, 4,000 partitions and mutual TLS.

### Capacity

```sh
bin/cohash cluster start --directory D --nodes 200
bin/cohash bench capacity --cluster D --lines 4000000 --batches 2 --warm-up 27 --duration 10 --steps 3
```

Capacity is the highest Poisson rate of the pricing mix, without faults or loads, at which 99% of the answers are
useful and 99% of the partitions are included. Every answer is checked against DuckDB. For `baseline`, run the first
command from a checkout of that tag. The larger size uses `--lines 24000000 --batches 3`.

| 200 nodes | Current, queries/s | Tag `baseline`, queries/s | Ratio | CPU per query at that rate, s |
|---|---:|---:|---:|---|
| 4 million lines | 25.9 | 14.1 and 19.1 (two runs) | 1.4 to 1.8 | 1.1; `baseline` 1.7 and 1.3 |
| 24 million lines | 13.2 | 6.6 | 2.0 | 1.8; `baseline` 2.3 |

The target of 3 times `baseline` is missed. Each figure is one run with short steps, so it is good to about 20%; the
command's defaults are longer. A query costs a node about 3 ms before its first row, and
[journal/fixed-costs.md](fixed-costs.md) explains why.

### One node

| Mean of 200 nodes | Current | Tag `baseline` |
|---|---:|---:|
| Idle memory, proportional (the goal is 100 MiB) | 88 MiB | 111 MiB |
| Idle memory, resident, with the JDK's shared pages | 113 MiB | 133 MiB |
| Idle CPU | 0.4% of a core | 0.4% |
| CPU to start and warm up | 3.1 s | 4.6 s |

These are `Pss`, `Rss` and the CPU times in `/proc`, 5 to 13 s after `cluster start` returns. A query without faults
takes 2 messages per node and 2 per cell. [deployment.md](../docs/deployment.md#jvm-options) has the JVM options.

### 500 nodes on one machine

```sh
bin/cohash bench --nodes 500 --lines 4000000 --warm-up 40 --duration 90
```

| Peak scenario, one run of 486 queries | Value |
|---|---|
| Useful-answer rate | 95.5% |
| Exact; late; refused | 76.1%; 2.9%; 0.4% |
| Latency p50 / p99 | 265 / 3,228 ms |
| With a healthy replica of every partition: exact, and p99 | 93.9%, 3,253 ms |
| Executions per partition | 1.005 |
| Coverage of approximate answers | 99.6% |
| CPU of all processes per query | 3.1 s |
| Peak memory of the machine | 88 GiB |
| Wrong or mislabeled answers | 0 |

This size misses the scenario's targets on one machine: 14 queries were late, and two were refused because no partition
responded by the deadline. The cluster needs 17 of the 32 vCPUs on average, with 16 JVMs to each.

## Overload

```sh
bin/cohash bench overload --nodes 200 --warm-up 30 --duration 15
```

200 nodes, 3 coordinators, 4,000 partitions and 4 million lines on one machine (32 AMD EPYC vCPUs). Each of
300 analysts has a role, clients retry a failed query twice, and every answer is checked against DuckDB. The table has two
runs with `--scenarios BURST,SUSTAINED,FAIRNESS`, whose saturated throughputs were 22.6 and 24.1 queries a second.
No query failed after its retries; latency includes them.

| Load | Run | Queries | Late | Retries | Mean sample | Coverage | p50 / p99, ms | Executions per partition asked |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| A burst of 2 s | 1 | 317 | 0 | 0 | 20.3% | 98.3% | 1,697 / 2,582 | 1.027 |
| | 2 | 317 | 0 | 0 | 20.9% | 98.8% | 1,517 / 2,082 | 1.068 |
| 10 times the throughput | 1 | 3,408 | 2 | 2 | 9.3% | 98.6% | 1,588 / 2,343 | 1.006 |
| | 2 | 3,637 | 26 | 24 | 9.0% | 98.6% | 1,592 / 2,719 | 1.008 |
| One user's heavy queries, at the throughput | 1 | 319 | 0 | 0 | 23.0% | 100% | 1,717 / 2,374 | |
| | 2 | 334 | 0 | 0 | 24.8% | 100% | 1,881 / 2,394 | |
| The other users meanwhile, at a quarter of it | 1 | 93 | 0 | 0 | 85.6% | 98.5% | 1,516 / 2,654 | |
| | 2 | 95 | 0 | 0 | 85.2% | 98.0% | 1,931 / 2,580 | |

Every query that arrived more than 0.5 s after the end of the overload was exact. Two targets are missed: at 10 times the
throughput up to 0.7% of the queries are late, and one burst exceeded 1.05 executions per partition.

In one run of all scenarios, on commit 6bbe442:

- A query that is too heavy for its deadline was answered from 811 partitions, with none cut off while running.
- That query kept 30.8 cores busy. From 0.2 s after its cancellation the cluster used 0.4 cores, and after its deadline 0.8; idle, 1.0.

## Paused and killed nodes

The same run sends a signal to one node while two clients repeat a query, four times with each signal. Half of the nodes
are the busiest ones, which aggregate. It then restarts processes under a quarter of the throughput. Every answer was exact.

| Fault | Result |
|---|---|
| A node paused in mid-query | adds 78 to 217 ms to the slowest query |
| A node killed in mid-query | adds 6 to 13 ms |
| A node killed and restarted | the slowest of 151 queries takes 388 ms |
| A coordinator killed and restarted | the slowest of 165 takes 341 ms |

With 16 nodes and a million lines on 4 cores, single join queries through psql directly after `kill -STOP`:

| State | Answer | Time |
|---|---|---|
| 15 nodes paused: the first query; the next | 500 partitions | 1,169 ms; 127 ms |
| All paused | SQLSTATE 53000 | 1,005 ms |

## Depth

```sh
taskset -c 0-3 bin/cohash bench depth --lines 20000000 --partitions 1 --executions 1
```

One partition, loaded in 20 batches onto two nodes, answers the 36 pricing queries with fresh literals through the
PostgreSQL protocol, alternately with DuckDB 2.0 on one thread. The ratio is DuckDB's CPU time over that of all
Cohash processes, from the median of three rounds. Every answer is checked. The hardware is 4 vCPUs of an AMD EPYC
with AVX-512, on a machine that other work saturated, so one query varies by a factor of two between rounds.

| Variant | Geometric mean (each round) | Worse than DuckDB | One copy on disk; DuckDB |
|---|---|---|---|
| As above | 6.6 (6.3, 6.0, 6.5) | `daily_orders`; `median_line` is level | 292 MB; 266 MB |
| `JAVA_TOOL_OPTIONS=-XX:UseAVX=2` | 5.7 (5.5, 5.5, 5.4) | `daily_orders` | |
| `--workload DENORMALIZED`: DuckDB reads one wide table | 2.6 (2.5, 2.5, 2.5) | 4 queries | |
| `--workload TPCH --lines 12000000 --batches 10 --warm-up 20`: scale factor 2, fixed literals | 1.6 (1.4, 1.5, 1.8) | q2, q10, q11, q13, q17, q20, q22; q20 by 5 times | 1,111 MB; 635 MB |

The target of 5 is met, and that of no worse query is not: a query costs the coordinator about 10 ms, which is more
than DuckDB needs for `daily_orders`. A processor that really lacks AVX-512 has not been measured with this
release. TPC-H takes more disk because text is not compressed. Joins gain most and plain scans least;
[journal/engine.md](engine.md#roofline) has the roofline.

| Query | Node CPU ms | Coordinator CPU ms | DuckDB CPU ms | Ratio | Worst round | Ratio with AVX2 | Against the wide table |
|---|--:|--:|--:|--:|--:|--:|--:|
| `discount_cost` | 58 | 8 | 131 | 2.0 | 1.2 | 1.4 | 2.1 |
| `discount_summary` | 120 | 13 | 389 | 2.9 | 2.8 | 2.9 | 3.0 |
| `period_revenue` | 6 | 12 | 86 | 4.8 | 4.6 | 6.3 | 0.4 |
| `monthly_segment_revenue` | 51 | 9 | 1,068 | 17.8 | 4.7 | 9.6 | 2.3 |
| `category_region_margin` | 160 | 10 | 3,414 | 20.1 | 17.5 | 15.7 | 7.2 |
| `category_margin_rate` | 78 | 8 | 1,262 | 14.7 | 7.8 | 6.4 | 3.1 |
| `product_revenue` | 113 | 43 | 738 | 4.7 | 2.9 | 3.2 | 3.8 |
| `top_products` | 84 | 12 | 226 | 2.4 | 2.3 | 1.6 | 4.6 |
| `top_stores` | 53 | 11 | 1,560 | 24.3 | 16.9 | 20.4 | 2.2 |
| `deep_discount_brands` | 112 | 22 | 919 | 6.8 | 6.7 | 5.3 | 2.3 |
| `realized_price` | 100 | 12 | 844 | 7.5 | 5.0 | 7.3 | 2.1 |
| `promoted_share` | 100 | 15 | 467 | 4.1 | 3.8 | 3.2 | 1.8 |
| `promotion_lift` | 108 | 10 | 345 | 2.9 | 1.9 | 2.1 | 2.9 |
| `price_bands` | 49 | 6 | 266 | 4.8 | 4.6 | 3.0 | 3.8 |
| `weekday_demand` | 112 | 32 | 641 | 4.4 | 3.1 | 4.7 | 1.4 |
| `weekly_product_price` | 13 | 10 | 172 | 7.5 | 5.3 | 4.5 | 0.6 |
| `daily_orders` | 4 | 11 | 7 | 0.5 | 0.5 | 0.5 | 0.6 |
| `guest_revenue` | 90 | 15 | 2,070 | 19.7 | 17.2 | 19.7 | 3.2 |
| `loyalty_discount` | 195 | 10 | 1,495 | 7.3 | 5.2 | 6.3 | 2.3 |
| `rare_segment_revenue` | 66 | 16 | 171 | 2.1 | 1.9 | 2.2 | 1.4 |
| `discount_range` | 52 | 32 | 1,932 | 23.0 | 22.7 | 17.0 | 2.9 |
| `below_cost_sales` | 133 | 10 | 1,204 | 8.4 | 7.1 | 6.5 | 2.8 |
| `year_over_year` | 58 | 12 | 1,610 | 23.0 | 21.7 | 16.8 | 1.6 |
| `refund_reasons` | 8 | 10 | 141 | 7.8 | 7.1 | 7.7 | 9.0 |
| `signup_cohorts` | 120 | 23 | 426 | 3.0 | 2.5 | 3.8 | 2.1 |
| `store_category_revenue` | 92 | 12 | 2,646 | 25.2 | 21.8 | 24.6 | 3.4 |
| `high_spenders` | 490 | 15 | 3,245 | 6.4 | 3.4 | 6.6 | 3.4 |
| `basket_size` | 95 | 22 | 2,410 | 20.5 | 16.5 | 24.0 | 18.0 |
| `category_buyers` | 41 | 12 | 294 | 5.5 | 1.0 | 5.4 | 2.7 |
| `promoted_orders` | 53 | 11 | 865 | 13.5 | 5.9 | 12.2 | 10.3 |
| `lapsed_customers` | 16 | 24 | 189 | 4.6 | 4.5 | 7.5 | 6.2 |
| `above_average_lines` | 70 | 12 | 1,974 | 24.1 | 14.7 | 11.3 | 4.3 |
| `return_rate` | 177 | 10 | 1,151 | 6.2 | 6.0 | 7.2 | 4.8 |
| `median_line` | 107 | 53 | 161 | 1.0 | 0.3 | 1.2 | 0.6 |
| `category_share` | 66 | 16 | 460 | 5.6 | 5.0 | 4.1 | 1.6 |
| `discount_elasticity` | 133 | 20 | 859 | 5.6 | 4.7 | 4.8 | 3.5 |

## Full-size partitions

```sh
COHASH_JAVA_OPTIONS=-Dcohash.maxHeapMib=2048 taskset -c 0-3 \
  bin/cohash bench scale --cores 4,1 --executions 1 --warm-up 1 --evict
```

One node with a 2 GiB heap serves two partitions of 100 million lines, on the same hardware. All 36 answers are exact
and right, each within a memory limit of 253 MB. This is one run.

| Latency, ms | Geometric mean | Slowest query |
|---|--:|--:|
| 1 core | 603 | 6,097 |
| 4 cores | 191 | 1,317 |
| 4 cores, the first pass of a new process with a cold page cache | 400 | 3,514 |
| 4 cores, the page cache evicted before every query (1.1 GB read, by geometric mean) | 865 | 1,777 |

The last row stands for data much larger than memory; the disk is virtual and delivers 1 to 2 GB/s. The first pass
includes checksums, JIT compilation and scalar kernels, which are 2.5 times slower and serve the first few hundred
million rows. Its second query would have missed a 3 s deadline.

With the default `--cores 8,4,2,1` and a 4 GiB heap, on an AMD EPYC without AVX-512 that ran the ClickHouse
comparison on other cores, the medians of three runs are:

| Latency, ms | 1 core | 2 cores | 4 cores | 8 cores |
|---|--:|--:|--:|--:|
| `discount_summary` | 1,637 | 722 | 418 | 206 |
| `top_products` | 872 | 470 | 283 | 149 |
| `basket_size` | 971 | 484 | 301 | 180 |
| `category_buyers` | 471 | 270 | 185 | 131 |
| `high_spenders` | 5,302 | 2,741 | 1,537 | 903 |

A scan gets one worker per 4 million rows, up to the node's cores, and fewer if it has many groups. Joins to parents,
and groupings and joins by order, hold the state of 8,192 orders per worker. Those by customer run in several passes
when their state would exceed half the memory limit, which is why `high_spenders` is the slowest query. A window over
all orders by customer, or a grouping with millions of other keys, can still fail with `54000`; nothing spills.
[journal/full-size-partitions.md](full-size-partitions.md) has the details.

## Against ClickHouse

```sh
npm install chdb
NODE_PATH=node_modules bench/peers/compare-clickhouse
```

Each system has the same 8 vCPUs of an AMD EPYC without AVX-512, whose other cores ran `bench scale`, and 24 million
lines. Cohash and Debian's ClickHouse 18.16 run eight data processes, co-located by customer; for 18.16 the join and
the subquery are rewritten to run inside its shards. ClickHouse 26.7 is its makers' embedded build, with eight threads
in one process and no network. Both have the customer on each line item. After 40 warm-up rounds, each shape runs 15
times on each system, alternately and with fresh literals. All answers agree.

| Shape, median ms of each of three runs | Cohash | ClickHouse 18.16 | ClickHouse 26.7 | Lowest ratio: 18.16; 26.7 |
|---|--:|--:|--:|--:|
| Scan and aggregate | 32, 31, 32 | 93, 91, 103 | 70, 78, 81 | 2.9; 2.2 |
| Three-way join | 38, 36, 38 | 302, 316, 321 | 290, 290, 326 | 7.9; 7.6 |
| Per-customer subquery | 65, 63, 71 | 139, 132, 149 | 165, 176, 179 | 2.1; 2.5 |

Cohash's fixed cost is higher, and on 400,000 lines both releases of ClickHouse are faster.

## Loading

```sh
taskset -c 0-7 bin/cohash bench load --lines 32000000 --batches 8
```

One connection loads CSV into 4,000 partitions on two nodes, with both copies and all key checks, on 8 vCPUs of an idle
AMD EPYC machine. The target of 1 million lines a second is met once the JVMs have compiled the load path. Two runs:

| Batches of 4 million lines | Lines a second | CPU per batch: coordinator, nodes |
|---|---|---|
| First | 390,000 and 450,000 | 28 to 29 s, 36 to 46 s |
| Second | 860,000 and 930,000 | 12 to 13 s, 18 to 20 s |
| Third to eighth | 1,120,000 to 1,430,000 | 8 to 10 s, 7 to 14 s |
| All eight | 950,000 and 1,010,000 | |

```sh
bin/cohash bench load --nodes 200 --coordinators 3 --lines 4000000 --batches 4 --live-batches 100
```

This times 100 batches of 100,000 lines, without queries, while 1% of the nodes are killed or paused, other ones every 10 s. In one
run on 32 vCPUs of that processor, a batch was acknowledged in 0.98 s at the median, 1.32 s at p90 and 2.07 s at p99. The target of 2 s at p99 is
narrowly missed: the second batch took 2.50 s and the fourth 2.06 s, while the coordinators were cold. The other 98 took at most 1.89 s.

No batch of that run met a partition without a live replica. One that does waits for a replica to return. With
`--nodes 8 --lines 1000000 --batches 2 --live-batches 30 --down-percent 25` on 5 shared cores, 17 of 30 batches overlapped such a
time, and took 2.7 s at the median and at most 50 s.

[journal/layout.md](layout.md#figures-of-format-1) has the bytes on disk and the cost of many small batches.
