# Many small queries filled a heap between two of its checks

Found by a model, once, on overloaded nodes with heaps of 512 MiB. A later attempt with up to 900 clients did not repeat it.

## How it showed

A process exited with status 3. A case of the same kind appeared on a coordinator that executed 300 small joins at once: `HeapGuard` found no large query to fail.

## Cause

Every execution had its first buffers free of charge, up to 1/256 of the heap, and every task its first 256 KiB of results and of fragments. Nothing bounded their number.

## Fix

The first buffers are free only while a process runs up to 16 computations. Beyond that they are charged, with 1 MiB for the operators' own arrays. Small results and fragments are charged whenever they fit.
So that a full pool still fails no light query, one may exceed the pool by a bounded amount.

Charging alone did not save that coordinator: with a full pool, the unusable ends of G1's regions and the queries that were still stopping exhausted the other half. It needed the
[limit on their number](coordinator-only-queries-starve-other-roles.md) too. The original overload of 16 nodes was not repeated, so it is not shown that this was its only cause.

## Test

`coordinator_only_queries_starve_other_roles.py`, `MemoryPoolTest` and `ResultMemoryTest`.

## Cost

A busy process reaches its pool's limit sooner, so its tasks get fewer workers and spill earlier.
