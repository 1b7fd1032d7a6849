# Proving two copies at the commit

## The problem

A reviewer paused a coordinator between staging and commit, wiped one node of a pair, waited for full replication, wiped the other, and resumed.
`COMMIT` succeeded. The batch was on no disk, and a quarter of the partitions stayed unavailable, earlier batches included. The commit named its
holders by node id, and checked only that those ids were registered. Repair refills committed batches and knows nothing of open ones, so
"fully replicated" was true while an open batch had no copy.

## Why 10,000 seeds missed it

The simulation could not produce the fault, and would have excused half of it.

1. **One lost disk per phase.** A second loss was allowed only after `isConverged`, which requires that *no batch is open*. The fault needs an open batch
   to span two losses. The test's notion of "recovered" was stronger than the one that the product shows an operator.
2. **The checker shared the product's assumption.** A batch that had begun before a disk was lost needed only one copy (`stagingIdsAtDiskLoss`), however long
   after the repair it committed. So "acknowledged on one copy" was the expected result.

More seeds could not help: with the new check disabled, that simulation still passes 60 seeds of 60. The planted bugs of [repair.md](repair.md) did not help
either, because each removed a check that the author had thought of.

`CommitFaultSimulationTest` takes its timing from the operator's view instead. It pauses a coordinator at a random *event* of a commit, loses up to three disks
(wiped, restored from a copy, destroyed and decommissioned, or destroyed and left to the grace period), each as soon as the census reports full replication, and from then on requires two copies.

| Planted bug | Failing seeds of 200 |
|---|---|
| Holders count by node id, as released | 31 |
| A restart ends an incarnation, but repair does not | 6 |

Without planted bugs, both simulations pass 1,500 seeds, the older one now with failing syncs among its faults.

## Options

| Option | Assessment |
|---|---|
| Ask the holders again just before the commit | The pause moves behind the question. Only the log orders a commit against a repair. |
| A random id per disk | A disk restored from a copy has the same id. |
| A random id per process, sent with each acknowledgement and compared in the log | A request of the dead process can wait in a paused coordinator's socket, and register the old id again just as that coordinator commits. `MetadataStoreTest` has this order. |
| Abort the open batches when a node registers | With 2,000 nodes, some node restarts every few seconds in the peak scenario, and a large batch would never commit. |
| Have repair copy the deltas of open batches | The log would need the holders before the commit: a further entry for every load. The loader has the deltas anyway. |
| **Record the revision at which each node was last reset** | Chosen. None of the others was built. |

A node's *incarnation* begins when a new process registers, which precedes its first assignment and so any refill, and when the placement changes while the node is
unreachable, or it has been so for the grace period. A commit carries one number, the revision that the loader read before it staged. Holders whose incarnation is younger do not count. A late or repeated
registration can only disqualify more. If too few remain the batch stays open, and the loader sends only the affected deltas again, from its spool.

The cost is a log entry for each start of a node, also on the same port, and the spool's disk space until the commit.

What remains: a disk that is lost before the commit, while nothing has noticed yet, is like one lost just after it. The batch had one copy until repair made the second; now [its acknowledgement waits](bugs/k11-acknowledged-with-one-copy.md) for two.

## Earlier batches

A batch can still lose both copies: its replicas are down, and both substitutes are destroyed. The replicas then have every earlier batch and can never become current.
`DISCARD LOST PARTITIONS` refused such a partition until its healthy nodes were decommissioned, and then emptied it. It now asks the holders for the next delta, and if none has it,
makes the best replica's content id and statistics the manifest's entry. The same holds for outdated copies of both disks, which it used to throw away.
Doing that without an operator was rejected for the reason in [lost-partitions.md](lost-partitions.md): acknowledged rows would vanish from exact answers.
