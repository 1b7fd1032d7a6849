# A coordinator on another cluster's disk dropped the healthy majority's table

- **Found by** a model, testing independently.
- **Symptom.** One of three coordinators started on a staging cluster's directory, and won an election. The others applied the tail of its log, with a `DROP TABLE`.
- **Cause.** All clusters share one Raft group id, and no message between coordinators named the cluster.
- **Fix.** Raft messages and log positions carry the cluster id. Those of another cluster are refused before Ratis sees their term, and count neither toward a
  read nor toward the floor of `RecoveryGuard`. The id is in the logs of all formats.
- **Tests.** `DivergedLogTest.diskOfAnotherClusterChangesNothing`, and the script `foreign_coordinator_disk_drops_table.py`.
- **Cost.** A coordinator with an empty disk waits while its peers belong to different clusters.
