# A returning node deleted the last copy of a partition

- **Found by** a model, testing independently.
- **Symptom.** A node was down past the grace period, and both replicas that succeeded it were destroyed. It returned with the latest version, and deleted it 30 s later.
- **Cause.** A replica was retired on the evidence of the assignment alone, and nodes reported only their assigned replicas.
- **Fix.** `ReplicaRetirement` deletes a replica only within 5 s of two serving replicas confirming its content or a later one. Reports list the unassigned replicas,
  and `ReplicaReinstatement` moves a partition back to a node whose version exceeds that of every reachable replica.
- **Rejected.** Naming the former replica as a further source of copies would do nothing while the assigned nodes are down for good.
- **Tests.** `LastCopyTest`, and the script `returned_node_deletes_last_copy.py`.
- **What failed.** 13 of 60 simulated seeds no longer converged. The simulated disk reported its count of deltas as the load version, which a discard lowers; it now reports the real one.
- **Cost.** A former replica takes disk space for as long as a current one is down.
