# Partitions that have lost every copy

## The problem

With two replicas, destroying 10 of 200 hosts at random destroys a whole pair in 21% of draws (0.6% with three replicas). The pair's
40 partitions then stay unavailable. Queries are honest, but nearly every batch has an order whose customer must be looked up in one of
them, so loads fail for good. The manual's only remedy was to load a new cluster: 60 TB, for the loss of 1%.

## Must loads stop?

Until an operator decides, yes. Each way to continue was rejected unbuilt:

| Option | Why not |
|---|---|
| Skip the key checks in the lost partitions | If the nodes return, their partitions have duplicate keys and orphans, and a replica cannot build its join index. |
| Give the partitions up after a timeout | No timeout tells a destroyed rack from a long repair, and P4 forbids dropping acknowledged rows. |
| Commit the rows of the other partitions | A batch is whole or absent. |

A batch that needs no lookup there, such as new customers with ascending keys, does commit: substitutes hold its deltas.

## What the operator's decision does

| Option | Assessment |
|---|---|
| One statement that empties the partitions, like a `DELETE` | Answers turn exact and 1% too low at once, and stay so throughout a reload that may take days. Only the operator knows. |
| Empty them, but keep estimating them from their old statistics | The true content is the lost rows united with the new ones, and a reload makes the two overlap by an unknown amount. The estimator takes the manifest's counts as exact, so it would state proven values that are wrong. |
| **Two statements** | `DISCARD LOST PARTITIONS` makes them writable; every answer says `approximate`, with the reason, and exact mode refuses. `ACCEPT PARTITIONS` restores the label. |

The cost of the choice: between the two statements the intervals describe the stored rows, so they do not cover the lost ones. The notice says so.

## Mechanism

A discard is a batch. A plain reset to content id 0 would be simpler, but every partition must hold the root rows of the split keys, and an empty
replica has nothing that a peer could copy. So the batch has one delta per partition, with those rows or none, that applies to an empty replica.
The ordinary stager picks its holders, and the same log entry makes them the replicas, so there is no state in which the old nodes have been
replaced but the rows not yet given up. It conflicts like a deletion from every table, so a concurrent batch checks its keys again.

Two cases came from asking what else survives the reset:

- A replica that was restored from an old backup is off the new chain, and if both are, neither has a peer to copy from. The assignment therefore
  marks a chain that starts with a discard, and the node drops what it has. Dropping whenever a chain starts at content id 0 needs no mark, but would also
  drop a good replica of a young cluster whose node hears from a lagging coordinator.
- A refresh of family bounds subtracts an excess that was measured earlier. After a discard that would make the bounds too small, so a discard invalidates it.

The statement refuses a partition unless each of its nodes is unreachable *and* decommissioned, or reports that it has no usable copy. A mistyped
index or a network fault therefore discards nothing.

## Partitions of different versions

A partition that returns to earlier content contradicts the others: a moved row exists twice, a deleted split key has copies that no
deletion reaches, and a row references a deleted one. The planner and the loader assume that none of this happens.

| Option | Assessment |
|---|---|
| Revert every partition to that version | Destroys acknowledged batches that survived. |
| Refuse `ACCEPT` until the operator has resolved it | `DELETE` names rows by primary key, so it cannot remove one of two. |
| Delete the outdated copies with their descendants | A line that moved to another order of the same partition, before its first order left, has no other copy. |
| **Keep every key, once** | `KeyRepair` deletes a row only if another has its key, and moves the remaining descendants to that one. |

The repair is a second batch, since it also writes to healthy partitions and reads the reverted ones through their ordinary replicas. A priority claim holds other
batches back from before the discard. If the coordinator fails in between, the next batch or `ACCEPT` does the repair.

Rows with a dangling foreign key are not deleted: the lost batch may have given them another reference, or the referenced row may be the lost one. Validating
the keys would take a scan of every referencing table in all partitions. So a cluster with any recorded loss plans without them, at the cost of join elimination
and of some bounds on groups.

A first version moved the rows of a former split key into a home partition that was itself still lost, so that a later `DISCARD` gave them up. Such keys now wait for that discard.
It also missed two rows with one key in one partition, which a repeated `UPDATE` had left in a cluster of format 2. Replicas may order those differently, so
the repair deletes both, by naming the key twice, and inserts one.
