# Queries that read no partition starved all other roles

Found by a model, in a stress test of 0.4.0.

## How it showed

One role repeated a cross join of two series in 300 sessions. Every lookup of another role got `53000`.

## Cause

Such a query started at once, and took no turns in its first 3 s, which is its whole life. `CoreThrottle` knew no roles. Binding also built each series as 100,000 boxed rows, and
collecting them took most of the cores.

## Fix

Parsing, binding, planning and the execution of such a query take turns from their second checkpoint on. `CoreThrottle` gives roles max-min fair shares, and a
computation's first 200 ms have their own queue. Series share one array of positions. The `WaveScheduler` starts only as many of these queries as half of the pool holds, by role.

Turns alone changed nothing, because of the boxed rows. Without those, all 300 queries reached execution, at 4.5 MB each, and the coordinator exited: see
[concurrent-queries-fill-heap.md](concurrent-queries-fill-heap.md).

## Test

`coordinator_only_queries_starve_other_roles.py` (28 of 28 lookups, the slowest in 0.93 s), `CoreThrottleTest` and `WaveSchedulerTest`.
The script needs its cores: it failed once, with 5 of 14 lookups, while other work kept the load average near 90. Five runs on idle cores then answered all 140.

## Cost

With more such computations than cores, each waits for its turns. A role with 64 computing queries of this kind, for each GiB of heap, has its further ones wait.
