# Merging large groupings by hash ranges

The manual is [docs/internals/dispatch.md](../docs/internals/dispatch.md#large-results). All figures here are from one machine with 32 vCPUs and a load average of
35 to 130 from other work, so only the bytes are exact, and the wall times mean little.

## Problem

Every first-level group passed through one aggregator per cell and one coordinator thread ([large-results.md](large-results.md)). On
partitions of 125 million lines, `category_elasticity` has over a million groups and 12 result rows. Its partial results of 64 to 86 MB exceeded the message
limit, and most of their columns were moments that an exact answer never reads.

## Options

Only the last was built; the others were compared on paper.

| Option | Why not |
|---|---|
| Nodes push their ranges to owners as they finish | It overlaps the transfer with the scan. But each owner would see another set of hedged and late results, so it could merge nothing until the set is agreed, and moments would always travel. |
| Thresholds in two rounds | Helps top-N and HAVING, but not a second-level aggregate. |
| Owners read all nodes directly | 2,000 connections per owner, and no reduction inside a cell. |
| **Nodes hold their results, the round fixes the set, and owners pull through the cells** | Chosen. |

The first round is unchanged: an id is a small result, so hedging and `DisjointResults` still decide what is counted. A range is then a pure
function of the named results, and needs no protocol against duplicates. Because the set is known first, so is whether the answer is exact,
and with it the plan and the columns to merge. The price is a second round, and a node that can fail after it was counted.

Nearly every owner is also a holder, so a separate failover for owners would rarely help. Any loss therefore discards all ranges, requests
only the lost partitions again, and reruns the final plan. In simulation a killed owner costs its own 2 executions and under 0.6 s.

## Measurements

48 node processes in 2 cells, 20 million lines, exact answers. The last of six warm runs; the old build is `fae3a19`, and the new one also has other engine work.

| Query | Coordinator receives, MB | Coordinator CPU, s | CPU of all nodes, s |
|---|---|---|---|
| Elasticity by product and month | 165, now 0.36 | 8.2, now 0.24 | 6.8, now 11.4 |
| Top 10 by product and store | 67, now 0.03 | 4.1, now 0.22 | 4.6, now 10.8 |
| All 100,000 products | 2.5, now 0.67 | 0.31, now 0.16 | 1.9, now 4.5 |

**With small partitions the nodes' CPU doubles.** Part of that is the coordinator's former work. In a profile, a third was messages and
scheduling, about 2 ms per range and node, and a ninth was the split. The range count was therefore lowered afterwards, to 16 in
full cells unless memory needs more; that choice is reasoned, not measured. The coordinator also sends each owner the list of
holders and the plan, here 0.07 to 0.5 MB a query, which grows with nodes times ranges.

On 4 nodes with 80 million lines and 2.5 GiB heaps, elasticity took the coordinator 3.9 to 7.4 s of CPU before and 0.2 to 0.4 s after. A top-N by product and
store and a `lag` by product failed there with 54000, and now equal the old build's answers in exact mode. `EarlyMerger` was deleted.

## Intervals

The intervals of a group are Java code with the manifest as input, and nodes have neither. Owners therefore compute only point estimates, which
are expressions, and return a hash sample of the groups. Replicates already ran on such a sample ([replicates.md](replicates.md)).

`HeldGroupsTest` has product-weeks of 1.5 million lines in 200 partitions. The table has half-width over true error, from 40 draws, and in
parentheses from 8 draws with every group gathered. Each of these covered 100%.

| Query | 95% of the partitions | 99.5% |
|---|---:|---:|
| Top 20 | 17 (4.6) | 3.0 (7.7) |
| Top 2 of each category | 63 (11) | 12 (5.9) |
| HAVING | 2.9 (2.5) | 1.7 (2.5) |
| Mean and count by category | 2.9 (3.0) | 3.8 (4.8) |

Selections are wider at 95%, presumably because the estimator spreads its allowance for unseen customers over the gathered groups alone. At 50%, second-level
aggregates are open, where their worst case was 8,000 times the true error.

## What went wrong

- **A slope covered 48% with 95% of the partitions.** The owners rounded each scaled total to its type, so a count of 1 stayed 1 while its amount
  grew by 5%, and their ratio was biased. Replicates, which take ratios before rounding, could not see that. The test had only levels of 50 and 99.5%.
  Ratios now have their own unrounded column. Afterwards 11 queries covered 100% in 20 draws each at 85, 95 and 99.5%, of 200 partitions and of
  the buckets of 8; at 85% most aggregates were open. The hash is fixed, so all draws sampled nearly the same groups.
- The probes of a regression's replicates converted each exact term to a boxed numeric, which was over half of the coordinator's 4 s. They now use doubles.
- A cast from double to numeric in the untaken branch of a CASE took a fifth of the nodes' time.
- The repeated round first asked the slow holder again, and missed the deadline in simulation. A lost holder is now asked last, and gets no duplicate to warm it up.

## When the merge is too slow

A merge has no partial result; [fallback-answer.md](fallback-answer.md) has what the query then returns.
A node that can finish its scan keeps no time for the merge beyond the last quarter of the deadline.
