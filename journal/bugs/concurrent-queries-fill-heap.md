# Many small queries filled a heap between two of its checks

Found by a model, once, on overloaded nodes with heaps of 512 MiB. A later attempt with up to 900 clients did not repeat it.

## How it showed

A process exited with status 3. A case of the same kind appeared on a coordinator that executed 300 small joins at once: `HeapGuard` found no large query to fail.

## Cause

Every execution had its first buffers free of charge, up to 1/256 of the heap, and every task its first 256 KiB of results and of fragments. Nothing bounded their number.
G1 also gives an array of half a region or more whole regions, so one of exactly 1 MiB occupied twice its charge. Merges on the nodes were charged to no role.

## Fix

The first buffers are free only while a process runs up to 16 computations. Beyond that they are charged, with 768 KiB for the arrays of each join and aggregation. A growing array is charged by its regions (`ArrayFootprint`). Small results and fragments are charged whenever they fit.
So that a full pool still fails no light query, one may exceed the pool by a bounded amount.

A first fix charged 1 MiB for each execution, and [limited the queries that read no partition](coordinator-only-queries-starve-other-roles.md). The same joins beside a tiny partitioned table
still ended the coordinator: at 69 of them its arrays had 680 MB, for a pool of 512 MiB. With the charges above they stay at about 430 MB.
The original overload of 16 nodes was not repeated, so it is not shown that this was its only cause.

## Test

`coordinator_only_queries_starve_other_roles.py`, `ArrayFootprintTest`, `MemoryPoolTest` and `ResultMemoryTest`. The second exit has no script: it occurred in one run by hand, after
bursts of writes and beside lookups. A script with only the 300 joins, for 35 s, also passed without the fix, and was removed.

## Cost

A busy process reaches its pool's limit sooner, so its tasks get fewer workers and spill earlier.
