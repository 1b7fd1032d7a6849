# Parallel loads on many nodes

## The problem

The first load of 60 TB, and a test with a billion lines on 2,000 nodes, need every coordinator at once. Reading the load
path for terms that grow with nodes times batches found three; the first run of concurrent batches found a fourth.

## Which batches can be concurrent

A batch in time order references the customers and orders of its predecessors, so it cannot be checked before they commit.
`generate --jobs` cuts the same rows differently: all customers first, then orders with their lines and returns. Disjoint
order ids give disjoint key ranges, and such batches neither recheck nor wait for each other.

## 1. Commits out of order defeated the manifest

New order ids cost no lookup because they lie above each partition's maximum. Once a later batch commits first, every
partition's range admits the ids of an earlier one, and an order id does not determine its partition. Each chunk of 43,000 ids
would go to all 2,000 nodes: 700 MB a chunk, 20 GB for a batch of 5 million lines.

| Option | Assessment |
|---|---|
| Commit in order, as `cohash load --jobs` can | Serializes routing and staging, and needs coordination between client processes. |
| Ask the nodes whether they hold any key in the batch's range | No new state, but compaction sorts orders by customer, so the answer is a scan of the column in every partition. |
| Keep the union of the committed key ranges of each table | Chosen; the others were not built. Commits already carry these ranges to detect conflicts, so the log did not change. At most 128 KiB a table. |

The union only grows, so it covers every version that a loader may have read. It is "all keys" for a table in a snapshot of 0.1.0,
and below a cascading delete, whose ranges are unknown. Those tables fall back to the manifest's ranges.

## 2. Lookups were per chunk

Each chunk looked up its customers with one request to every node, and its products with one to the *first* node of the
cluster, whichever coordinator asked. Keys are now gathered into groups of 64 a partition (at most 4 MiB), and a search starts at a
random replica. For a batch of 5 million lines on 2,000 nodes that is 5 rounds instead of 29, by calculation.
[load-path.md](load-path.md#throughput) has the CPU that it saved.

## 3. A search of all partitions had no bound

A key that determines no partition, such as a UUID, is sent to every node. All 2,000 requests were encoded at once, by up to 32 tasks.
A search now has at most a million keys in flight. Its traffic still grows with nodes times keys, which makes such primary keys
unfit for a large load on a large cluster.

## 4. Split keys serialized the batches

With 4 jobs on 8 nodes, 8 batches of a million lines were staged 26 times, and one took 47.6 s instead of 11. Any two batches that split a key conflict,
and with Zipf-distributed customers nearly every early batch pushes some key over the threshold. One batch won each round.

**A wrong first fix** let the loser split nothing. `KeySplittingTest` showed that a key which that batch alone makes heavy then stays in one
partition for good. The loser now skips only the keys that need their stored rows to reach the threshold, which a later batch
will find again. Rivals mostly agree on the other keys, so a batch is rarely staged more than twice. The same data was then staged 13 times, and the slowest
batch took 24.6 s. The whole load took 52 s both times, on 5 cores that other work shared and with cold JVMs, so that run shows no gain in throughput.

## What still grows with the cluster

| Per batch | Size |
|---|---|
| The Raft commit | About 1.1 KB per touched partition for 28 columns, whatever the node count ([metadata.md](metadata.md#commits-larger-than-a-log-entry)) |
| Requests | For each node: one per group of keys, one per 2 MiB of deltas, and two to publish the commit |
| A replicated table's rows | Sent to every node by the loading coordinator |
| A new split key | One row in every partition |
