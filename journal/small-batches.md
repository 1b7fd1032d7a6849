# Small batches while nodes are down

## The problem

With 1% of the nodes down and a live replica of every partition, a batch of 100,000 lines should be acknowledged within 2 s at p99.
The peak scenario reported 2.4 s at the median, from the six or so batches of a run. `bench load --live-batches 100` was written to see
the distribution: 200 node processes, 3 coordinators taking turns, and every 10 s two other nodes killed or paused, so that most
failures fall within a batch. All figures are from an otherwise idle machine with 32 AMD EPYC vCPUs.

A warm batch took about 1.0 s. The tail had two causes:

| Cause | Batches of 100 | Time |
|---|---|---|
| A node paused less than a heartbeat timeout ago | About 20 | 1.6 to 3.0 s |
| A coordinator's first batch | 3 | 4.1 to 5.1 s |

## Paused nodes

The guess was the 800 ms before a substitute is staged. That was half of it: a batch also has up to three rounds of lookups that reach every node
(customers, the orders of returns, the returns' own keys), and each waited 500 ms for the same node. Routing took up to 1.66 s instead of 0.2 s.

| Option | Assessment |
|---|---|
| Ask both replicas at once, and always stage three copies | No wait, but twice the scans and half as much staging again in every batch. Not built. |
| Shorter fixed timeouts | A large batch on busy nodes would repeat all its work, just when there is no capacity for it. Not built. |
| Compare a request with the rest of its round | Chosen. Once three quarters have answered, a request is a straggler after twice their time plus 50 ms. A cluster that is slow as a whole has none. |

A straggler's node is avoided by all batches of that coordinator until it answers, so later rounds do not wait at all, and staging starts a substitute at once.

## Cold coordinators

The first batch spent 850 ms routing and 400 ms encoding, against 140 and 45 ms later. A coordinator that has had no batch 10 s after its start now encodes three
for private, empty tables. Doing so before it accepts clients would delay every restart, and queries matter more. At first it used a whole thread; a fault run on two cores then
had late answers in the seconds after a restart, so it now pauses five times as long as it works. That cause was not confirmed.

## Results

One run each, in milliseconds:

| Build | History | p50 | p90 | p99 | First three batches | Slowest later one |
|---|---|---|---|---|---|---|
| Before | 1 batch | 1,124 | 2,397 | 4,470 | 4,464, 4,114, 5,059 | 2,986 |
| Stragglers, with the throughput work in [load-path.md](load-path.md#the-second-round) | 1 batch | 824 | 1,046 | 2,385 | 2,139, 2,793, 2,381 | 1,455 |
| The warm-up, and all other work to that date | 4 batches | 982 | 1,315 | 2,065 | 1,283, 2,496, 1,339 | 2,061 |

**The target is missed by 65 ms**, by two of the first four batches. The warm-up does not cover connections, lookups or staging, and its own gain
is not isolated, since the longer history also warms the nodes. The median of the last run is worse than the one before, and the cluster's CPU rose from 13.8 to 16.3 s a batch; that was not diagnosed.

The vCPUs waited for the host for 14% of the CPU time in the first run, 0% in the second and 2% in the third, so the first is somewhat too slow.

## Where the rest goes

In the second run, a warm batch takes about 140 ms to route, 45 ms to encode, 75 ms to stage, and 350 ms for the five log entries and for the nodes to apply it. Connecting, generating and copying the
rows are the other 200 ms. The cost is per partition, not per row: 131,000 rows become 9 MB of deltas, 68 bytes a row against 12 in a large batch, and a 4.5 MB commit.

The cluster spends 14 s of CPU on such a batch, node restarts included. In a profile of 40 nodes, compaction took 35 to 40% of the nodes' CPU, applying 26% and refreshing the family bounds 8%; a coordinator
needs under 1 s. Those nodes run without the optimizing compiler, as crowded local clusters do. On 5 shared cores the same test therefore takes about 2 s a batch whatever
the timeouts. With two partitions a node the work is spread over a hundred times as many cores.

Not tried: packing the statistics of a commit as integers (about 2.5 times smaller, by estimate), and uploading them while the deltas are staged.

## Partitions without a live replica

A batch must look up keys in nearly every partition, so it waits while any has no replica, for at most 60 s. None of the 300 batches above met such a partition. With 2 of 8 nodes down, other ones every 10 s, 17 of 30 batches overlapped
a time without a replica known to be current, and took 2.7 s at the median and at most 50 s. A wait can outlast one outage, presumably since a returning node may need deltas from a node that has just failed.
