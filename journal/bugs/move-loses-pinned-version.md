# Moving a replica drops its older versions

- **Found by** a model, testing independently.
- **Symptom.** After a pair of nodes was removed, a query that was pinned to the previous load version got `53000` with "8 down" on a healthy cluster.
- **Cause.** A copy had only the latest version, and the old replicas left service as soon as the new ones were current.
- **Fix.** A copy for a peer includes the retained versions (`PartitionExport`). They share most of their runs with the latest one, which are sent once.
  A backup still has one version.
- **Tests.** The script, and `ReplicaStoreTest`, which also checks that a purge removes the copied versions.
- **Cost and limit.** A copy grows by at most 16 MiB or a quarter, because it may be restoring a lost replica. Versions beyond that, such as those before a
  large compaction, are not copied; if both replicas move, queries that pin them find the partition missing and say so.
- **Rejected.** Routing pinned queries to the former replicas fails once those are decommissioned and stopped. Delaying each move by 15 minutes would slow every repair.
