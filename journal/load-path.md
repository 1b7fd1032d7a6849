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

[parallel-loads.md](parallel-loads.md) adds what many nodes and concurrent batches need.

Within a large batch, keys live in a memory-mapped hash table of 104-bit fingerprints. A wrong first guess was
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

That missed the target. With the nodes' 11 s, a batch needed about 23 s of CPU, enough for 1.4 million lines a second on 8 cores, but one batch
did not keep them busy: splitting the CSV, indexing the keys and applying the deltas each ran on one thread.

### Roofline

A batch is 184 MB of CSV with 38 million values, and becomes 65 MB of deltas on each of two nodes. These floors are estimates from typical rates, not measurements:

| Work | Assumed rate per core | CPU |
|---|---|---|
| Parse 184 MB | 0.5 GB/s | 0.4 s |
| Encrypt and decrypt 184 MB in and 130 MB out | 3 GB/s | 0.2 s |
| Six passes over the values on the coordinator, three on each node | 1 ns a value | 0.5 s |
| 6.5 million prefetched hash table accesses | 10 ns | 0.1 s |
| Write about 450 MB to spools, staged files and segments | 2 GB/s | 0.2 s |

That is 1.4 s of CPU, or over 20 million lines a second on 8 cores; one connection, at about 1 GB/s, allows as much. The product uses 13 times that CPU, and keeps about 5 of 8 cores busy.

### The second round

Each row is one commit, measured by `bench load --lines 20000000 --batches 5` on 5 cores that other work shared (load average about 60 on 32 cores). The ranges
cover batches 4 and 5 of two alternating runs, or of one run for the first row. Only the figure that a change aims at is meaningful at this noise.

| Change | Figure | Before | After | Whole batch after |
|---|---|---|---|---|
| Lookups in groups, distinct keys by array index, a spool of packed single columns | Routing | 2.7 to 3.2 s | 1.6 s | 6.7 to 6.9 s, from 8.0 to 8.4 |
| | Coordinator CPU | 15.7 to 16.1 s | 10.8 to 11.4 s | |
| Blocks parsed in parallel, numbers without a String | Copying | 2.0 to 2.8 s | 1.1 to 1.2 s | 5.9 to 6.0 s |
| Nodes apply a large batch on several threads | Commit | 1.6 to 1.8 s | 1.1 to 1.6 s | 5.0 to 5.7 s |
| The key index is filled by all threads | Routing | 1.4 to 1.9 s | 1.1 to 1.5 s | 4.6 to 5.3 s |
| Up to four transfers to a node | Staging | 0.53 to 0.70 s | 0.36 to 0.43 s | 4.8 to 5.3 s |

- **Parsing.** One thread still finds the record boundaries, by following quotes and escapes only; FastCSV splits each block. A parser of our own, from bytes to
  vectors, would save most of FastCSV's 11% of the coordinator's CPU, but be a second definition of CSV. A random test holds the boundaries to those of the splitters.
  `LongMath.pow`, called for each value to get its type's limit, had been 4% of the profile.
- **The index.** Concurrent insertion cannot tell which of two equal keys came first, which the error's line and `ON CONFLICT DO NOTHING` need. Threads therefore claim slots by
  half of the fingerprint, and on any equal half one thread starts again in input order. Sharding the table would have needed a barrier for every few chunks.
- **Keeping the rows in the heap** instead of a packed spool was rejected unbuilt: the collector would copy them while queries wait.
- **Parallel applying costs CPU in a cold JVM:** 45 s instead of 24 s for the first batch, at the same 10.6 s of wall time. The likely cause is contention on the compiler's profile counters.

On 8 cores of an idle machine, in lines a second:

| Build | First batch | Second | Later ones | Runs |
|---|---|---|---|---|
| Before this round | 372,000 | 499,000 | 630,000 to 731,000 | 1, of 6 batches |
| After the first three changes | 366,000 | 696,000 | 875,000 to 1,114,000 | 1, of 6 batches |
| After all five, and other work on storage and JVM options | 394,000 and 452,000 | 861,000 and 928,000 | 1,117,000 to 1,435,000 | 2, of 8 batches |

The target is met from the third batch on. The first is bound by compilation, and barely improved.

What remains, by share of CPU: on the coordinator parsing (28%), regrouping and encoding (21%) and the batch digest (9%, whose hash is stored and so fixed); on the nodes compaction (32%), applying (21%),
the compiler (16%) and the collector (14%). The phases of one batch still follow each other. Not tried: staging a bucket while the next is encoded, and routing a table while the next arrives.
