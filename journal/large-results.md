# Results with 100,000 groups across many nodes

## Problem

With 20 million lines or more the retail data has 100,000 products. Three of the 36 pricing queries then
have large partial results: `product_revenue` (94,000 groups), `median_line` (190,000 distinct values) and
`top_products` (20,000 groups with names). On one machine they were only slow. On 25 virtual machines with 250
nodes and 500,000 lines per node, `product_revenue` took 6.4 to 16.7 s on an idle cluster, and four of six runs
lost partitions although the deadline was 20 s. The machines' tunneled network carried 51 to 87 MB/s per
connection, and 340 MB/s into one machine with 8 vCPUs.

Reading the path gave four causes:

1. An aggregator merged at most 8 MiB of input per report and sent the result on. A node's result was a large part of
   that, so the tree barely reduced anything. It also reported whatever it had every 100 ms, and each such report
   repeats nearly all groups.
2. Every group left a node as seven 8-byte values: key, sum and five moments. For a node with two partitions the
   moments are longer than the values that they summarize.
3. Nothing was compressed.
4. A cell's aggregators were its first two members. With ten nodes per host, all aggregators of all cells were
   on the first hosts.

## What was built

| Change | Reason |
|---|---|
| An aggregator folds arriving results into one, and holds a large result until the other partitions have arrived, are stalled, or half of the time has passed | One result per cell |
| A node with up to four partitions sends their per-partition rows, and the aggregator computes the moments | Two values per group and partition instead of seven per group |
| Bit packing with runs, dictionaries for repeated text, decimal doubles as integers | Keys and cents need about 17 and 24 bits; the partition's attributes are one run |
| Aggregators are spread over the hosts | They receive a cell's whole traffic |
| The coordinator decodes and merges large inputs on all cores | 50 cells send 5 million rows |
| Small merges have their own thread | Two large merges occupied both merge threads, and every query of the cell waited |

Memory limits count the decoded size, which a packed batch states in its header. Otherwise a constant column
would pass every limit and exhaust the heap when decoded.

## Measurements

`product_revenue`, one at a time on 250 nodes with 500,000 lines each. The changes were measured in three steps, not
singly, and the JIT's state differs between the rows, so the ratios overstate their gain.

| Build | Layout | Latency |
|---|---|---|
| Before | 16 partitions per node, 2 vCPUs per ten nodes | 6.4 to 16.7 s |
| Folding, bit packing, spread aggregators, parallel merge | The same, first queries after a restart | 5.8 to 17.4 s |
| The same | The same, after two minutes of queries | 2.5 s; 1.8 s without sending the rows |
| With per-partition rows, packed text and doubles | 2 partitions per node, 3 vCPUs per ten nodes | 1.45 s; 0.71 to 1.09 s without sending the rows |

The remaining time has no single owner. Estimated from the sizes: about 130 ms for ten nodes to aggregate on
three vCPUs, 130 ms for 11 MB to reach the aggregator, 300 ms or more to reduce 2.8 million rows there in six
steps, and 100 ms to send and merge the cells' results. A profile of an aggregator was flat: no method had 8%.

## The coordinator's merge

At 2,000 nodes, 50 cells send 8 million rows for `median_line`. A query that waited 1.5 s for one stalled partition only then began
to merge them, and one that got its last cells at 2.25 s overran the deadline and was refused.

| Change | Effect at 2,000 nodes |
|---|---|
| End a round early in proportion to the bytes received (`a66f66e`) | In every run; not enough, because a late cell's bytes are not yet known |
| Merge while the round waits (`EarlyMerger`, `7a57ce6`) | With one partition missing, `median_line` took 2.0 to 2.7 s before and under 1.75 s after. Exact answers did not change: p50 1.5 s. |
| If merging outlasts the round by a twelfth of its timeout, answer from the largest finished merge (`1faa14e`) | No refusal in 1,384 queries on warm coordinators, against 3 in 3,089 before; too few to show a gain. One on a cold coordinator. |

The early merges are speculative and outside the protocol: one is used only if all of its inputs are among the round's final
results. Merging inside `DisjointResults` would have been shorter, but a slow node's later, larger result could then no longer
replace its hedges.

## Considered and not built

| Option | Why not |
|---|---|
| Moments as 4-byte floats | Would save about 40% of a cell's bytes, but the residual variance is a difference of nearly equal moments, so each would have to be rounded in the conservative direction. |
| Exact columns first, moments only if a partition is missing | Saves three quarters of the cells' bytes in exact answers, but an approximate answer would need a second transfer after its wait for the missing partitions, when it has least time. |
| A second tier of aggregators inside the cell | Six sub-results with moments are larger than the cell's per-partition rows. |
| Each member merges one key range of the cell (reduce-scatter) | The only option that divides the aggregator's work. But a result would no longer be one value with one set of partitions, on which exactly-once merging rests, and every member's failure would touch every partition of the cell. It was built later, and replaced `EarlyMerger`: [range-merge.md](range-merge.md). |
