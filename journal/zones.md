# Zones, racks and even scans

## The problem

Placement knew only hosts. A new cluster paired distant node ids, but a repair took any node of the cell, and nothing undid that. In a simulation of 2,000 nodes,
the loss and return of one rack of 40 left 160 of 4,000 partitions with both replicas in one rack. A rebuilt replica also always came last in its partition's order,
and queries read the first, so a replaced node scanned nothing and its partner twice as much.

## Constraints

`FailureDomains` has the one rule, which placement, repair, staging, the commit, the acknowledgement and the release of staged copies share.

| Question | Choice | Rejected |
|---|---|---|
| When do labels count? | Once every node has one | An unlabeled node as a zone of its own. The first labeled node of a rolling restart would then attract a replica of every partition. |
| A node that later starts without a label | Refused | Accepting it would turn the constraint off for the whole cluster. Keeping its former label would be wrong for a machine that was replaced elsewhere. |
| Two zones, and one is down | Loads fail, and nothing is rebuilt, until its nodes are decommissioned | Two copies in the remaining zone, which the operator would take for zone-safe |
| Coordinators' zones | Polled, for monitoring only | Storing them in Raft. Nothing is decided by them. |
| A cell within one zone | `CellMixer` swaps nodes between cells | Partitions across cells, which would break the query tree's locality |

**A bug,** found by a model that tested independently: a rack was identified by its zone and name from the start, so the first node of a rack to get a zone
counted as a second rack, and batches were acknowledged within one. Zones now tell racks apart only once every node has one.

The same simulation of 2,000 nodes in racks of 40, before (095798ba) and with labels:

| After | Partitions in one rack | Scans of the busiest node | Replicas copied |
|---|---|---|---|
| A rack is lost, rebuilt and returns | 160, now 0 | 3, now 2 | 440, now 640 |
| 10% more nodes | 0 | 3, now 2 | 600 in both |
| 400 nodes are replaced in turn | 0 | 4, now 2; 326 nodes scanned nothing, now none | 3,200 in both |

## Even scans

Reordering a partition's replicas copies nothing, so `ScanBalancer` does that first, along alternating paths. It cannot help a group of nodes that has
more than its share of partitions, and at exactly 2,000 nodes there is no slack: every node must scan two. These rules for moves were tried in turn:

| Rule | Result |
|---|---|
| The existing one (the sum of squared replica counts falls), plus moves that leave it equal and even out scans | Stuck with a node at 3 scans after labeling 2,000 nodes, and in month 45 of the history |
| Separate moves for surplus scans, and replica moves that may never add a surplus | Blocked replica moves: 2,266 to 2,667 replicas on five nodes |
| One lexicographic objective (`BalanceObjective`) | Stuck in month 9. The surplus sat on a node with few replicas, which could give none away. |
| The same, with reordering that pushes a surplus to the node with most replicas | Stuck in 2 of 8 further seeds, in the first year: once all partners were at the least tolerated load, and once every spare node was in the partner's zone |
| The same, with a lower least load, and a partner that also moves if its zone is the target's | Kept. 6 seeds pass five years, and 24 pass the 11 months without slack. |

**A wrong guess:** the tie-break of the fourth row was in the first version too, and was removed as unnecessary once scans had their own moves.

`PlacementHistoryTest` runs five years: 4% of the nodes fail each year, two racks a year, and one rack is added each year. Every move keeps two zones. After each
month's replacements, no node scans over 1.1 times the mean, or stores more than one replica above the mean, rounded up.

## What 1.1 times the mean needs in general

The busiest node scans the mean rounded up, which is the least that whole partitions allow. With 4,000 partitions that is not always 1.1:

| Nodes | Mean | Busiest | Ratio |
|---|---|---|---|
| 1,993 (seven await replacement) | 2.01 | 3 | 1.49 |
| 2,000 | 2 | 2 | 1 |
| 2,200 | 1.82 | 2 | 1.1 |
| 3,000 | 1.33 | 2 | 1.5 |

So 10% more nodes still make no scan faster, and a down node's scans fall on its partners until it is rebuilt. Both need dispatch to divide a partition's 128 buckets
between its replicas, by weights that the same alternating paths can compute. The replica graph must then be connected, which pairs are not. Neither was built.

## Open

- Pairs decay. The distinct replica sets grew from 1,000 to about 1,950 in four simulated years, which doubles the chance that two failed nodes share a partition, and halves
  what is then unavailable. A last term of the objective, with swaps of replicas, could restore them.
- The balancer is greedy. While a rack was down, single nodes kept 7 replicas at a mean of 4.1. With half of 80 nodes in one zone, one scanned 51 partitions at a mean of 50.
