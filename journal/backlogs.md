# Backlogs: loads through a long outage

## The problem

A staged delta is released once two replicas have applied it. Until then the Raft state has a record of it, with its holders. With one of three zones down, two thirds of
the partitions have one replica, so each batch added 2,667 records, and batch 376 reached the limit of a million and failed with `54000`. That is three hours of one feed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Rebuild the zone's replicas in the other two | It needs half as much disk again on every survivor, and copies a third of all data twice, while the survivors carry the whole query load. An operator who has the space gets it with `DECOMMISSION NODE`. |
| Release a delta once the survivor has applied it | An acknowledged batch would be on one disk. |
| One record per batch, with a bitmap of its partitions | The state still grows, by about 10 MB a week, and so does the work for each node's assignment. |
| Watermarks in Raft, and the list on the holders | Chosen |

## Design

A partition's `Backlog` has the load version and content id at each end, and its holders: the survivor and one substitute in another zone. Each holder keeps all of the
staged deltas, and a durable entry per batch. A content id is a hash chain over staging ids, so a node proves its list complete by hashing it from one end to the other. A wiped, restored or
corrupt disk fails that test, and fetches entries and deltas from the other holder. A delta leaves the Raft state only after both holders have reported it.

- The latest 16 deltas stay pending, so that a returning node recognizes a copy of the survivor as it did before. It replays the backlog only if no peer supplies a copy.
- A backlog does not grow while a copy may be running, since that copy would become unrecognizable. Nor does it pass the newest replica.
- Batches stage on the backlog's substitute. Otherwise it would have to fetch nearly every delta from that batch's own substitute.
- A node's heap had a hash multiset of partitions per staged file. That is now a bitmap, because an outage keeps a file per batch.

**A failure.** The first version kept a staged batch only if it had an entry. On real stores, one corrupt entry file then made the substitute delete the deltas of 256 versions, and the test
destroyed the survivor before they were fetched again. A node now keeps every batch of a partition whose list is incomplete. The simulation had no such fault.

## Measurements

Single runs of real processes on three shared cores. Every total was checked against the loaded keys.

| Run | Result |
|---|---|
| 6 nodes, 4,000 partitions, 2 nodes down, 24,000 rows a batch | 500 batches, at 0.53 to 0.87 s each with no trend (0.85 s before the outage). Fully replicated 29 s after the return. |
| 6 nodes, 24 partitions, one of three zones down with its coordinator, 200 rows a batch | 5,000 batches, at 62 to 92 ms each; the slowest took 0.8 s. After each thousand, the coordinator had 304 to 624 records and 26 to 33 MB of live heap, with no trend. A node's heap grew by 1.5 kB a batch. |
| The same, after which a second zone's nodes lose their disks and the first returns | The 5,000 batches were replayed, and all partitions replicated, in 132 s. |

## Open

- A week at one batch every 30 s is 20,160 batches, which was not run.
- A staged file stays while any backlog needs one of its deltas, so the holders keep up to two copies of everything that was loaded.
- A partition whose replicas are all down, and one that is being copied, still adds a record per batch.
- Copies are limited to 100 MiB/s per node, but do not yield to queries.
