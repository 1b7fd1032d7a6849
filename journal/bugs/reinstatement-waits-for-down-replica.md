# A partition no longer moved back to its only copy

- **Found by** a model, testing the fix of [move-leaves-batches-in-one-zone](move-leaves-batches-in-one-zone.md), which caused it. No release has it.
- **Symptom.** Both replicas died after a move, and the partition stayed unavailable although a former replica had it. If that node was decommissioned, the placement changed 79 times in 40 s.
- **Cause.** The move back waited for a dead target, to keep a dead replica's zone. It was canceled whenever any target was decommissioned, even the current one.
- **Fix.** A move ends if no serving replica is current; the removed ones still keep their rows. It is canceled only if a target for which it waits must be replaced.
  The same tester noticed that a new leader removed a decommissioned node that missed its first poll. It now waits until the node has been absent for 4 s.
- **Tests.** `ZoneOutageTest`, and the script `reinstatement_waits_for_down_replica.py`. The wait of a new leader has no test.
- **Cost.** None.
