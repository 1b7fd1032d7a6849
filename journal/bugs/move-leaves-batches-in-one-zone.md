# A move left acknowledged batches in one zone

- **Found by** a model, testing independently.
- **Symptom.** With two zones and three replicas, one replica was down for 50 batches, and the other one in its zone was decommissioned. After the loss of the second zone, 4 of 12 partitions were on no disk.
- **Cause.** Three places counted copies without asking whether they were current and in two zones: the end of a move, the deletion of a former replica, and the removal of a node.
- **Fix.** Each now applies `FailureDomains.keepsSeparation` to the copies that are current. A node applies it to the zones or racks that its assignment names. A repair prefers a target that lets the move end,
  and starts again if the replica for which it waits is lost.
- **The same mistake elsewhere.** A decommissioned node was removed even if its former replica was the last copy, and neither repair nor `DISCARD` looked at it. It now stays, returns to a cell, and supplies the partition.
- **Rejected.** Ranking the targets by the current replicas before their spread over racks. The next step would have moved the replica again to improve the spread, without end.
- **Tests.** `MoveSimulationTest` checks after every event that each batch is on members in two zones; 4 of its 60 seeds fail without the fix. Also `LastCopyTest`, and the script `move_leaves_batches_in_one_zone.py`.
- **Cost.** A decommission can wait for a replica that is down, up to the grace period, or for one that is full. If the leaving node is down too, its move waits a minute for it. An assignment names the zones of a former replica's successors.
