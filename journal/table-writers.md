# Writers on the nodes, and batches of several steps

The manual is [docs/loading.md](../docs/loading.md#large-writes).

## Problem
`CREATE TABLE AS`, `INSERT ... SELECT`, `UPDATE` and `DELETE` gathered all their rows in one coordinator's heap. With 1 GiB they failed at 20 million lines.
A transaction could read only 100,000 of its own rows per table, and a table without a primary key could not be changed.

Moving the work to the nodes raises three questions: how a job runs again without making replicas diverge, how later statements see its rows, and what checks the keys
that span partitions. Only the chosen options were built.

## Running a job again
Two runs of a fragment need not give the same bytes, since replicas order their rows differently and floating-point sums follow that order.

| Option | Assessment |
|---|---|
| Both replicas compute their own deltas | No network traffic, but twice the query, and the replicas can diverge. |
| One staging id for all attempts | A paused writer finishes later, and applies its own version under the committed id. |
| A new staging id for the whole batch after each failure | On 2,000 nodes, some node restarts every few seconds. |
| **One staging id per attempt index** | The nth attempt of every partition shares an id, so an id and a partition name one sequence of bytes. Durability, copying and cleanup are those of any staged batch. |

Without a failure, the first id commits as it is. Otherwise every holder copies its deltas under a new id, locally, and that one commits. The log entry did not change.

## Seeing earlier statements
| Option | Assessment |
|---|---|
| Rewrite each scan with the plans of the earlier writes | Their inputs are of an older version, and a chain of statements grows exponentially. |
| Compute one net delta at the commit | It needs row identities across steps, which tables without a key lack. |
| **Steps, and private versions** | A replica applies a step to its snapshot, in an unlinked file, under a content id that only the transaction knows. Dispatch, the engine, estimation and key lookups only see another manifest. |

[own-writes.md](own-writes.md) rejected this for its cost and because foreign keys could no longer wait for the commit. Both still hold, so small writes stay in the spool and in the plan,
and become a step only when a statement needs that.

## Keys
A node stages a row only if its own partition can decide every constraint, and returns the others to the coordinator's spool, which is the next step. The existing router then
checks them against the private version, so moves, split keys and foreign keys between hierarchies have one implementation. If a check would span both parts, such as a key that may be
replaced twice, the statement runs again and returns all rows.

A table without a primary key has no row identity, because ordinals differ between replicas. No function is volatile, so a statement changes all equal rows or none, and a delta
deletes by value. The count of the removed rows must equal that of the listed ones, which detects a concurrent insertion of an equal row.

## Measurements
Three nodes and a coordinator with 1 GiB heaps shared four cores of a busy machine, with 24 partitions and two replicas. Times are CPU seconds; those of the nodes cover both copies and concurrent
background work. DuckDB ran on one thread, without keys, to a checkpoint. After the first run of each kind of statement, except the last one, five checksums of the lines equaled DuckDB's.

| Statement on about 20 million lines | Wall | Nodes | Coordinator | DuckDB |
|---|---|---|---|---|
| Colocated `CREATE TABLE AS`, three warm runs, alternating | 4.9, 4.9, 5.2 | 17.0, 16.3, 17.4 | 0.3 | 5.9, 6.1, 5.8 |
| The same, first after a start | 12.3 | 46.7 | 1.1 | 5.8 |
| Distributed by product (one run, as below) | 13.6 | 26.6 | 21.5 | 6.6 |
| The same with a window by product | 28.9 | 39.9 | 30.8 | 10.2 |
| `UPDATE` of all lines | 17.6 | 63.4 | 0.4 | 1.8 |
| `UPDATE` and `DELETE` of half, without a primary key | 18.7, 13.7 | 66.6, 49.0 | 0.8, 0.4 | 1.5, 2.5 |
| `DELETE` of the oldest month of orders, with its lines | 0.9 | 3.0 | 0.3 | 0.1 |
| `UPDATE` of all 625,000 customers | 8.1 | 20.6 | 0.3 | 0.3 |

So one copy costs 1.4 times DuckDB's CPU, and the target of parity is missed. The first version took 25.8 s. Half of that was `MemorySegment` accesses in the family statistics, whose call site saw both heap
and native segments; an array made it 18.4 to 19.2 s. Not searching each row's segment for the width of a numeric gave the rest, but DuckDB was also 10% faster in those runs, so that gain is unproven.
The rows for `UPDATE`, `DELETE` and the plain redistribution predate both changes.

The live heap of a node was at most 62 MB while it inserted 20 million lines, and 66 MB at 78 million, in three samples each. The coordinator's stayed at 27 MB. That table ended with 157 million lines.

## What went wrong
- A parent that a concurrent batch had moved gave `23503`, and a key that it had split could hide a duplicate. Both are now `40001` (`node_write_conflicts.test`).
- The first version ignored a role's `cohash.max_deadline`, and checked a quota only at the commit. The coordinator's heap had been the real limit.
- A statement that read a pinned version checked its keys there, and so could not restore deleted rows (`pinned_insert_restores_rows.py`).
- The count of the rows that a deletion by value removes included the root rows that a key split copies, which gave a false `21000`. Seed 5 of `RandomWriteTest` found it; only seeds 1, 3 and 5 have run.
- [A step forgot a split key](bugs/step-forgets-split-key.md).

## Remaining work, in order
1. Writers now [run on the query tree](one-runtime.md). Put the step chain on the injected clock too, so that the seeded simulation covers it. Today it is tested in one JVM (`RandomWriteTest`) and on real processes (`node_write_survives_faults.py`), with one coordinator.
2. Make the writer a consumer of the hash exchange, so that rows of other partitions bypass the coordinator.
3. Measure queries beside writers on many machines.
4. Return the disk of a deleted month at once. A run is rewritten only at 20% deleted rows, with all later runs, because those hold its ordinals.
5. Compress deletion bitmaps, and keep ordinals in an update.
6. Join keys by bucket. `KeyJoin` and `RowPlacer` scan a partition's keys once per page, which is quadratic, and unmeasured above 7 million rows per partition.
7. Detect heavy keys in the rows that stay on the nodes; prune the partitions of a job; show progress in the shell.
8. Replace the resend digests by one that needs no catalog. A resend no longer runs the queries of its writes, but still parses its rows and applies its schema changes, since it may differ in their format and order.
