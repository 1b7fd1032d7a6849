# Changing the coordinators and the replication factor online

## Problem

Both were fixed at a cluster's creation. Ratis can change its members, but two mechanisms beside it counted majorities of `--coordinators`: quorum reads, and the guard of an empty disk.

## Coordinators

| Question | Choice | Rejected |
|---|---|---|
| Where are the addresses? | In `--coordinators`, of which the members are a subset. An addition first restarts the coordinators in turn. | In the log. It saves those restarts, but an emptied coordinator whose command line still lists only itself would create a new cluster. |
| Which members does a read count? | Those of the last applied entry, which snapshots now store | Ratis's last configuration, which may be uncommitted, or the whole list on an empty disk |
| Which members does an empty disk wait for? | Those of the latest log that responds | The whole list: dropped coordinators would block it forever. |
| How do nodes learn an address? | From a poll by a coordinator of their cluster | Restarting 2,000 nodes |

A read is still linearizable. Let K be the members at the applied index. If the next entry has committed, it is in the log of a majority of K, since a change begins with a joint configuration that includes K.
If K is itself joint, it is in that of a majority of the new members. The read hears from a majority of each, and waits for their last entries.

Two gaps were found by reading:

- A copy of a single coordinator from before an addition is a majority of its own. The nodes would confirm it beside the real group, so each change ends with a [witnessed](witnesses.md) version.
- Ratis writes the file with its members when it applies their entry, and takes the startup list if that file is lost. Cohash now syncs it, and refuses to start if it is missing and the snapshot has other members.

## Replication factor

The rebalancer already added missing replicas. It now removes a surplus one without a move, if the two others are current and separated. In `ReplicationFactorTest`, 3 to 12 nodes end within one replica of the mean after each change.

## Remaining work, in order

1. Random faults during a change of the coordinators, in `RandomRaftFaultTest`, and a history check on real processes.
2. Copies that yield to queries. They are limited only to 100 MiB/s per node.
3. Draining on SIGTERM, and `cluster restart --rolling`.
4. Messages that tolerate added fields, formats that wait for a finalized upgrade, and key rotation.
5. `cohash cluster` commands for coordinators. Its `--replication-factor` is still compared with the factor at creation.

## An empty disk with an outdated list

After a cluster grew from one coordinator to three, the first was started with an empty directory and its original list of one. `RecoveryGuard` then sets no floor,
and the process followed any leader that reached it before it created a cluster of its own. By the code, that could be a deposed leader.

**A wrong guess** was that it would vote at once for a member that lacks a batch. Twenty starts gave no such election, and Ratis refuses a candidate outside its configuration.
It could vote only after following. No loss was observed. `TransportRpc` now refuses calls from an unlisted id, and reads and recovery ignore a coordinator whose list lacks the reader.
