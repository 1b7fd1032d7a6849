# Catch-up and repair

## The problem

Some node is always down. It must come back with any disk, old, empty or corrupt, and become current; meanwhile every acknowledged batch
must stay on two nodes, and staged files must not pile up. None of that may depend on a clock.

## Nodes reconcile with a state, not with a stream of commits

Sending each commit to the nodes needs acknowledgements, replay, and a separate path for each way to fall behind. Instead a coordinator gives a node
its *assignment*: for each replica the content id that it should have, and the chain of deltas that leads there. The node compares that with its disk:

| The replica's content id is | Action |
|---|---|
| The target | None |
| On the chain | Apply the staged deltas, first fetching missing ones from their holders or a peer |
| Anything else | Copy the partition from a peer whose content id is on the chain |

A missed commit, a crash, a wiped, restored or corrupt disk, a rebuild and a rebalancing move are all this one comparison. A commit only tells nodes to
ask again, and so does a query that names a version they do not know.

The cost is that an assignment is sent whole. Deltas that the node has applied are omitted; without that, rapid loads would resend the whole chain each time.
Per commit that touches all 4,000 partitions, on one thread of an AMD EPYC:

| Nodes | Assignments, built and encoded | Bytes | Deciding what to release |
|---|---|---|---|
| 16 | 12 ms | 1.1 MB | 3 ms |
| 2,000 | 30 ms | 4.6 MB | 1 ms |

Departure from the starting design: the leader polls every node itself (every 5 s when idle), and does not use the cells' heartbeat summaries. Releasing a copy
needs each replica's durable version, which heartbeats do not carry.

## The next query must not miss the commit

Between the commit and the apply, a replica cannot serve the new version. Publishing a version in a second log entry, after the apply, would close that
gap, but a crash between the entries needs someone to finish. Instead a node holds a request until it has applied the version, and the loader's
acknowledgement waits until each partition has one current replica (1.5 s at most, plus time by the batch's size).
The first version did not wait for deltas that a node had yet to fetch. If substitutes took both copies, both replicas would then report "unavailable" just after the
acknowledgement. It now waits up to 2 s for the fetch.

A fault run on a busy machine then had ten small batches commit at once, and every query at the new version was refused for 4 s while pinned ones took 0.2 s. A node synced each batch of
its backlog in turn, and held the queries until the last sync, although the staged deltas were already durable. Now a pass makes all its batches visible, releases the queries, and
syncs once. That run was not reproduced, so the gain is by count: a query waits for the two syncs of the identity file and the end of a pass in progress, and for none of the three or more per batch.
Reports still wait for the sync; the simulated disks lose unsynced batches, and `SlowSyncTest` holds a sync back.

## When a staged copy may be deleted

- **An abandoned batch.** Deleting by age races with a late commit. So a batch starts with a log entry that allocates its staging id, and can only commit while that id
  is open. The leader aborts, with another entry, a batch that no coordinator has claimed for 2 minutes. An id never reopens, so even a stale
  assignment is proof enough to delete. This costs one more small entry per load.
- **A committed batch.** Its deltas are released when two serving replicas report it in the *same* poll. They are kept longer for replicas that lag: 32 batches for one that
  is down, so a restart does not copy 15 GB, and 1,024 for one that is up, or a long copy could never catch up with the loads.
- The store shows a new version a few milliseconds before it is synced. Reporting that could have released the last durable copy just before a power loss,
  so reports use the content ids as of the last finished pass.

## Rebuilding

A node down for 10 minutes has its replicas moved: the targets copy first, and serve only once they are current. The old replica stays 30 s longer for running queries.
If more than a quarter of the nodes are down, nothing moves and all grace periods restart, since otherwise the last nodes to return from a power cut
would be rebuilt just as they boot. Time counts only between polls, at most 10 s each, so a paused leader does not use up the grace period.

Two ways for a rebuild to wait for good were found by reading, and reproduced in `RepairScenarioTest`:

- **A target with a full disk.** It answers polls, so its move was never cancelled, and the partition kept one copy. A node now reports a failed write for a
  minute; its moves are cancelled and it gets no others. Treating it as down was the alternative, but evacuating a full node fills its neighbours, and the replicas
  would move back as soon as it had space.
- **A mass outage that does not end.** Destroyed nodes counted toward the quarter even after an operator had decommissioned them. They no longer do.

On a busy machine, a wiped node process with 1,333 small partitions was current 12.2 s after its launch, 3.8 s of which was start-up. That is 6 ms a partition, not bandwidth. Two partitions of 10 million lines, 244 MiB in all, were copied in 2.8 and 2.7 s, close to the rate limit; a 15 GB partition would take about 150 s, which has not been run.

## The simulation

`ReplicationSimulationTest` runs the production classes of nodes and coordinators on one event queue. Ratis is replaced by a log process behind the same faulty
network, because it has its own threads and clock; `RandomRaftFaultTest` runs the real one under seeded faults, with timing that is not reproducible. Disks are in memory
and follow the real store's contract, which `DiskFailureTest` checks at every sync: the power can fail between any two writes, an applied batch can then be lost and a deleted one reappear, and a disk can be full. After every event, every replica must
be a committed version and every commit must have two copies (one after a lost disk). After the faults the cluster must converge, with nothing left staged.

10,000 seeds pass, in 17 CPU-minutes, with power losses, full disks and discarded partitions among the faults. The first 2,000 passed at the first attempt, which proved little, so bugs were planted. Failing seeds out of 100:

| Planted bug | First version | Now |
|---|---|---|
| Release after one replica has applied | 99 | 96 |
| Commit with one holder | 89 | 88 |
| Open batches are not retained | 100 | 100 |
| Substitutes' copies are not retained | 88 | 89 |
| No conflict check | 89 | 74 |
| A statistics refresh applies twice | 78 | 76 |
| No deduplication of batch ids | 0 | 91 |
| A commit succeeds after its abort | 0 | 95 |
| A replica is reported current after a failed write | | 33 |
| A replica from before a discard is kept | | 48 |
| A move finishes before its target is current | 0 | 46 |
| A copy accepts any content id | 1 | 0 |
| Release ignores the count of current replicas | 0 | 0 |
| A node accepts an older assignment | 0 | 0 |

Three zeros were holes in the test: the key check hid repeated batch ids, aborts almost never overtook a commit, and a premature move loses
availability but no copy. Of those that remain, the first needs two replicas off the chain at once, and the second a node down for
more than 32 batches; scripted scenarios catch both. The third cannot be observed, because the coordinator makes the same check.
