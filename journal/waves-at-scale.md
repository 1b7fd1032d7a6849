# Waves and exchanges on many machines

## Questions

One machine holds 16 nodes with 250 partitions each, or 200 nodes that share 32 cores. Neither shows these:

1. With 2,000 nodes of two partitions, a first wave touches few nodes, and a last wave all of them. Are the peak scenario, the surge and the burst
   answered on time there, and what saturates first: the nodes, the aggregators or the coordinators?
2. An exchange's messages grow with the node count. Is the join to 5 million competitor prices exact within the deadline on 2,000 nodes?
3. Do waves raise the useful share on the full-depth slice, where each node needs 8 vCPUs and 32 GiB of its own?
4. The first runs left open whether the slice regressed or the machines were slower, and what a node spends its time on there. That needs 095798ba and this build alternately on the same five machines.
5. Do the fixes for the surge, the burst and the join hold on 2,000 nodes? On one machine the nodes and coordinators share cores and no network delays a first packet.

## First runs

These are of 06706072, once each, and were not alternated with an older build. The machines' speeds differ by up to a factor of 2, and their network is tunneled.
[performance.md](../docs/performance.md) has the commands and the tables. The runs on 2,000 nodes followed each other on one cluster: peak, surge, burst, zone loss, join.
That cluster was ready 36 s after its processes started, and loaded 10 million lines in 31 s. Its first 95 queries were all answered, with a median of 1.05 s.

### 2,000 nodes

- **Peak.** Both misses are `category_elasticity`. A sampled machine was about 10% busy. All 137 approximate answers had late partitions.
- **Surge.** That machine was 97% busy at five times the peak rate, so a query cost about twice as much. Answers included 91% of the data on average, and still only 40% were useful.
  At least 714 of the 810 approximate ones had partitions that were "late while running". The hypothesis is that the bounds for those partitions make the intervals wide. Each of the five coordinators has its
  own window of 12 scans, so together they start more than the nodes finish, instead of planning smaller samples. The one batch took 18 s.
- **Burst.** Of 706 refusals, 507 could not complete a result, and 158 had under 1% of the partitions with the others late. Two sampled coordinators were at least 60% idle in 5 s averages.
  A congested first wave requests exactly the minimum of 40 partitions, so one late node refuses the query ("38 of 4000"), and waves that wait hold the 32 slots of `WaveScheduler`.
  Why the nodes were late is unknown. The burst followed 45 s without queries, and this network delays the first packet to an idle peer; new TLS connections are the other suspect.
- **Zone loss.** The four approximate answers all reported no quorum. The zone was cut off for about 50 s of the 5 minutes in the requirements, as the only fault.
- **Join of 10 million lines to 5.4 million prices.** In exact mode it took 8.9 s, then 4.7 s. In a third run of 5.9 s the three stages took 0.6, 1.1 and 0.9 s. The other 3.3 s were not attributed; the suspect is the
  exchange's control messages, which bypass the aggregators. With default settings, all seven runs returned bounds without an estimate, from 60 partitions. Its exact result was not checked against a reference.

### Full-depth slice

**Fewer answers are exact than with 0.2.0:** 23% without faults (69%), and 42% and 35% in the peak scenario (53% and 67% with the same seeds). None failed, where 0.2.0 had 9 and 2 failures, and 9 in the surge.
0.2.0 had 97.2% useful answers; there is no such figure for this build, because the reference failed, as follows. The run without faults began right after those failed exchanges, which may have evicted the page cache.

In exact mode, `count(DISTINCT customer_id), count(DISTINCT product_id) ... GROUP BY channel` failed its 30 s deadline in every attempt. `ShuffleChooser` counted the customers as merge state and chose an exchange,
which cannot divide two distinct arguments, and so sent a billion rows by `channel`. From 99e0b082 such a grouping stays in the query tree; that has not run on the slice.
Three other exact distinct counts took 5 to 8 s, four at a time. They probably take an exchange too, although a distinct count of the distribution key needs none.

## After the fixes

[overload-control.md](overload-control.md) and [exchanges.md](exchanges.md) describe the changes. Each build ran on a new set of 200 machines, so the columns differ in hardware too, and no change was timed alone.

| 2,000 nodes | 06706072 | 1b811b1b | 52c11879 |
|---|--:|--:|--:|
| Peak: queries; useful; exact | 665; 99.7%; 79% | 60 s only; 100%; 92% | 864; 99.8%; 73% |
| Peak: p50 / p99, ms | 375 / 2,142 | 222 / 934 | 223 / 1,256 |
| Surge: useful; refused; late | 40%; 7; 7 | 97.7%; 0; 1 | 92.7%; 0; 1 |
| Bursts of about 1,000: refused | 706 | 5 and 10 | 198 and 0 |
| Bursts: late | 27 | 0 and 22 | 41 and 0 |
| Zone loss: exact; p99, ms | 98.8%; 1,640 (50 s) | Not run | 99.6%; 1,295 (300 s) |
| Competitor join in exact mode, s | 8.9, 4.7, 5.9 | 1.7, 0.8, 0.9 | Not run |
| The same with the defaults, s | Bounds only | 0.9, 1.1, 0.8 | Bounds only, then 1.3, 2.1, 1.3 |

- **The hypothesis about the surge was half right.** The bounds for running partitions did make the intervals wide, but mostly because every started step counted as cut off, even one of a millisecond.
  0ed68e3c counted only steps that had used 1/32 of the round as CPU time. An independent test then found coverage of 55% and 88% where a few costly partitions held all matching rows, and d988c977 lowered the limit to 5 ms.
  Both later columns have the unsound limit, although their own coverage was above 98%. The surge has not run since.
- **The 22 late answers of 1b811b1b** probably waited in the client, since that burst had 1,036 arrivals for 1,000 connections.
- **The 198 refusals of 52c11879** were all queries of one coordinator. It planned for up to a second, and its event loop ran 2.4 s late. The other four refused none, nor did it a minute later. Its log shows no pause, and its CPU was not recorded.
- **The slice had not regressed as much as it seemed.** On the same machines and arrivals, without faults, 52ebd01e was exact for 47% of 349 queries and 095798ba for 50%. The 69% of 0.2.0 came from other machines.
  52ebd01e already planned only 2 pricing queries with an exchange, where 06706072 planned more.

The peak scenario on the slice, with seed 31 and 761 queries, in this order on the same five machines:

| Build | Warm-up, s | Useful | Exact | p50 / p99, ms | Executions per partition |
|---|--:|--:|--:|--:|--:|
| b5f658a2 | 45 | 90.7% | 44% | 2,103 / 2,851 | 1.03 |
| f2f7e4c5 | 100 | 94.6% | 56% | 1,693 / 2,851 | 1.08 |
| 095798ba | 100 | 93.4% | 60% | 1,478 / 2,855 | 0.99 |
| 52c11879 | 100 | 95.4% | 58% | 1,670 / 2,706 | 1.14 |

No query failed or was late. One run of each build does not show a gain. Two further pairs, a run without faults and a surge were started, but the machines were released before their results were copied.

## Remaining work, in order

1. Repeat the surge with the limit of 5 ms, and record the CPU of every coordinator during a burst.
2. On the slice, `repurchase_price_ratio`, `category_elasticity` and `line_price_spread` are useful only when nearly exact. The second has its rows after 1.5 to 1.9 s, and the coordinator then fails to finish their estimates in time.
3. The first exchange after a start misses the deadline.
