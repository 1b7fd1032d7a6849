# Partition pruning

## Problem

One customer's orders are in one partition, yet the query ran in all 4,000. It was approximate or refused whenever any of
them was down. Estimation already knew which partitions a filter names, and used that only to bound a missing one.

## What a pruned partition counts as

The options were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Always as included | With the one relevant partition down, an answer would claim 3,999 responses of which none happened, even with every node down. |
| Never as included | That query would have no response, and be refused under the 1% rule while 99% of the cluster is up. |
| A third state, with a threshold and a label of its own | It changes P1 and P3, and every estimator that reads the units. |
| **As included only once all relevant partitions are complete** | Chosen. If one is missing, the round requests its ordinary sample. |

So approximate answers are what they were, and estimation has no new case. The price is a full fan-out for a lookup that cannot be exact.

The relevant partitions start first, so they are no random sample. Estimation must therefore never scale a pruned plan. Both
use `PartitionPruner` for that reason, and a filter with over 1,000 keys is scaled and not pruned. A join with a temporary table
of keys does not prune for the same reason: its estimates would become hard bounds.

## Mistakes

- The first analysis stopped at an aggregate without keys, since that has a row for an empty input. Exact queries were
  pruned and `best_effort` ones were not, because only those aggregate once per unit. The test with nodes down found it.
- After pruning, the coordinator still walked 4,000 units about ten times to build sets of partitions: an eighth of its time.

## Measurements

`SELECT * FROM orders WHERE customer_id = ...` with varying keys, on 16 nodes, 4,000 partitions and 3 cores of a shared machine.
CPU is in ms per query for all processes, idle work included and JIT compilation excluded.

| Build, one run each after about 2,000 lookups | Nodes | Coordinator |
|---|---:|---:|
| Pruning | 3.2 | 4.7 |
| The replica as its own aggregator (nodes); plain loops over the units (coordinator) | 2.7 | 3.7 |

In alternating runs on a saturated machine, the total was 76.8, 75.2 and 82.2 ms on 6394cc81, and 7.0, 6.9 and 6.2 ms with pruning. The JIT
added 2 to 4 ms to each. The target of 5 ms is missed.

## Remaining work, in order

1. The coordinator's parsing, planning and thread switches, which are now most of a lookup.
2. Read only the key's bucket of a large partition.
3. Prune by a small broadcast or temporary table when the query must be exact, where estimation does not matter.
4. A range of keys in a table that has split keys, and a `numeric` literal with more decimals than its column.
