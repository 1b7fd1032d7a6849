# A local cluster did not start after it had dropped a coordinator

- **Found by** a model, testing independently.
- **Symptom.** `cluster start` waited two minutes, failed, and stopped every process.
- **Cause.** It waited for a quorum on each coordinator of its own file, members or not.
- **Fix.** It reads the members from the cluster, and stops a dropped coordinator as it stops a decommissioned node. It prints the address of a running one.
- **Test.** `local_cluster_fails_after_dropped_coordinator.py`
- **Cost.** One more query for each status.
