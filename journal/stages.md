# Explicit stages and exchanges

The manual is [docs/internals/architecture.md](../docs/internals/architecture.md#stages-and-exchanges).

## Problem
The physical plan existed only as a recursion. `RoundScheduler`, in the module `estimation`, searched the logical plan for `Gather` and `Broadcast` nodes while it ran them,
and `EXPLAIN` repeated that search. The class had 542 lines, and one method of 115 lines chose between the range merge, the window shuffle, row samples, group samples and percentile rounds.
Hash exchanges, range exchanges and writers on the nodes would all have had to go into that method.

## Options
Only the last was built.

| Option | Assessment |
|---|---|
| One `PlanNode.Exchange` with a kind, and stages whose leaves are remote sources, as in Trino | The bounds and `PropertyDeriver` read a plan down to its scans, through every exchange. Cut plans would need all of that copied into each leaf. |
| Move all of `estimation.round` to the new module | Half of it designs moments and interprets results, which is estimation. The mutation check of the interval terms also needs those classes and their tests in one module. |
| **A tree of stages beside the logical plan** | Each stage keeps its whole logical subtree, and each exchange names the node that it replaces. Nothing that derives bounds changed. |

The types are in `common`, since `planner` creates them, `execution` runs them, and `estimation` reads a gather's aggregate.

A runner receives the inputs of its producer as a `Supplier`, not as values. The broadcast needs that to add its hint to a size error. It also lets a cached broadcast skip its
producer, and a streaming exchange open its consumers first.

## Where the next kinds go
| Addition | New files | Shared lines |
|---|---|---|
| Table writer | A record that implements `Stage`, as the root; its runner, which returns receipts | `permits` in `Stage`, and an entry point beside `StageScheduler.runRounds` that calls `runInputs` |

[Hash and range exchanges](exchanges.md) did not become further kinds, because they are planned while they run. `GatherRunner` still contains the range merge. The runners block, each on a thread of its own.

## A sample of the groups
An answer from a sample of the groups, or from unrefined histograms, has counted every bucket and is still not exact. The label used to subtract one bucket
to say so. `ResultSample` now states it, and `countedBucketCount` is the true count. `_percent_included` is at most 99 for such an answer, as before.
