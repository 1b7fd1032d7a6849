# The load path

## The problem

A line item names its order but not its customer, so its partition is known only through its parent.
Keys must be enforced across 4,000 partitions, a batch may be larger than the heap, some node is always
down, and batches from different coordinators may race.

## Who builds the join index

| Option | Assessment |
|---|---|
| The loader writes final parent ordinals, which its key lookups return | The starting design. Ordinals must then be identical on all replicas and stable from the key check to the commit, which forbids compaction from reordering rows and makes a corrected order a patch over its old position. |
| The loader ships logical deltas; a replica resolves earlier parents by key when it applies them | Chosen. Ordinals are private to a replica, a substitute stores a delta without holding the partition, and catch-up is a byte copy. Applying costs one key lookup for parents outside the batch. |

## Checking keys

Sending key checks as ordinary queries would have reused dispatch and its failover, but a fragment's
inputs go to every node: 25,000 customer keys to 2,000 nodes is 400 MB per batch. `KeySearch` sends each
key only to the partitions that can hold it:

- a root key to its one partition;
- a key that contains its parent's key to the parent's partition, and nowhere if the parent is new;
- any other key, such as an order id, to the partitions whose range in the manifest admits it. Ascending
  ids cost no request. Random ids, such as UUIDs, visit every partition.

Within a batch, keys live in a memory-mapped hash table of 104-bit fingerprints. A wrong first guess was
to leave that file sparse: a full disk would then surface as a fault inside a memory access instead of an
`IOException`, so it is written before it is mapped.

Keys are checked at COMMIT and not at each COPY. Tables can therefore arrive in any order, and a repeated
batch id is recognized before its rows would fail as duplicates.

## Races

A commit names the version at which its keys were checked and up to 8,192 key ranges per table. The
state machine rejects it if a later batch overlaps. The loader then repeats only the check, and stages
again only if a digest of the routing changed. Redoing the whole batch was simpler, but text keys are
represented by hashes, which always overlap in large batches, so parallel loaders would have repeated
their most expensive step on nearly every commit.

## Sorting by partition

Flushing a delta per partition whenever memory fills would put a large batch's orders and lines in
different deltas, and leave the join index to be resolved on the nodes. Instead rows are spooled into at
most 512 buckets of partitions and each bucket is encoded whole. The cap keeps the index of slices small;
past about 8 GB of unencoded rows a partition gets several deltas.

## Two copies on two nodes

Local nodes bind any free port, so a restarted node can inherit a dead node's address. A loader with the
old address would then count one node as two holders. Staging requests name the node they are meant for.

## Connections: a thread each, not Netty

The starting design used Netty for the PostgreSQL protocol. Sessions block (on Raft, on dispatch, on
spooling), so Netty would have added a hand-off and manual backpressure for COPY and large results.
Virtual threads were rejected because they are not preempted: a final plan over a million groups would
hold a carrier, and on two cores delay other sessions past their deadlines.

## Deletes and upserts

A deletion cascades, but listing the descendants on the coordinator would turn one customer into
thousands of keys. Only the named keys travel. When the same batch also inserts, a key lookup returns the
primary keys of each match and of its ancestors, read through the join index, and a match counts as
absent if any of them is being deleted. The same returned columns show that an upsert keeps its parent.

Other foreign keys restrict a deletion. Checking them with an ordinary query was rejected because the
check must be repeated at the version of every commit attempt. It is a key lookup on the referencing
columns instead.

The first version lost updates. `SET amount = amount + 1` reads at the statement's version, and after a
conflict the loader repeated only its key checks and then committed the stale row. A write that was
derived from stored rows now carries the version that it read, and overlapping keys since then are
40001. Restarting the statement on the server would be friendlier, but is wrong inside a transaction
whose client has already seen its result.

## Throughput

The target is a million lines a second from CSV on 8 cores. `bin/cohash bench load` sends batches of 4
million lines with their orders, customers and returns to 4,000 partitions on two nodes. All runs shared
their 8 cores with other work (load average 25 to 120 on 32 cores), so they are lower bounds, and the
changes below were measured together, not one by one.

The first profile of the coordinator had 21% of its samples in copying rows between batches value by
value, 13% in cache misses of the key index, mostly on one thread, and a String for every field that
lived until its chunk was converted. Long columns are now copied in bulk; the index prefetches 256 slots
at a time and is anonymous memory up to 256 MiB; a chunk's fields share one array; and twice as many
routing tasks are in flight, since each waits for key lookups.

| Warm batch | Before | After |
|---|---|---|
| Coordinator CPU | 15.8 to 23.8 s | 10.9 to 13.7 s |
| Routing | 2.2 to 3.4 s | 1.4 to 1.9 s |
| Lines per second | 440,000 to 630,000 | 630,000 to 730,000 |

The slower "before" figures are from a run with the flight recorder on; without it the best batch took
15.8 s of CPU at 630,000 lines a second.

**The target is not met.** With the nodes' 11 s, a batch needs about 23 s of CPU, so 8 cores could reach 1.4
million lines a second. One batch does not keep them busy: its phases follow each other, and splitting the
CSV (1.6 s) and the work after staging (1.5 s) are serial. Not tried: cutting the input at record boundaries
to split it in parallel, and routing a table while the next is still arriving.
