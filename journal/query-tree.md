# The query tree and its protocol

## Problem

A query must reach up to 2,000 nodes, count each partition at most once although partitions are
requested twice, and survive the loss of any aggregator. A merged result cannot be split, so two results
that partly overlap cannot both be used.

## Options for exactly-once merging

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| One result per partition, deduplicated at the aggregator | 4,000 results instead of one per node. With 20 partitions a node, a large GROUP BY sends and merges 20 times the bytes in every query, to help the rare one with an overlap. |
| One result per group of partitions that share their replicas, so that any two results are nested or disjoint | A 40-node cell has 780 replica pairs and 800 partitions, so this is the first option again. |
| Announce finished partitions, then fetch the chosen ones | A second round trip in every query, and nodes still keep results per partition. |
| **One merged result; on overlap, ask for the remainder** | Chosen. |

Two rules make the remainder cheap. A result that contains those it overlaps replaces them, which covers
the usual case of a slow node finishing after some of its hedges. And a node executes in chunks of at most
a million rows and keeps each chunk's result, so only a chunk that straddles the remainder is computed
again. A large partition is a chunk of its own and is never recomputed.

The remaining cost: if a node returns a crossing result and fails before the next poll, its partitions
are executed again on the other replica.

## One long poll instead of a message per event

The first sketch had separate messages for requests, progress, results, acknowledgements, cancellation and
remainders, each with its own recovery from loss. They collapse into one rule: a poll names exactly the
partitions that are still required. Both sides compute their actions from their current state, not from
the event, so a duplicate or reordered message needs no code. A healthy query costs one poll and one
report per node: 20,500 messages for 10,000 nodes in 250 cells (`DispatchScenarioTest`).

A report never waits for a merge. If the poll times out first, the report carries only the status and the
next poll gets the merged rows. Otherwise a large merge would look like a silent aggregator.

## Two fixed aggregators per cell

The starting design picks any live member per query. That needs a connection from each coordinator to all
2,000 nodes and between all 780 pairs of each cell, and spreads the hedge budget, the failure suspicions
and the JIT's invocation counts over 40 processes, so each learns 40 times more slowly. Instead the first
two responsive members aggregate. Coordinators agree on them without an election, and since they also
send the heartbeats, their connections are open before a query needs them. The second takes half of the
queries so that it is warm when the first fails. The price is that two nodes of 40 do all merging. This was
reasoned, not measured against the alternative.

Replica choice is deterministic, so a second aggregator asks each node for the set that it already has. In
simulation, pausing an aggregator in mid-query costs exactly its own 250 partitions of 4,000.

## Stale health must not lose a partition

Trusting the heartbeats would make a query approximate for up to a second after a node restarts. A
partition with no live replica is therefore given up only after a fresh probe has gone unanswered for 60 ms.

## What went wrong

- 10,000 simulation seeds passed while no poll could cross a real socket: Jackson cannot call a varargs
  creator, and the simulation passed objects. It now encodes every 16th message.
- An accepted bulk connection was moved to a second event loop after its first frame. The move raced with
  the first response, and closed a connection in a 40-node load. The channel now stays, and only decoding
  moves.
- Failover was immediate for every suspected node. On a cold 16-node cluster confined to 4 cores, the first
  query made 6,750 executions for 4,000 partitions. See [hedging.md](hedging.md).
- On real machines, seven queries were refused in the 4 s after a machine resumed from a 30 s pause, one with
  "2,888 down" while 32 nodes were healthy. The likely cause, reproduced in simulation (500 and 967 partitions
  included): a resumed node is at once an aggregator again, its peers have closed their idle connections, and
  it took each closed connection for a dead peer. Admission then saw no throughput and shrank the samples.
  Now only a failed reconnection means down, and a node that was down is not an aggregator for 30 s if another
  can be.
