# One role's unread exports ended processes and starved the other roles

Found twice by models, testing independently.

## How it showed

A role sent 40 listings of 5 million joined rows with a deadline of 120 s, and read none. Another role's aggregate failed with `53000` in
every run, and in some runs a process exited.

## Cause

The [first fix](../client-limits.md) charged results that had reached the coordinator. But all 40 queries still ran at once, and most were refused
only after the nodes had built their results. Meanwhile:

- The merges that were queued on a node each counted as an occupied core, so no worker of any role started.
- A node with the serial collector had a young generation of 2 GiB. Copying the results paused both replicas for 1 to 2.5 s.
- Encoding the results was [outside the pool](wide-text-join-kills-nodes.md).

## Fix

`LargeResultQueue` runs a role's queries with large estimated results only as far as they fit its share of the pool, and none while its unsent results exceed its share. A query
waits at most until 3 s before its deadline, so it is still answered, and one with the default deadline never waits. Queued merges leave a core
to first samples. A node with a heap over 1 GiB and more than one core uses G1, and otherwise the serial collector's young generation is at most 256 MiB.

The wrong guess was that the queue would suffice. Failed queries of the other role, in single runs on 3 cores:

| Version | Of 10 |
|---|---|
| Before | 3 and 4 |
| The queue, with at least two exports at a time | 3 |
| Also a core beside the merges | 3 |
| Also the smaller young generation | 0, then 5 and 1 on a busier machine |
| G1 instead | 0 and 0, with answers of up to 2.7 s; 2 on shared cores |
| Also one export at a time | 0 on shared cores, with answers of up to 0.7 s |

## Test

The regression script `unread_exports_end_processes.py`, `LargeResultQueueTest` and `PlannerTest`.

## Cost

A role's large export may wait for its earlier ones. The size is the planner's coarse estimate, so a selective listing of a huge table may
wait needlessly, and a cross join may not wait. Each coordinator has its own queue. G1 needs more memory than the serial collector. The effect of either change of the collectors on
throughput was not measured.
