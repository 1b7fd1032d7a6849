# A wrong exact answer from a retained replica

## The problem

`python3 checks local --seed 1` on `8d4bf29` found one wrong answer among 2,585 exact ones. `lane_outer_join`, a replicated table
outer-joined to a partitioned one, counted 0 shipments instead of 1 for a lane. It was the first query at a new load version, 28 s
after a wipe. The row was stored, and later queries saw it. The history was not kept.

## The cause

`6556cce` let a query keep its version: if the store lacks a replica, the node takes the one that another task of the same query
retains. That lookup used the partition index alone, on the assumption that all tasks of a query mean the same content by an index.

A fragment over only replicated tables breaks the assumption. It is dispatched as a single partition with index 0, so its task retained
the *replicated tables* under index 0. An outer join runs such a fragment beside the partitioned one. If one node ran both, and lacked
partition 0 at the query's version because it was still applying the commit or had been wiped, it scanned the replicated tables as
partition 0. They have no rows of a partitioned table, so the partition was counted once, as empty, and the answer was labeled exact.
No release had the fault.

## The search

| Attempt | Result | Why |
|---|---|---|
| Suspects from the change list: the version wait, withheld versions, pruning, key reductions, the checker | Nothing, by reading | |
| The same query directly after each acknowledged commit, with a wipe every half minute; 4 nodes | 0 wrong of 7,600 | A commit is acknowledged after the nodes apply it, so the queries were too late. And partition 0 has a row in the query's date range only about one time in ten. |
| In process, with random groups of partitions, both forms of partial result, and random merge trees | 0 wrong of 5,500, most of them with the kernel form chosen at random for each call | It had no node. The guess was the change from scalar to SIMD kernels, which comes some seconds after a restart. |
| A count of all rows through the outer join, *concurrent* with commits that touch every partition | **26 wrong of 99**, in 57 commits | Written after the cause was found by reading |

What led there was asking why this query failed. A lost partition changes nearly every answer of the other 14 templates and a tenth of this
one's, so the cause had to be something that only this query has: two ranges on one scan, or two concurrent fragments. Most of the time
went into the first, because "0 instead of 1" suggested a lost row and not a lost partition.

## The fix

A task retains a replica under its partition index *and content id*, and only under the pair by which it was found
(`TaskRegistry.acquireReplica`). A chunk holds the replicas that its steps read, so a step's index is never a key for storage. Every path
to a replica now compares content ids, as the store always did. The reproduction then had 0 wrong answers of 1,395, in 636 commits.

Giving the replicated-only fragment an index of its own would have removed this collision, and left a lookup that trusts an index.

## Why no test saw it

The dispatch simulations never run a replicated-only and a partitioned fragment under one query id, and the system tests that query
during commits used an inner join, which is one fragment. `LocalAttemptTest` now has both collisions, of an index and of a content id,
and `ContinuousWorkload` also checks an outer join at every step.
