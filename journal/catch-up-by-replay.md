# Catching up by replay

## The problem

A node that had missed 33 batches copied all its partitions, although the backlog of those batches is stored anyway. With a batch every 5 s,
a reboot of three minutes would copy 9 to 60 GB. An earlier release always replayed, and took far too long on hundreds of tiny partitions.

A model did this work.

## Options

| Option | Assessment |
|---|---|
| Ask a holder for the bytes of the backlog, and a peer for those of the replica | Not built. It needs a new message, and holders keep no size for a partition's part of a batch. |
| Decide from the count of deltas and the node's own replica | Chosen. |

A copy has the old replica and the rows of the missed inserts, and a replay only the latter. So a replay loses in just two ways, and the node can see both:

- **Its fixed cost.** Each delta counts as 8 KiB. If all of them exceed the replica, the node copies.
- **Rewritten rows.** Thirty nightly snapshots are larger than the table. The node stops once it has fetched twice the replica's size, which limits the total to about three copies.

A replay used to advance by 64 deltas for each retry, once a second. A pass that advances one now requests the next at once.

## Result

Four nodes with 66 MB each; a batch has 50 orders. The bytes are all that the returning node wrote, until every replica was current. Single runs.

| Missed batches | Their staged bytes on a holder | Before | After | Time before | After |
|--:|--:|--:|--:|--:|--:|
| 40 | 0.1 MB | 99.6 MB | 3.4 MB | 4.6 s | 3.8 s |
| 1,000 | 2.3 MB | 133.7 MB | 9.9 MB | 4.7 s | 10.9 s |

The node fetches each delta once, and then writes it as a staged file, as a run and in compactions. The 3.3 MB that do not depend on the count include the JIT warm-up.
At this small size a copy is still faster, since each batch costs a request and two syncs. At the limit of 100 MiB/s, the times would be equal at about 700 MB a node.

## What still copies

The replicated tables have no backlog, and neither has a partition whose two other replicas stay up. Their batches are released after 32.

## A wrong guess

Four of 300 seeds of `ReplayTest` never converged, and I suspected the new policy. The test had emptied a backlog file and then restarted the node,
which leaves a valid file without entries. No process writes such a file, so the test now deletes the files instead.
