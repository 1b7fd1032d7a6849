# Witnesses: confirming a log without detecting a restore

## Problem

If a majority of the coordinators returns to older disks, Raft sees an ordinary restart. The nodes were the evidence: half of them saw each batch, and a starting coordinator asked more than half.
That left three gaps, which `CopyDetector` covered by the change times of files:

1. The two halves were counted over different memberships, so they need not intersect.
2. Empty disks counted once every node had reported.
3. One node of two sufficed.

A snapshot restores change times, and `cp -r` of an earlier format left none to compare. Four scripts showed an exact count of 0 after 200 acknowledged rows.
Two more gaps turned up in the code. Nodes reported a version before they had stored it, and a copy from between the commit of a [withheld batch](withheld-versions.md) and its publication hid that batch.

## Rule

The log has a set W of witnesses, and at most one proposed set P. A *write quorum* is at least half of W. A *read quorum* is more than half of W, and of P if there is one.

1. A change is acknowledged once a write quorum has its version on disk. That covers batches, schema and role changes, `DISCARD`, `RESTORE`, and a write that changes nothing because an earlier one did. "Batch" below stands for all of them.
2. Proposing P is a new version. P replaces W once a write quorum of W has that version on disk.
3. A coordinator trusts its log once a read quorum, by that log, has reported non-empty versions that the log includes, and that log's last batch is visible.
   Unless that quorum consists of [verified processes](bugs/restored-nodes-confirm-stale-log.md), every witness must have reported, and after a restart of half of them, [every coordinator](bugs/restored-cluster-ignores-absent-coordinator.md). It first polls every other node of the log once, for up to a second. It may also adopt the trust of a majority of running coordinators.
4. An empty node gets its first version only from the latest state of a majority that trusts its log. A node never moves to a version that does not include its own.

The leader proposes the serving nodes that have stored a version, without those that are decommissioned or lost.

## Safety argument

Assume that a node's disk may be lost, but is not rolled back, and that no operator overrides the rule. Claim: a trusted log L has every batch b that was acknowledged before the coordinator started.

By rule 4, a node that has stored a version v afterwards reports a version that includes v, or an empty one, or one from a trusted log that was the latest after its disk was lost.
By induction over the starts of coordinators, that log includes v if an acknowledged batch depends on v. So if a write quorum of a set has stored such a v and L lacks it, no majority of that set confirms L: the two intersect.

Let T be the log that acknowledged b, and suppose that L lacks b. Let F be the last state that L and T share, with sets W and P.

- **L = F, an earlier copy of T.** If T activates no set between F and the acknowledgement, a write quorum of W has stored b. If the first set that it activates was proposed after F, a write quorum of W has stored that proposal.
  Otherwise that set is P, and a write quorum of P has stored b or the next proposal. In each case L lacks a version that a write quorum of W or P has stored, and it needs a majority of both.
- **L continues after F.** Witnesses change only under a trusted majority. If L has not changed them, the first case applies. If it has only proposed a set, it still needs a majority of W, and of P until that is activated.
  If it has activated a set that it proposed after F, a write quorum of the previous set has stored a version that T lacks. Then whichever of L and T ran later could not have been trusted.

Rule 3 needs P because the activation is not stored on any node: a copy from just before it must already ask the new nodes.

## Where the disks prove nothing

These two histories leave the same disks: a restore after which the nodes that saw the last batch are empty, and a power loss that destroyed those nodes. The earlier rule recovered by itself from both.
Now both wait for `ACCEPT METADATA`, which makes the running nodes the witnesses. It records the process ids of the empty ones, and only those processes count. A flag in the log
would have been simpler, but a snapshot that contains the flag would accept any later empty disk.

`DECOMMISSION NODE` on an unconfirmed log drops that one witness, with a notice. That was the documented recovery, and `two_wiped_hosts_never_recover.py` follows it.
On a confirmed log it goes through rule 2, since the decommissioned nodes may be the ones that later start with a restored coordinator.

At the first start every disk is empty. Empty nodes count only for a process to which a quorum has shown a log without witnesses and without any table. Such a cluster serves no client, and the leader records the witnesses
once a majority has stored a version. A log of formats 1 to 3 has no witnesses either; its serving nodes are recorded before the first other change.

## Alternatives

| Option | Why not |
|---|---|
| Better detection: inodes, boot ids, a marker of a clean shutdown | A snapshot of the machine restores each of them. |
| One node of two confirms, and both must store a change | A cluster of two could then not replace a failed node without the operator, which is more common than a restart with one node. |
| A tie-breaking node in a set of even size | The loss of that half would stop loads, although every partition has a replica. |
| The witnesses are the nodes of the cells | Repair would have to wait for the quorum before it could use a new node. |
| Schema changes are refused without a write quorum | `DROP ROLE` and `DROP TABLE` are needed in outages. They take effect, and end with `08007`. |
| Schema changes wait for one poll, and are acknowledged anyway | The first version. Three of five nodes then confirmed a copy without an acknowledged view. |
| Every witness must confirm | `ACCEPT METADATA` would be safe with one previous witness running. But a cluster of 2,000 always has a node down, so each restart of the coordinators would need the operator. It now applies only if most nodes have restarted too. |

## Wrong first versions

- Only a decommission removed a witness. In 3 of 200 seeds of `CommitFaultSimulationTest`, nodes were destroyed and replaced one by one, until the dead ones were the majority. Lost nodes now leave too.
- The first start ended when the coordinator trusted its log. A table could then be created, and the coordinator restarted, before any node had stored a version; two tests hung on that.
- `ACCEPT METADATA` cleared a recorded rollback if no running node had a later version. A model, testing independently, paused that node for one poll, and got an exact answer without its batch.
  The recorded node must now report without that version, unless it was decommissioned.

## Tests

`RestoredLogSimulationTest` replaces the log by a random earlier copy six times in each of 100 seeds, and starts exactly the nodes that do not contradict it. Each part of the rule was removed in turn:

| Removed | Failing seeds |
|---|--:|
| Empty disks do not count | 9 |
| Only a stored version counts toward a write quorum | 5 |
| A proposal waits for a write quorum | 2 |
| A read quorum includes the proposed set | 1 |

The complete rule passed 1,500 seeds.

## Cost

A schema change now waits for half of the nodes to store its version. With two nodes on three busy cores, the median of 100 `CREATE OR REPLACE VIEW` statements rose from
17, 10, 6 and 5 ms to 37, 23, 12 and 13 ms in four alternating rounds. That of a one-row `INSERT` went from 94, 64, 40 and 48 ms to 73, 55, 41 and 48 ms. The two builds also differ in other changes.

## What no system can notice

Let a cluster recover by itself from a restart in which a set R of nodes runs and the others are down. Take a moment t, and two histories:

- **A.** Everything loses power at t. The coordinators and R start.
- **B.** The coordinators' disks are copied at t. A change is then acknowledged. The coordinators start from the copies, with only R, whose disks are as they were at t.

Every running process reads the same disk and gets the same messages in both, so it answers the same. The answer in A is exact and lacks the change, and so is the one in B.
A system can therefore only refuse to recover in A, or prevent B. Rule 1 prevents it, because each R contains a node that stored the change. Three things defeat that, and each is an operator's act.
Cohash [now refuses](bugs/restored-nodes-confirm-stale-log.md) to recover in A unless R has every witness; the table and the last section describe the time before that.

| How R's disks are as they were at t | What can be known, and is checked | The operator's duty |
|---|---|---|
| R was down during `ACCEPT METADATA`, whose purpose is to acknowledge changes without R | The statement returns only once every running, writable node has stored it. Half of them would not do: one that had not could complete a majority of the previous witnesses. | Erase R's disks, or start them once. The notice names them. |
| Nodes of R were restored with the coordinators | Any other node that responds contradicts them. The first version trusted the log at the reply that completed a read quorum, which could come before that node's. | Start every node before the restored coordinators. |
| An earlier release replaced R while it was down, and the copy is from before that | An added node contradicts the log when it next asks for its assignment. The copy has no address for it, so no coordinator can wait for it. | Keep clients away until the added nodes have reported. |

The first row also applies to `DECOMMISSION NODE` on an unconfirmed log, which drops a witness without a write quorum.

Refusing `ACCEPT METADATA` until R is decommissioned was considered. It leaves the same disks, so it adds a statement per node and no safety.

## What remains

Quorums count nodes, not zones. `cohash.cluster` says whether the loss of a zone leaves a write quorum of the current and of the next witnesses. If a zone has exactly half of them, its loss leaves no read quorum.
`ACCEPT PARTITIONS` has no version of its own. A log without it labels answers `incomplete`, which is never wrong.

## An independent check of the remaining limit

A model that had not written the code restored the coordinator and two of three nodes to their disks from before a batch. With the third node down, that state is byte for byte a legitimate restart with one node down.
Only waiting for every node would tell them apart, and nothing would if all were restored. With the third node running, it is distinguishable, but answers were `exact` without the batch in each of four runs, three of them after a pause of that node.
`cluster start` had given the node a new port since the copy, so the coordinator's poll failed, and the node registers again only after 15 to 30 s without a poll. Answers then became approximate and writes got `55000`.

Waiting 30 s for unreachable nodes would have cost that much time without exact answers after most restarts of a large cluster. Instead a node now registers again as soon as the connection to its coordinator closes,
and then at least every 2 s, and a coordinator that misses a node trusts its log no earlier than 2.5 s after its start. No finite wait covers a node that is paused or cut off, or whose coordinator's machine vanished without
closing the connection and returned before the node's next idle check. Such a node counts as down, which is the limit above. Only the nodes of the lost coordinator register, not all of them.
