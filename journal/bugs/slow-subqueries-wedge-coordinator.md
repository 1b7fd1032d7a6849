# Slow subqueries stopped a coordinator's loads, Raft calls and disconnect checks

Found by a model, testing independently.

## How it showed

A read-only role ran one `UNION ALL` of two slow branches for every two cores. Other roles' queries with two subqueries failed with
`53000`, an `INSERT` got no response, and the slow queries kept running after their clients had disconnected.

## Cause

`RoundScheduler` and `HeldAggregateBounder` ran the concurrent parts of a plan on virtual threads. A plan never yields, so it kept its
carrier, and blocking RPC handlers, delta transfers and the disconnect check all need one.

## Fix

The parts of a query run on platform threads (`QueryThreads`), which the operating system preempts. At most 2,048 are forked in a
process; past that, a query runs its subqueries one after another. One query computes at most one plan for each core at a time.
A thread that the operating system refuses costs the query a `53000`.

Yielding the virtual thread at each chunk was rejected: Raft would still wait behind one chunk of every running plan.

## Test

The regression script `slow_subqueries_wedge_coordinator.py`, and `QueryThreadsTest`.

## Cost

A platform thread for each concurrent subquery, from a cache.
